#include "server/postgres/answer_tables/limited_joins.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/substitution_size.h"

namespace tercet::postgres {
namespace {

// DuckDB selects the first of this many rows in a fraction of a second.
constexpr uint64_t kMaxSurplusRowCount = 10'000'000;
constexpr uint64_t kInitialPrefixLength = 64;
constexpr uint64_t kMaxGrowthFactor = 16;

PlanPtr MakeLimit(const PlanPtr& plan, std::vector<SortKey> keys, uint64_t row_count) {
  return MakeNode(Sort{std::move(keys), row_count}, {plan}, plan->columns);
}

// `plan` with only the first `length` rows by `keys` of the innermost left input of a join that has all
// columns of `keys`. Null if there is none.
PlanPtr RestrictToPrefix(const PlanPtr& plan, std::vector<SortKey> keys, uint64_t length) {
  const auto* join = plan->GetIf<Join>();
  if (plan->GetIf<Project>() != nullptr) {
    const Substitution definitions = GetDefinitions(plan);
    for (SortKey& key : keys) {
      if (!CanSubstitute({key.expression}, definitions)) return nullptr;
      key.expression = Substitute(key.expression, definitions);
    }
  } else if (plan->GetIf<Filter>() == nullptr && (join == nullptr || join->type == JoinType::kFull)) {
    return nullptr;
  }
  std::vector<PlanPtr> inputs = plan->inputs;
  const PlanPtr left = inputs.front();
  const ColumnSet left_columns = GetColumns(left);
  if (!std::ranges::all_of(keys, [&](const SortKey& key) { return ReadsOnly(key.expression, left_columns); }))
    return nullptr;
  inputs.front() = RestrictToPrefix(left, keys, length);
  // The other types output at most one row for each left row.
  if (!inputs.front() && join != nullptr && (join->type == JoinType::kInner || join->type == JoinType::kLeft))
    inputs.front() = MakeLimit(left, std::move(keys), length);
  return inputs.front() ? ReplaceInputs(plan, std::move(inputs)) : nullptr;
}

class JoinMaterializer {
 public:
  JoinMaterializer(DuckDbConnection& connection, AnswerCatalog& catalog)
      : connection_(connection), catalog_(catalog) {}

  PlanPtr RewriteNode(const PlanPtr& plan) {
    const auto* sort = plan->GetIf<Sort>();
    if (sort == nullptr || sort->keys.empty() || !sort->limit || *sort->limit > kMaxSurplusRowCount ||
        sort->offset > kMaxSurplusRowCount)
      return plan;
    const uint64_t row_count = *sort->limit + sort->offset;
    const PlanPtr prefix = FindSufficientPrefix(plan->inputs.front(), sort->keys, row_count);
    if (!prefix) return plan;
    const PlanPtr table = catalog_.MaterializePlan(MakeLimit(prefix, sort->keys, row_count), connection_);
    // Another evaluation can break ties in another way, and then have fewer rows.
    return CountRows(table, row_count) == row_count ? ReplaceInputs(plan, {table}) : plan;
  }

 private:
  // DuckDB stops at `max_count` rows.
  uint64_t CountRows(const PlanPtr& plan, uint64_t max_count) {
    const std::string sql = catalog_.PrintStatement(PruneColumns(MakeLimit(plan, {}, max_count), {}));
    return std::get<BigInt>(
               connection_.QueryRows(fmt::format("SELECT count(*) FROM ({})", sql)).rows.at(0).at(0))
        .get_ui();
  }

  // A result of RestrictToPrefix with at least `row_count` rows and few more. Null if `input` needs none.
  PlanPtr FindSufficientPrefix(const PlanPtr& input, const std::vector<SortKey>& keys, uint64_t row_count) {
    const uint64_t max_count = row_count + kMaxSurplusRowCount;
    uint64_t short_length = 0;
    uint64_t long_length = kAnswerSizeBound;
    for (uint64_t length = kInitialPrefixLength; length > short_length;
         length = std::min(std::midpoint(short_length, long_length), (short_length + 1) * kMaxGrowthFactor)) {
      PlanPtr prefix = RestrictToPrefix(input, keys, length);
      if (!prefix) return nullptr;
      const uint64_t count = CountRows(prefix, max_count);
      if (count >= row_count && count < max_count) return prefix;
      (count < row_count ? short_length : long_length) = length;
      if (short_length == kInitialPrefixLength && length == short_length &&
          CountRows(input, max_count) < max_count)
        return nullptr;
    }
    const PlanPtr prefix = RestrictToPrefix(input, keys, long_length);
    // If only its last left row has matches, they all tie.
    return CountRows(RestrictToPrefix(input, keys, short_length), 1) == 0 ? MakeLimit(prefix, {}, row_count)
                                                                          : prefix;
  }

  DuckDbConnection& connection_;
  AnswerCatalog& catalog_;
};

}  // namespace

PlanPtr MaterializeLimitedJoins(const PlanPtr& plan, DuckDbConnection& connection, AnswerCatalog& catalog) {
  JoinMaterializer materializer(connection, catalog);
  return TransformBottomUp(plan, [&](const PlanPtr& node) { return materializer.RewriteNode(node); });
}

}  // namespace tercet::postgres
