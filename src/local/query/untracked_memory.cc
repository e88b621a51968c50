#include "local/query/untracked_memory.h"

#include <fmt/format.h>

#include <algorithm>

#include "local/parquet_sql.h"
#include "plan/sql_printer.h"

namespace tercet {
namespace {

// Per input row, as measured with DuckDB 1.5.1.
constexpr uint64_t kQuantileBytes = 32;
constexpr uint64_t kModeBytes = 64;
constexpr uint64_t kWindowQuantileBytes = 64;
constexpr uint64_t kWindowDistinctBytes = 320;
// DuckDB hashes a window's partitions into at least this many groups, and evaluates one at a time.
constexpr uint64_t kMinWindowGroupCount = 16;

bool CollectsValues(const AggregateCall& call) {
  return call.function == Function::kMad || HasProperty(call.function, FunctionProperty::kQuantile);
}

}  // namespace

std::optional<std::string> FormatUntrackedBytesQuery(const PlanPtr& node,
                                                     const std::function<std::string()>& format_input,
                                                     uint64_t max_byte_count) {
  uint64_t row_bytes = 0;
  if (const auto* aggregate = node->GetIf<Aggregate>()) {
    for (const AggregateCall& call : aggregate->calls) {
      if (CollectsValues(call)) row_bytes += kQuantileBytes;
      if (call.function == Function::kMode) row_bytes += kModeBytes;
    }
    if (row_bytes == 0) return std::nullopt;
    return fmt::format("SELECT {} * count(*) FROM (FROM ({}) LIMIT {})", row_bytes, format_input(),
                       max_byte_count / row_bytes + 1);
  }
  const auto* window = node->GetIf<Window>();
  if (window == nullptr) return std::nullopt;
  for (const WindowCall& entry : window->calls) {
    if (CollectsValues(entry.call)) row_bytes += kWindowQuantileBytes;
    if (entry.call.is_distinct) row_bytes += kWindowDistinctBytes;
  }
  if (row_bytes == 0) return std::nullopt;
  std::vector<std::string> keys = {"TRUE"};
  std::ranges::transform(window->partitions, std::back_inserter(keys), PrintExpression);
  return fmt::format(
      "SELECT {} * coalesce(greatest(max(row_count), sum(row_count) // {}), 0) FROM (SELECT count(*) AS "
      "row_count FROM ({}) GROUP BY hash({}))",
      row_bytes, kMinWindowGroupCount, format_input(), JoinSql(keys));
}

}  // namespace tercet
