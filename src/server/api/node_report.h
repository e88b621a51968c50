// What coordinators and workers alike report about themselves.
#pragma once

#include <vector>

#include "catalog/federation.h"
#include "net/transport.h"
#include "server/api/api.h"
#include "server/api/method.h"

namespace tercet {

inline constexpr uint64_t kMinFreeDiskBytes = uint64_t{256} << 20;
bool IsDiskAlmostFull(const std::filesystem::path& directory);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerState, id, last_batch_line, has_known_line, corrupt_line_count)
// EgressLedger::GetState, from a coordinator to its worker.
extern const Method<std::string, LedgerState> kGetLedgerState;
// Likewise EgressLedger::GetBatchSeeds.
extern const Method<std::optional<std::string>, BatchSeeds> kGetBatchSeeds;

// Why a worker could not bind its metrics port; empty if it could, or has none.
extern const Method<NoBody, std::string> kGetListenerFailure;

// As in its certificate.
extern const Method<NoBody, std::string> kGetNodeName;

// Whether a worker encrypts its state.
extern const Method<NoBody, bool> kCheckEncryption;

struct NodeDescription;
// The response to kDescribeNode. `certificate` is the node's, as PEM text.
NodeDescription DescribeNode(const std::string& policy_hash, const std::filesystem::path& state_directory,
                             const std::string& certificate);

// Registers the handlers of kDescribeNode, kGetNodeName, kCheckEncryption, kGetLedgerState, kGetBatchSeeds
// and ServeLinkProbes, and at a worker that of ServeFailureCopies.
void ServeNodeDescription(Transport& transport, const Federation& federation,
                          const std::filesystem::path& state_directory);
// The rows of the node's ledger: all, or those of one batch.
std::vector<EgressRow> ReadEgressRows(Transport& transport, const std::optional<std::string>& batch_id);

}  // namespace tercet
