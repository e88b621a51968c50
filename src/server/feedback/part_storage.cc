#include "server/feedback/part_storage.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/threads.h"
#include "mpc/shares.h"
#include "runtime/checkpoint_reader.h"
#include "runtime/job_description.h"
#include "runtime/support/byte_list.h"
#include "server/api/replacement_protocol.h"

namespace tercet {
namespace {

constexpr size_t kMaxConcurrentPartRepairs = 8;

}  // namespace

PartStorage::PartStorage(Transport& transport, WatchedCalls& watched_calls, const Federation& federation,
                         const std::filesystem::path& state_directory,
                         std::chrono::milliseconds scrub_interval)
    : transport_(transport),
      federation_(federation),
      organization_(transport.GetIdentity().GetPeer().organization),
      files_(state_directory, FindShareRole(federation, organization_).value_or(0), scrub_interval) {
  if (!FindShareRole(federation, organization_)) return;
  ServeMethod(transport, kListPartitions, [this](NoBody) { return files_.CountAllFiles(); });
  ServeMethod(transport, kVerifyShares,
              [this](const std::string& previous_key) { return files_.VerifyNextKeys(previous_key); });
  ServeMethod(transport, kGrantPartition,
              [this](const PartitionGrant& grant) { return GrantPartition(grant); });
  ServeMethod(transport, kRemovePartitions, [this](const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      files_.RemoveKey(key);
      const std::scoped_lock lock(mutex_);
      grants_.erase(key);
    }
  });
  transport.RegisterHandler(kReadShareReplica, [this](const Request& request) {
    const auto file = ConvertBody<PartRequest>(DecodeBody(request.payload));
    return Message{.payload = Payload(files_.ReadValue(file).value_or(""))};
  });
  transport.RegisterHandler(kReadRepairPart, [this](const Request& request) {
    return ExtractComponent(ConvertBody<PartRequest>(DecodeBody(request.payload)),
                            GetParty(request.peer.organization), /*is_repair=*/true);
  });
  if (std::ranges::count(federation.computing_parties, organization_) == 0) return;
  transport.RegisterHandler(kStoreOutputReplica, [this](const Request& request) {
    files_.WriteValue({ConvertBody<std::string>(request.header)}, request.payload.GetBytes());
    return Message{};
  });
  watched_calls.ServeWatchedMethod(kStorePartition,
                                   [this](const PartitionCheckpoints& request) { StorePartition(request); });
  watched_calls.ServeWatchedMethod(kRepairPartition,
                                   [this](const PartitionRepair& request) { RepairPartition(request); });
  transport.RegisterHandler(kReleasePart, [this](const Request& request) {
    const auto part = ConvertBody<PartRequest>(DecodeBody(request.payload));
    if (part.owner != request.peer.organization)
      throw UserError(request.peer.organization + " may read only its own part of a feedback report");
    return ExtractComponent(part, GetNextParty(GetParty(organization_)), /*is_repair=*/false);
  });
}

int PartStorage::GetParty(const std::string& organization) const {
  const auto party = std::ranges::find(federation_.computing_parties, organization);
  if (party == federation_.computing_parties.end()) throw UserError(organization + " is no computing party");
  return static_cast<int>(party - federation_.computing_parties.begin());
}

void PartStorage::StorePartition(const PartitionCheckpoints& request) {
  std::vector<Shares> fields;
  for (const auto& [address, task, attempt, section] : request.fields) {
    const Payload list =
        FetchSections(transport_, address, {GetBatchJobId(request.batch_id), {{task, attempt, section}}}, {})
            .at(0);
    fields.push_back(DeserializeShares(CopyToShareMessage(SplitByteList(list).at(0)).bytes));
  }
  for (const FeedbackPart& part : request.parts) {
    PartShares shares{.columns = request.layout.columns, .tag = files_.MakeTag(request.key)};
    for (const Shares& field : fields)
      shares.fields.push_back(SerializeShares(SliceShares(field, part.first_row, part.row_count)));
    files_.WriteValue({request.key, part.owner}, SerializePartShares(shares));
  }
}

std::string PartStorage::FetchFile(const PartitionRepair& request, const PartRequest& part) {
  try {
    return SerializePartShares(
        FetchPart(transport_, {organization_, request.replica_addresses}, kReadShareReplica, part));
  } catch (const EnvironmentError&) {
    if (request.other_parties.empty()) throw;
  }
  PartShares shares = FetchPart(transport_, request.other_parties.at(0), kReadRepairPart, part);
  const PartShares from_next = FetchPart(transport_, request.other_parties.at(1), kReadRepairPart, part);
  for (size_t field = 0; field < shares.fields.size(); ++field)
    shares.fields[field] = SerializeShares(RepairShares(shares.fields[field], from_next.fields.at(field)));
  shares.tag = files_.MakeTag(request.key);
  return SerializePartShares(shares);
}

void PartStorage::RepairPartition(const PartitionRepair& request) {
  const std::vector<std::string> owners(request.recipients.begin(), request.recipients.end());
  std::vector<std::exception_ptr> errors(owners.size());
  const auto repair_part = [&](size_t index) {
    const PartRequest part{request.key, owners[index]};
    try {
      if (!files_.VerifyFile(part)) files_.WriteValue(part, FetchFile(request, part));
    } catch (const EnvironmentError&) {
      errors[index] = std::current_exception();  // one lost part must not keep the others from being repaired
    }
  };
  RunInParallel(owners.size(), repair_part, kMaxConcurrentPartRepairs);
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
  spdlog::info("event=feedback_repaired key={}", request.key);
}

std::map<std::string, size_t> PartStorage::GrantPartition(const PartitionGrant& grant) {
  const std::optional<size_t> part_count = files_.CountFiles(grant.key);
  if (!part_count) return {};
  std::vector<EgressRule> rules;
  rules.reserve(grant.recipients.size() + kPartyCount);
  for (const std::string& recipient : grant.recipients)
    rules.push_back({EgressClass::kOutputShares, grant.query_name, recipient});
  for (const std::string& party : federation_.computing_parties)
    rules.push_back({EgressClass::kShares, GetRepairLabel(grant.query_name), party});
  std::erase_if(rules, [&](const EgressRule& rule) { return rule.recipient == organization_; });
  transport_.GetEgressLedger().RecordBatchSeed(grant.batch_id, grant.fingerprint_seed);
  transport_.GetEgressGate().AllowBatch(grant.batch_id, rules);
  const std::scoped_lock lock(mutex_);
  grants_[grant.key] = grant;
  return {{grant.key, *part_count}};
}

Message PartStorage::ExtractComponent(const PartRequest& part, int other_party, bool is_repair) {
  const int role = FindShareRole(federation_, organization_).value();
  if (other_party == role) throw UserError("a party repairs its shares from the other two roles");
  Message message;
  {
    const std::scoped_lock lock(mutex_);
    const auto grant = grants_.find(part.key);
    if (grant == grants_.end()) throw EnvironmentError("the worker has no grant for the partition");
    message.batch_id = grant->second.batch_id;
    message.label = is_repair ? GetRepairLabel(grant->second.query_name) : grant->second.query_name;
  }
  const std::optional<std::string> bytes = files_.ReadValue(part);
  if (!bytes) throw EnvironmentError(fmt::format("the part of {} is missing or damaged", part.owner));
  const PartShares shares = ParsePartShares(*bytes);
  message.payload = Payload(SerializePartShares(is_repair ? ExtractRepairComponent(shares, role, other_party)
                                                          : ExtractReleasedComponent(shares, role)));
  return message;
}

}  // namespace tercet
