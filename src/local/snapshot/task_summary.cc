#include "local/snapshot/task_summary.h"

#include <algorithm>

#include "common/crypto.h"
#include "common/error.h"
#include "local/snapshot/snapshot_json.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyOccurrence, key_check, values, source)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TaskSummary, segments, columns, fingerprint_counts, suspects, occurrences,
                                   row_hashes, files_with_new_rows, shared_row_count, public_rows,
                                   public_statistics)

void MergeColumnSummary(ColumnSummary& target, const ColumnSummary& source) {
  target.max_length = std::max(target.max_length, source.max_length);
  target.magnitude_sum += source.magnitude_sum;
  ExtendRange(target.range, source.range);
  for (const uint64_t hash : source.value_hashes) {
    if (target.value_hashes.size() <= kFewValuesBound) target.value_hashes.insert(hash);
  }
  if (target.value_hashes.size() <= kFewValuesBound)
    target.values.insert(source.values.begin(), source.values.end());
}

std::string SerializeSummary(const TaskSummary& summary) {
  const std::string json = nlohmann::json(summary).dump();
  return ComputeSha256Hex(json) + "\n" + json;
}

TaskSummary ParseSummary(const std::string& text) {
  const std::string_view json = std::string_view(text).substr(text.find('\n') + 1);
  if (!text.starts_with(ComputeSha256Hex(json)))
    throw EnvironmentError("a snapshot task's summary does not match its checksum");
  try {
    return nlohmann::json::parse(json).get<TaskSummary>();
  } catch (const nlohmann::json::exception&) {
    throw EnvironmentError("a snapshot task's summary is malformed");
  }
}

}  // namespace tercet
