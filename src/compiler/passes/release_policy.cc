#include "compiler/passes/release_policy.h"

#include <algorithm>
#include <format>

#include "common/error.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// A table's column whose values in single rows a plan column carries.
struct Source {
  // The source decides which rows exist or how they are ordered (I3), but is not part of the value.
  bool is_indirect = false;
  ColumnId scan_id = 0;  // tells two scans of one table apart
  ColumnReference column;

  auto operator<=>(const Source&) const = default;
};

using Sources = std::set<Source>;

// Marks a value that numbers all rows, and so acts as a unique key of every table. It has no table.
const Source kRowNumber{};

// Traces row-level values through a tree in which each column is defined once.
class RowLevelTracer {
 public:
  explicit RowLevelTracer(const Federation& federation) : federation_(federation) {}

  void Trace(const PlanPtr& plan) {
    for (const PlanPtr& input : plan->inputs) Trace(input);
    const std::vector<PlanColumn>& columns = plan->columns;
    if (const auto* scan = plan->GetIf<Scan>()) {
      for (size_t index = 0; index < columns.size(); ++index) {
        sources_[columns[index].id] = {
            {false, columns.front().id, {scan->table, scan->column_indexes[index]}}};
      }
    } else if (plan->GetIf<Project>() != nullptr) {
      for (const auto& [column, expression] : GetDefinitions(plan))
        sources_[column] = CollectSources({expression});
    } else if (const auto* aggregate = plan->GetIf<Aggregate>()) {
      TraceAggregate(plan, *aggregate);
    } else if (const auto* window = plan->GetIf<Window>()) {
      TraceWindow(plan, *window);
    } else if (plan->GetIf<Filter>() != nullptr || plan->GetIf<Sort>() != nullptr) {
      AddIndirectSources(columns, GetExpressions(plan->op));
    } else if (const auto* join = plan->GetIf<Join>(); join != nullptr && join->type <= JoinType::kFull) {
      const EquiJoinKeys keys = GetEquiJoinKeys(join->condition, plan->inputs[0], plan->inputs[1]);
      for (size_t index = 0; index < keys.left.size(); ++index)
        equal_sources_.push_back(CollectDirectSources({keys.left[index], keys.right[index]}));
      AddIndirectSources(columns, {join->condition});
    } else if (plan->GetIf<Union>() != nullptr) {
      for (size_t index = 0; index < columns.size(); ++index) {
        for (const PlanPtr& input : plan->inputs)
          sources_[columns[index].id].merge(CollectSources({MakeColumn(input->columns[index])}));
      }
    }
  }

  Sources CollectSources(const std::vector<ExpressionPtr>& expressions) {
    Sources sources;
    for (const ExpressionPtr& expression : expressions) {
      for (const ColumnId column : GetColumns(expression))
        sources.insert(sources_[column].begin(), sources_[column].end());
    }
    return sources;
  }

 private:
  Sources CollectDirectSources(const std::vector<ExpressionPtr>& expressions) {
    Sources sources = CollectSources(expressions);
    std::erase_if(sources, [](const Source& source) { return source.is_indirect; });
    return sources;
  }

  void AddIndirectSources(const std::vector<PlanColumn>& columns,
                          const std::vector<ExpressionPtr>& expressions) {
    for (Source source : CollectSources(expressions)) {
      source.is_indirect = true;
      for (const PlanColumn& column : columns) sources_[column.id].insert(source);
    }
  }

  void TraceWindow(const PlanPtr& plan, const Window& window) {
    size_t index = plan->inputs.front()->columns.size();
    for (const WindowCall& call : window.calls) {
      const PlanColumn& column = plan->columns[index++];
      Sources& sources = sources_[column.id] = CollectSources(call.call.arguments);
      AddIndirectSources({column}, GetExpressions(Window{window.partitions, window.order}));
      if (call.call.function == "row_number" && window.partitions.empty()) sources.insert(kRowNumber);
      // A frame that is not the whole partition moves row by row, and so gives away each row's value.
      const bool is_positional =
          call.call.function == "lag" || call.call.function == "lead" || call.call.function == "row_number";
      if (window.order.empty() && call.frame.is_range && !is_positional)
        KeepIdentifiedRows(sources, window.partitions);
    }
  }

  void TraceAggregate(const PlanPtr& plan, const Aggregate& aggregate) {
    for (size_t index = 0; index < plan->columns.size(); ++index) {
      const size_t group_count = aggregate.groups.size();
      Sources sources = CollectSources(index < group_count ? std::vector{aggregate.groups[index]}
                                                           : aggregate.calls[index - group_count].arguments);
      KeepIdentifiedRows(sources, aggregate.groups);
      sources_[plan->columns[index].id] = std::move(sources);
    }
  }

  // Keeps the sources of the scans of which `groups` read a whole unique key. A key is unique within one
  // owner's part, but a key that two owners happen to share protects neither.
  void KeepIdentifiedRows(Sources& sources, const std::vector<ExpressionPtr>& groups) {
    Sources grouped = CollectDirectSources(groups);
    if (grouped.contains(kRowNumber)) return;
    for (size_t previous_size = 0; previous_size < grouped.size();) {
      previous_size = grouped.size();
      for (const Sources& equal : equal_sources_) {
        if (std::ranges::find_first_of(equal, grouped) != equal.end())
          grouped.insert(equal.begin(), equal.end());
      }
    }
    std::erase_if(sources, [&](const Source& source) {
      if (source.column.table.empty()) return true;
      const auto is_grouped = [&](size_t column) {
        return grouped.contains({false, source.scan_id, {source.column.table, column}});
      };
      return std::ranges::none_of(
          federation_.tables.at(source.column.table).unique_keys,
          [&](const std::vector<size_t>& key) { return std::ranges::all_of(key, is_grouped); });
    });
  }

  const Federation& federation_;
  std::map<ColumnId, Sources> sources_;
  std::vector<Sources> equal_sources_;  // by joins
};

bool MayRelease(const TableDefinition& table, size_t column, const std::string& recipient) {
  return table.is_public || table.allow_row_level_release || table.owners == std::vector{recipient} ||
         table.columns[column].visible_to.contains(recipient);
}

}  // namespace

void CheckReleasePolicy(const Query& query, const std::string& recipient, PlanAnalyzer& analyzer) {
  const Federation& federation = analyzer.GetCatalog().federation;
  ColumnId next_id = 0;
  const PlanPtr tree = CopyWithFreshIds(query.root, next_id);
  RowLevelTracer tracer(federation);
  tracer.Trace(tree);
  for (size_t index = 0; index < tree->columns.size(); ++index) {
    for (const Source& source : tracer.CollectSources({MakeColumn(tree->columns[index])})) {
      if (source.column.table.empty()) continue;
      const TableDefinition& table = federation.tables.at(source.column.table);
      if (MayRelease(table, source.column.column, recipient)) continue;
      throw UserError(std::format(
          "the output column {0} would release {1}.{2} to {3} row by row; aggregate it over groups that do "
          "not contain a unique key of {1}, "
          "or set tables.{1}.allow_row_level_release = true in the federation file",
          query.column_names[index], table.name, table.columns[source.column.column].name, recipient));
    }
  }
}

}  // namespace tercet
