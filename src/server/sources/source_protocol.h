// The call by which `snapshot add --source` has a worker run a connector (docs/sources.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/api/user_protocol.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExternalSource, name, location, version)

// One run of a connector. Without a `pin` it plans the read, and otherwise it reads one shard.
struct ConnectorRequest {
  std::string upload_id;  // the run and its files are removed with this upload
  std::string table;
  ExternalSource source;
  size_t worker_count = 0;
  std::optional<std::string> pin;
  size_t shard_index = 0;
  size_t shard_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ConnectorRequest, upload_id, table, source, worker_count, pin, shard_index,
                                   shard_count)

struct ConnectorResult {
  std::string pin;  // of a plan: identifies the state of the source that every shard must read
  size_t shard_count = 0;
  std::map<std::string, std::string> display_names;  // of a shard's files, by path on the worker
  std::string error;                                 // empty after a success
  bool is_user_error = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ConnectorResult, pin, shard_count, display_names, error,
                                                is_user_error)

struct ConnectorStatus {
  uint64_t written_byte_count = 0;
  std::optional<ConnectorResult> result;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ConnectorStatus, written_byte_count, result)

// Starts the run unless it exists, and waits for its result for at most kConnectorPollInterval.
inline constexpr Method<ConnectorRequest, ConnectorStatus> kPollConnector{
    MakeLoaderMessageType("user.poll_connector")};
inline constexpr std::chrono::milliseconds kConnectorPollInterval{250};

}  // namespace tercet
