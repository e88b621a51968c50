#include "compiler/disclosures.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "catalog/published_values.h"
#include "common/text_table.h"
#include "compiler/lineage/column_cardinality.h"
#include "compiler/lineage/output_lineage.h"
#include "compiler/lineage/selected_columns.h"
#include "compiler/lineage/summand.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

std::string FormatColumnName(const Federation& federation, const ColumnReference& column) {
  return column.table + "." + federation.tables.at(column.table).columns[column.column].name;
}

// "Output total is computed from aggregates of loans.amount."
std::string DescribeOutput(const Federation& federation, const std::string& name,
                           const std::set<OutputSource>& sources) {
  using enum SourceUse;
  std::map<SourceUse, std::set<std::string>> columns;
  for (const OutputSource& source : sources) {
    if (source.use != kPickedValue || !federation.tables.at(source.column.table).is_public)
      columns[source.use == kGroup ? kRowValue : source.use].insert(
          FormatColumnName(federation, source.column));
  }
  std::vector<std::string> parts;
  if (columns.contains(kRowValue))
    parts.push_back(fmt::format("values of {}", fmt::join(columns[kRowValue], ", ")));
  if (columns.contains(kAggregate))
    parts.push_back(fmt::format("aggregates of {}", fmt::join(columns[kAggregate], ", ")));
  if (parts.empty()) parts.emplace_back("counts, ranks or constants");
  std::string text = fmt::format("Output {} is computed from {}.", name, fmt::join(parts, " and "));
  if (columns.contains(kPickedValue))
    text += fmt::format(" It shows a single row's {} per group.", fmt::join(columns[kPickedValue], ", "));
  return text;
}

// Empty unless the query selects rows by an identifier.
std::string DescribeSelection(const Federation& federation, const PlanPtr& plan) {
  std::vector<std::string> names;
  for (const auto& [column, selectivity] : ListSelectedColumns(plan, federation).selectivities) {
    if (IsLeadingIdentifier(federation, column)) names.push_back(FormatColumnName(federation, column));
  }
  if (names.empty()) return "";
  return fmt::format(
      "The query selects rows by {}, so the answer can describe individuals that its author chose.",
      fmt::join(names, ", "));
}

// Empty if every aggregated private table has a minimum number of contributors.
std::string DescribeSmallGroups(const Federation& federation, const OutputLineage& lineage) {
  std::set<std::string> names;
  for (const OutputSource& source : lineage.sources | std::views::join) {
    const TableDefinition& table = federation.tables.at(source.column.table);
    const auto has_minimum = [](const DisclosureRule& rule) { return rule.min_count > 1; };
    if (source.use == SourceUse::kAggregate && !table.is_public &&
        std::ranges::none_of(table.disclosure_rules, has_minimum))
      names.insert(table.name);
  }
  if (names.empty()) return "";
  return fmt::format(
      "No disclosure rule sets a minimum group size for {}: if all owners allow detail, a group of one row "
      "shows that row's values.",
      fmt::join(names, ", "));
}

// Whether a limit lies below an operator that can omit a column of its rows.
bool HasInnerLimit(PlanPtr plan) {
  while (plan->GetIf<Project>() != nullptr && std::ranges::all_of(GetExpressions(plan->op), IsColumn))
    plan = plan->inputs.front();
  return std::ranges::any_of(ListNodes(plan), [&](const PlanPtr& node) {
    const auto* sort = node->GetIf<Sort>();
    return node != plan && sort != nullptr && (sort->limit || sort->offset > 0);
  });
}

// Whether a row of the answer is about one entity, such as a customer.
std::string DescribeGranularity(const Federation& federation, const OutputLineage& lineage) {
  std::set<std::string> entities;
  for (const std::set<OutputSource>& sources : lineage.sources) {
    for (const OutputSource& source : sources) {
      if (source.use <= SourceUse::kRowSelector && !federation.tables.at(source.column.table).is_public)
        entities.insert("row of " + source.column.table);
    }
  }
  std::set<std::string> groups;
  for (const ColumnReference& column : lineage.grouping_columns) {
    const TableDefinition& table = federation.tables.at(column.table);
    if (table.is_public) continue;
    const bool is_key = LeadsAnyKey(table.keys, column.column) || IsLeadingIdentifier(federation, column);
    (is_key ? entities : groups).insert(FormatColumnName(federation, column));
  }
  if (!entities.empty())
    return fmt::format("The answer can describe individuals: it has rows per {}.", fmt::join(entities, ", "));
  if (groups.empty()) return fmt::format("{}not grouped by a key.", kCoarseRowsPrefix);
  return fmt::format("{}grouped by {}, and not by a key.", kCoarseRowsPrefix, fmt::join(groups, ", "));
}

// Whether only `visible_to` keeps the `columns` of `table`, and so its rows, from being hidden.
bool IsShownByAnnotation(const TableDefinition& table, const std::set<size_t>& columns,
                         const std::string& recipient) {
  return !table.is_public && !table.allow_row_level_release && table.owners != std::vector{recipient} &&
         !columns.empty() && std::ranges::all_of(columns, [&](size_t column) {
           return std::ranges::count(table.columns[column].visible_to, recipient) > 0;
         });
}

std::vector<std::string> ListDisclosures(const Federation& federation, const Query& query,
                                         const ScannedColumns& used_columns, const std::string& recipient) {
  std::vector<std::string> disclosures;
  for (const auto& [name, columns] : used_columns) {
    const TableDefinition& table = federation.tables.at(name);
    for (const DisclosureRule& rule : table.disclosure_rules) {
      disclosures.push_back(fmt::format(
          "A row is removed unless {} or more values of {}.{} contribute, each at most {}% of a sum.",
          rule.min_count, name, table.columns[rule.column].name, rule.max_percent));
    }
    if (IsShownByAnnotation(table, columns, recipient)) {
      disclosures.push_back(fmt::format(
          "The query reads only columns of {} that are visible to {}. Even without --allow-detail, "
          "its answer can show how many rows each value has, and which values share a row.",
          name, recipient));
    }
    std::map<std::string, std::vector<std::string>> columns_by_viewer;
    for (const size_t column : columns) {
      if (const auto owners = ListPublishingOwners(federation, table, table.columns[column]);
          !owners.empty()) {
        disclosures.push_back(
            fmt::format("Whether or not this query runs, each manifest of {} lists the values of {}.{} for "
                        "all organizations, if there are at most {}.",
                        fmt::join(owners, ", "), name, table.columns[column].name, kFewValuesBound));
      }
      for (const std::string& viewer : table.columns[column].visible_to) {
        columns_by_viewer[viewer].push_back(name + "." + table.columns[column].name);
      }
    }
    for (const auto& [viewer, visible_columns] : columns_by_viewer) {
      std::vector<std::string> owners = table.owners;
      std::erase(owners, viewer);
      if (owners.empty()) continue;
      disclosures.push_back(
          fmt::format("{} learns all distinct values of {} at each of {}, and which owner has which, "
                      "whenever a plan uses {} as a key.",
                      viewer, fmt::join(visible_columns, ", "), fmt::join(owners, ", "),
                      visible_columns.size() == 1 ? "it" : "them, alone or in combination,"));
    }
  }
  disclosures.push_back(fmt::format("{} learns the answer ({}), or the class of an error instead.", recipient,
                                    fmt::join(query.column_names, ", ")));
  const OutputLineage lineage = TraceOutputs(query, federation);
  disclosures.push_back(DescribeGranularity(federation, lineage));
  for (size_t index = 0; index < lineage.sources.size(); ++index)
    disclosures.push_back(DescribeOutput(federation, query.column_names[index], lineage.sources[index]));
  disclosures.push_back(DescribeSelection(federation, query.root));
  disclosures.push_back(DescribeSmallGroups(federation, lineage));
  std::erase(disclosures, "");
  if (HasInnerLimit(query.root))
    disclosures.emplace_back(
        "Ties at a subquery's LIMIT follow all columns that the query reads of it, so the answer can show "
        "their order.");
  disclosures.push_back(fmt::format(
      "The computing parties ({}{}) otherwise see only shares, in sizes that follow from the manifests{}.",
      fmt::join(federation.computing_parties, ", "),
      federation.standby_party.empty() || federation.replacement
          ? ""
          : fmt::format(", or {} instead of one", federation.standby_party),
      federation.size_disclosure == SizeDisclosure::kTables
          ? ""
          : " and from the size bounds that each owner publishes for this query, also for later snapshots"));
  // A line feed in an alias must not start a sentence of the analyst's own.
  for (std::string& disclosure : disclosures) disclosure = EscapeControlCharacters(disclosure);
  return disclosures;
}

bool ReadsRuledTable(const Federation& federation, const PlanPtr& plan) {
  return std::ranges::any_of(ListScannedColumns(plan), [&](const auto& table) {
    return !federation.tables.at(table.first).disclosure_rules.empty();
  });
}

}  // namespace

std::vector<std::string> DescribeRemovalByNulls(const Federation& federation, const PlanPtr& unruled_root) {
  if (!ReadsRuledTable(federation, unruled_root)) return {};
  std::set<std::string> sentences;
  for (const PlanPtr& node : ListNodes(unruled_root)) {
    const auto* aggregate = node->GetIf<Aggregate>();
    if (aggregate == nullptr) continue;
    std::vector<AggregateCall> counts = aggregate->calls;
    std::erase_if(counts, [](const AggregateCall& call) {
      const bool sums_constant = call.function == Function::kSum && !ParseArgument(call).value;
      return !IsCount(call) && call.function != Function::kAvg && call.function != Function::kRegrCount &&
             !sums_constant;
    });
    if (counts.size() < 2) continue;
    Project arguments;
    std::vector<PlanColumn> columns;
    ColumnId next_id = GetUnusedColumnId(node);
    for (const AggregateCall& call : counts) {
      for (const ExpressionPtr& argument : call.arguments) {
        if (ParseSummand(argument).replaces_nulls) continue;
        arguments.expressions.push_back(argument);
        columns.push_back({next_id++, argument->type});
      }
    }
    const Query counted{MakeNode(arguments, node->inputs, columns), std::vector<std::string>(columns.size())};
    const OutputLineage lineage = TraceOutputs(counted, federation);
    for (const OutputSource& source : lineage.sources | std::views::join) {
      const TableDefinition& table = federation.tables.at(source.column.table);
      if (table.disclosure_rules.empty() || source.use == SourceUse::kRowSelector ||
          !table.columns[source.column.column].is_nullable)
        continue;
      sentences.insert(EscapeControlCharacters(fmt::format(
          "A row can also be removed, without a notice, if {} is NULL for some of its contributors, but for "
          "fewer than a rule requires. IS NOT NULL in WHERE, or coalesce with 0, avoids that.",
          FormatColumnName(federation, source.column))));
    }
  }
  return {sentences.begin(), sentences.end()};
}

std::vector<std::string> DescribeRemovalByWeights(const Federation& federation, const PlanPtr& unruled_root) {
  ColumnSet computed_columns;
  const auto is_computed = [&](const ExpressionPtr& expression) {
    const ExpressionPtr value = ParseSummand(expression).value;
    return value && (!IsColumn(value) || computed_columns.contains(value->column));
  };
  bool has_computed_sum = false;
  bool has_several_calls = false;
  for (const PlanPtr& node : ListNodes(unruled_root)) {
    if (node->GetIf<Project>() != nullptr) {
      for (const auto& [column, definition] : GetDefinitions(node)) {
        if (is_computed(definition)) computed_columns.insert(column);
      }
    }
    const auto* aggregate = node->GetIf<Aggregate>();
    if (aggregate == nullptr || !ReadsRuledTable(federation, node)) continue;
    has_several_calls |= aggregate->calls.size() > 1;
    has_computed_sum |= std::ranges::any_of(aggregate->calls, [&](const AggregateCall& call) {
      return (call.function == Function::kSum || call.function == Function::kAvg) &&
             is_computed(call.arguments.front());
    });
  }
  if (!has_computed_sum || !has_several_calls) return {};
  return {
      "A rule does not judge a rare weight. If a weight or function has one result for nearly all "
      "contributors, its sum and another total can show the value of the only other contributor."};
}

std::string DescribeDetail(const std::string& detail, const std::string& recipient) {
  if (!detail.empty())
    return EscapeControlCharacters(fmt::format("The query needs --allow-detail: {}.", detail));
  return fmt::format(
      "Unless all owners allow detail, the answer is withheld if a value rests on a single row or on one "
      "value "
      "of a key, and {0} learns that. From that outcome or from a count, {0} can learn whether a row that it "
      "can otherwise single out meets the query's conditions.",
      recipient);
}

std::string FormatDetailRefusal(const std::string& detail) {
  return EscapeControlCharacters(detail) +
         "; an owner that accepts this runs `tercet approve --allow-detail`";
}

std::vector<std::string> AddDomainTables(const Federation& federation, const ScannedColumns& used_columns) {
  std::set<std::string> tables;
  for (const auto& [table, columns] : used_columns) {
    tables.insert(table);
    for (const size_t column : columns) {
      if (const auto& source = federation.tables.at(table).columns[column].domain_source)
        tables.insert(source->table);
    }
  }
  return {tables.begin(), tables.end()};
}

QueryExposure DescribeExposure(const Federation& federation, const Query& query, const std::string& recipient,
                               const ScannedColumns& read_columns) {
  ScannedColumns used_columns =
      ListScannedColumns(PruneColumns(query.root, GetColumnIds(query.root->columns)));
  for (const auto& [table, columns] : read_columns)
    used_columns[table].insert(columns.begin(), columns.end());
  return {AddDomainTables(federation, used_columns),
          ListDisclosures(federation, query, used_columns, recipient)};
}

std::vector<std::string> ListInputTables(const Federation& federation, const PlanPtr& plan) {
  return AddDomainTables(federation, ListScannedColumns(PruneColumns(plan, GetColumnIds(plan->columns))));
}

}  // namespace tercet
