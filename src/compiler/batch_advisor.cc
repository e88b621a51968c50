#include "compiler/batch_advisor.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "compiler/declaration_advisor.h"

namespace tercet {
namespace {

// The number of refused queries, and the bytes of the others.
std::pair<size_t, uint64_t> ComputeBatchCost(const Catalog& catalog, const std::vector<QueryText>& queries,
                                             const CompileOptions& options) {
  const BatchPlan plan = CompileBatch(catalog, queries, options);
  return {
      std::ranges::count_if(plan.queries, [](const QueryPlan& query) { return query.refusal.has_value(); }),
      plan.cost.bytes};
}

}  // namespace

BatchAdvice AdviseBatchKeys(Catalog catalog, const std::vector<QueryText>& queries,
                            const CompileOptions& options, const KeyMeasurer& measure_keys) {
  const BatchPlan plan = CompileBatch(catalog, queries, options);
  std::map<KeyOrigin, std::vector<QueryText>> queries_by_key;
  for (size_t index = 0; index < queries.size(); ++index) {
    for (const DeclarationAdvice& advice :
         AdviseDeclarations(catalog, queries[index], plan.queries[index], options)) {
      if (!advice.key.empty()) queries_by_key[{advice.table, advice.key}].push_back(queries[index]);
    }
  }
  std::vector<KeyOrigin> keys;
  std::ranges::copy(std::views::keys(queries_by_key), std::back_inserter(keys));
  const std::vector<std::optional<double>> measured = measure_keys(keys);
  BatchAdvice advice;
  for (size_t index = 0; index < keys.size(); ++index) {
    const KeyOrigin& key = keys[index];
    const double rows_per_key = measured.at(index).value_or(kAssumedRowsPerKey);
    Catalog declared = catalog;
    DeclareKey(declared, key.table, key.column_indexes, rows_per_key);
    const auto before = ComputeBatchCost(catalog, queries_by_key.at(key), options);
    const auto after = ComputeBatchCost(declared, queries_by_key.at(key), options);
    if (after >= std::pair(before.first, before.second / 10 * 9)) continue;
    catalog = std::move(declared);
    const TableDefinition& table = catalog.federation.tables.at(key.table);
    advice.keys[key.table] = ListKeyNames(table, table.keys);
    advice.reasons.push_back(fmt::format(
        "{}({}), {} at {:.1f} rows per key: its {} queries go from {} bytes and {} refusals to {} and {}; "
        "answers may then list its values",
        key.table, fmt::join(advice.keys[key.table].back(), ", "), measured[index] ? "measured" : "assumed",
        rows_per_key, queries_by_key.at(key).size(), before.second, before.first, after.second, after.first));
  }
  return advice;
}

}  // namespace tercet
