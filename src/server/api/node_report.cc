#include "server/api/node_report.h"

#include "common/build_id.h"
#include "common/encryption/state_encryption.h"
#include "server/api/failure_copies.h"
#include "server/api/link_probe.h"
#include "server/api/worker_protocol.h"

namespace tercet {

const Method<std::string, LedgerState> kGetLedgerState{MakeWorkerMessageType("worker.get_ledger_state")};
const Method<std::optional<std::string>, BatchSeeds> kGetBatchSeeds{
    MakeWorkerMessageType("worker.get_batch_seeds")};
const Method<NoBody, std::string> kGetListenerFailure{MakeWorkerMessageType("worker.get_listener_failure")};
const Method<NoBody, std::string> kGetNodeName{MakeWorkerMessageType("worker.get_name")};
const Method<NoBody, bool> kCheckEncryption{MakeWorkerMessageType("worker.check_encryption")};

bool IsDiskAlmostFull(const std::filesystem::path& directory) {
  return std::filesystem::space(directory).available < kMinFreeDiskBytes;
}

NodeDescription DescribeNode(const std::string& policy_hash, const std::filesystem::path& state_directory,
                             const std::string& certificate) {
  return NodeDescription{GetBuildId(), policy_hash, std::time(nullptr), IsDiskAlmostFull(state_directory),
                         IsRenewalDue(certificate) ? GetCertificateExpiry(certificate) : 0};
}

void ServeNodeDescription(Transport& transport, const Federation& federation,
                          const std::filesystem::path& state_directory) {
  ServeMethod(
      transport, kDescribeNode,
      [policy_hash = federation.policy_hash, state_directory,
       certificate = transport.GetIdentity().GetCredentials().certificate](const std::string& /*filler*/) {
        return DescribeNode(policy_hash, state_directory, certificate);
      });
  ServeMethod(transport, kCheckEncryption, [](NoBody) { return GetStateEncryption() != nullptr; });
  ServeMethod(transport, kGetNodeName,
              [&transport](NoBody) { return transport.GetIdentity().GetPeer().name; });
  ServeLinkProbes(transport);
  if (transport.GetIdentity().GetPeer().role == Role::kWorker) ServeFailureCopies(transport, state_directory);
  ServeMethod(transport, kGetLedgerState, [&transport](const std::string& known_line) {
    return transport.GetEgressLedger().GetState(known_line);
  });
  ServeMethod(transport, kGetBatchSeeds, [&transport](const std::optional<std::string>& batch_id) {
    return transport.GetEgressLedger().GetBatchSeeds(batch_id);
  });
}

std::vector<EgressRow> ReadEgressRows(Transport& transport, const std::optional<std::string>& batch_id) {
  std::vector<EgressRow> rows;
  for (const auto& [key, counts] : transport.GetEgressLedger().GetTotals()) {
    if (batch_id && key.batch_id != *batch_id) continue;
    rows.push_back({transport.GetIdentity().GetPeer().name, key.batch_id,
                    std::string(GetEgressClassName(key.egress_class)), key.label, key.recipient,
                    counts.message_count, counts.byte_count});
  }
  return rows;
}

}  // namespace tercet
