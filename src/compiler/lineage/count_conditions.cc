#include "compiler/lineage/count_conditions.h"

#include <algorithm>
#include <set>

#include "compiler/lineage/literals.h"

namespace tercet {
namespace {

constexpr int64_t kMaxConsecutiveCount = 128;
constexpr int64_t kMaxCount = int64_t{1} << 40;

// A condition changes its outcome near its literals.
void AddLiteralNeighbors(const ExpressionPtr& expression, std::set<int64_t>& counts) {
  if (const std::optional<double> number = FindLiteralNumber(expression);
      number && *number > kMaxConsecutiveCount && *number < kMaxCount) {
    for (const int offset : {-1, 0, 1}) counts.insert(static_cast<int64_t>(*number) + offset);
  }
  for (const ExpressionPtr& argument : expression->arguments) AddLiteralNeighbors(argument, counts);
}

}  // namespace

bool AdmitsLargeCount(const ExpressionPtr& condition, const PlanColumn& count, PublicDatabase& database) {
  std::set<int64_t> counts;
  for (int64_t value = kMaxExposedRowCount + 1; value <= kMaxCount;
       value += value < kMaxConsecutiveCount ? 1 : value)
    counts.insert(value);
  AddLiteralNeighbors(condition, counts);
  std::vector<SqlRow> rows;
  rows.reserve(counts.size());
  for (const int64_t value : counts) rows.push_back({BigInt(value)});
  auto results = database.EvaluateExpression(condition, {count}, rows);
  // Arithmetic on the largest counts can overflow.
  rows.resize(kMaxConsecutiveCount - kMaxExposedRowCount);
  if (!results) results = database.EvaluateExpression(condition, {count}, rows);
  return results && std::ranges::count(*results, SqlValue(BigInt(1))) > 0;
}

}  // namespace tercet
