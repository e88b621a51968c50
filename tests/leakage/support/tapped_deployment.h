// Real nodes in this process, with a record of every message between organizations, in decrypted form, and of
// every log line.
#pragma once

#include <spdlog/logger.h>

#include <mutex>

#include "tests/leakage/support/workload.h"
#include "tests/server/support/test_deployment.h"

namespace tercet {

inline const std::vector<std::string> kOrganizations = {"office", "north", "south", "west", "auditor"};

struct LinkMessage {
  std::string sender;
  EgressKey key;
  std::string type_name;
  Message message;

  // The header and the payload, as on the wire.
  std::string EncodeBytes() const;
  // For shares and index keys: the run, and the message's name within it, such as "round 3".
  uint64_t GetRun() const { return message.header.at(0); }
  std::string GetSlot() const { return message.header.at(1); }
};

// Diverts the process's log, at debug level, while it lives.
class LogCapture {
 public:
  LogCapture();
  ~LogCapture();
  std::vector<std::string> ListLines() const;

 private:
  class Sink;
  std::shared_ptr<Sink> sink_;
  std::shared_ptr<spdlog::logger> previous_logger_;
};

class TappedDeployment {
 public:
  // `observe_message` runs on the sender's I/O thread before the message is sent, and may block it.
  explicit TappedDeployment(Policy policy, std::function<void(const LinkMessage&)> observe_message = {});

  TestDeployment& GetNodes() { return nodes_; }
  Client& GetClient(const std::string& organization) { return nodes_.GetClient(organization); }

  void AddSnapshots(const DataSet& data_set);
  // Approves `queries` at every owner, and submits them.
  void SubmitBatch(const std::string& batch_id, const std::vector<QueryText>& queries,
                   const std::string& recipient);
  // The batch's final status at each organization.
  std::map<std::string, BatchStatus> WaitForBatch(const std::string& batch_id);

  // The messages since the last call.
  std::vector<LinkMessage> TakeMessages();
  std::vector<std::string> ListLogLines() const { return log_.ListLines(); }

 private:
  void RecordMessage(const std::string& sender, const EgressKey& key, std::string_view type_name,
                     const Message& message);

  std::function<void(const LinkMessage&)> observe_message_;
  std::mutex mutex_;
  std::vector<LinkMessage> messages_;
  LogCapture log_;
  TestDeployment nodes_;
};

}  // namespace tercet
