#include "log/batch_names.h"

#include <string>

namespace tercet {
namespace {

const LoggedBatch* FindLoggedBatch(const LogState& state, const std::string& logged_id) {
  const auto batch = state.GetBatches().find(logged_id);
  return batch == state.GetBatches().end() ? nullptr : &batch->second;
}

const LoggedBatch* FindAttempt(const LogState& state, const std::string& organization,
                               const std::string& batch_id) {
  if (const LoggedBatch* own = FindLoggedBatch(state, QualifyBatchId(batch_id, organization))) return own;
  if (const LoggedBatch* exact = FindLoggedBatch(state, batch_id)) return exact;
  const std::string name = RemoveBatchQualifier(batch_id);
  // The logged ID is `name`, or one of the adjacent IDs that start with `name@`.
  for (const std::string& prefix : {name, name + "@"}) {
    for (auto entry = state.GetBatches().lower_bound(prefix);
         entry != state.GetBatches().end() && RemoveBatchQualifier(entry->first) == name; ++entry) {
      const LoggedBatch& batch = entry->second;
      if (batch_id == QualifyBatchId(name, batch.submitter) ||
          batch_id == QualifyBatchId(name, std::to_string(batch.log_index)))
        return &batch;
      for (const std::string& alias_holder : batch.alias_holders) {
        if (batch_id == QualifyBatchId(name, alias_holder)) return &batch;
      }
    }
  }
  return nullptr;
}

const LoggedBatch& GetOriginal(const LogState& state, const LoggedBatch& batch) {
  return state.GetBatches().at(batch.original_id.empty() ? batch.record->batch_id : batch.original_id);
}

}  // namespace

const LoggedBatch* FindNamedBatch(const LogState& state, const std::string& organization,
                                  const std::string& batch_id) {
  const LoggedBatch* attempt = FindAttempt(state, organization, batch_id);
  return attempt == nullptr ? nullptr : &GetOriginal(state, *attempt);
}

std::string GetBatchName(const LogState& state, const std::string& organization, const LoggedBatch& batch) {
  const LoggedBatch& original = GetOriginal(state, batch);
  const std::string name = RemoveBatchQualifier(original.record->batch_id);
  for (const std::string& candidate : {original.record->batch_id, QualifyBatchId(name, original.submitter)}) {
    const LoggedBatch* named = FindNamedBatch(state, organization, candidate);
    if (named != nullptr && named->log_index == original.log_index) return candidate;
  }
  return QualifyBatchId(name, std::to_string(original.log_index));
}

}  // namespace tercet
