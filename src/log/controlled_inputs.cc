#include "log/controlled_inputs.h"

namespace tercet {

std::map<std::string, std::string> ListControlledParts(const BatchRecord& batch, const BatchQuery& query,
                                                       const std::string& ignored_owner) {
  // An absent owner still publishes, and can receive the next run's rows.
  const auto receives_feedback = [&](const std::string& owner) {
    return batch.format >= 5 && !query.feedback_recipients.empty() &&
           (query.feedback_recipients.contains(owner) || query.absent_owners.contains(owner));
  };
  std::map<std::string, std::string> controllers;
  for (const std::string& table : query.tables) {
    const auto parts = batch.versions.find(table);
    if (parts == batch.versions.end()) continue;
    for (const auto& [owner, version] : parts->second) {
      if (owner != ignored_owner &&
          (owner == batch.recipient || (parts->second.size() == 1 && receives_feedback(owner))))
        controllers[table] = owner;
    }
  }
  return controllers;
}

bool HasEqualRows(const LogState& state, const BatchRecord& batch, const BatchRecord& earlier,
                  const std::string& table, const std::string& controller) {
  const auto find_content = [&](const BatchRecord& record) {
    const std::optional<uint64_t> version = FindVersion(record.versions, table, controller);
    return version && batch.format >= 5 ? state.GetSnapshots().at(*version).content_version : version;
  };
  return find_content(batch) == find_content(earlier);
}

bool HasEqualDeliveries(const LogState& state, const BatchRecord& batch, const BatchRecord& earlier,
                        const std::string& table, const std::string& owner) {
  const std::optional<uint64_t> version = FindVersion(batch.versions, table, owner);
  const std::optional<uint64_t> earlier_version = FindVersion(earlier.versions, table, owner);
  return version && earlier_version &&
         state.GetSnapshots().at(*version).first_equal_version ==
             state.GetSnapshots().at(*earlier_version).first_equal_version;
}

std::map<std::string, std::string> ListChangedParts(const LogState& state, const QueryRun& run,
                                                    const BatchRecord& batch, const BatchQuery& query,
                                                    const std::string& ignored_owner) {
  const BatchRecord& earlier = *run.batch->record;
  std::map<std::string, std::string> parts = ListControlledParts(batch, query, ignored_owner);
  parts.merge(ListControlledParts(earlier, query, ignored_owner));
  std::erase_if(
      parts, [&](const auto& part) { return HasEqualRows(state, batch, earlier, part.first, part.second); });
  return parts;
}

bool HasEqualControlledInputs(const LogState& state, const QueryRun& run, const BatchRecord& batch,
                              const BatchQuery& query) {
  return run.GetQuery().arguments == query.arguments && ListChangedParts(state, run, batch, query).empty();
}

}  // namespace tercet
