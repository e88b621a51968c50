#include "compiler/passes/release_policy.h"

#include <algorithm>
#include <format>

#include "common/error.h"
#include "compiler/lineage/output_lineage.h"

namespace tercet {
namespace {

bool IsSmallRange(const Range& range) { return range.maximum - range.minimum < kFewValuesBound; }

class ReleaseRules {
 public:
  ReleaseRules(const Catalog& catalog, const std::string& recipient)
      : catalog_(catalog), recipient_(recipient) {}

  bool IsReleasable(const ColumnReference& column) const {
    const TableDefinition& table = catalog_.federation.tables.at(column.table);
    return table.is_public || table.allow_row_level_release || table.owners == std::vector{recipient_} ||
           table.columns[column.column].visible_to.contains(recipient_);
  }

  // Whether grouping by `column` still releases individual values.
  bool IsProtected(const ColumnReference& column) {
    const auto contains_column = [&](const std::vector<size_t>& key) {
      return std::ranges::count(key, column.column) > 0;
    };
    return !IsReleasable(column) && HasManyValues(column) &&
           std::ranges::none_of(catalog_.federation.tables.at(column.table).keys, contains_column);
  }

  bool HasManyValues(const ColumnReference& column) {
    const auto [entry, is_new] = has_many_values_.try_emplace(column);
    if (is_new) entry->second = !HasFewValues(column);
    return entry->second;
  }

 private:
  bool HasFewValues(const ColumnReference& column) const {
    const TableDefinition& table = catalog_.federation.tables.at(column.table);
    const ColumnDefinition& definition = table.columns[column.column];
    if (table.owner_column && table.owner_column->column == column.column) return true;
    if (IsExactType(definition.type) &&
        IsSmallRange(definition.range.value_or(GetTypeRange(definition.type))))
      return true;
    if (table.is_public) return HasFewPublicValues(column);
    const auto manifests = catalog_.manifests.find(column.table);
    if (manifests == catalog_.manifests.end() ||
        std::ranges::all_of(manifests->second, [&](const auto& part) {
          return part.first == recipient_ ? table.owners.size() > 1 || IsMarkedAsFew(part.second, column)
                                          : IsMarkedAsFew(part.second, column);
        })) {
      return true;
    }
    const auto domain = catalog_.GetDomain(column);
    return domain && domain->size() <= kFewValuesBound;
  }

  static bool IsMarkedAsFew(const Manifest& manifest, const ColumnReference& column) {
    return manifest.row_bound <= kFewValuesBound || manifest.columns.at(column.column).has_few_values;
  }

  bool HasFewPublicValues(const ColumnReference& column) const {
    const auto rows = catalog_.public_rows.find(column.table);
    if (rows == catalog_.public_rows.end()) return false;
    std::set<SqlValue> values;
    return std::ranges::all_of(rows->second, [&](const SqlRow& row) {
      values.insert(row[column.column]);
      return values.size() <= kFewValuesBound;
    });
  }

  const Catalog& catalog_;
  const std::string& recipient_;
  std::map<ColumnReference, bool> has_many_values_;
};

}  // namespace

void CheckReleasePolicy(const Query& query, const std::string& recipient, PlanAnalyzer& analyzer) {
  const Federation& federation = analyzer.GetCatalog().federation;
  ReleaseRules rules(analyzer.GetCatalog(), recipient);
  const LineageOptions options{
      .has_many_values = [&](const ColumnReference& column) { return rules.HasManyValues(column); },
      .is_protected = [&](const ColumnReference& column) { return rules.IsProtected(column); },
      .count_results = [&](const PlanPtr& input, const ExpressionPtr& expression) -> uint64_t {
        const ValueBounds bounds = analyzer.GetBounds(input, expression);
        if (bounds.domain) return bounds.domain->size();
        if (!IsExactType(expression->type) || !IsSmallRange(bounds.range)) return UINT64_MAX;
        return BigInt(bounds.range.maximum - bounds.range.minimum + 1).get_ui();
      }};
  const OutputLineage lineage = TraceOutputs(query, federation, options);
  for (size_t index = 0; index < lineage.sources.size(); ++index) {
    for (const auto& [use, column] : lineage.sources[index]) {
      if (use > SourceUse::kRowSelector || rules.IsReleasable(column)) continue;
      throw UserError(std::format(
          "the output column {0} would release {1}.{2} to {3} row by row; aggregate over groups of several "
          "rows: by columns with at most {4} values, by buckets such as months or CASE, or by `keys` of {1} "
          "that are not unique; or set tables.{1}.allow_row_level_release = true in the federation file",
          query.column_names[index], column.table,
          federation.tables.at(column.table).columns[column.column].name, recipient, kFewValuesBound));
    }
  }
}

}  // namespace tercet
