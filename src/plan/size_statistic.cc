#include "plan/size_statistic.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "plan/analysis/dependency_graph.h"
#include "plan/analysis/overflow.h"
#include "plan/analysis/relation_signature.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/plan_formatter.h"
#include "plan/plan_rewriting.h"
#include "plan/substitution_size.h"

namespace tercet {
namespace {

// Both are parallel to SizeKind. The IDs are stored in the log.
constexpr std::array<std::string_view, 4> kKindIds = {"rows", "distinct", "max", "pairs"};
constexpr std::array<std::string_view, 4> kKindDescriptions = {"rows", "distinct", "rows per",
                                                               "pairs of rows with equal"};

PlanPtr SuppressNodeErrors(const PlanPtr& node) {
  const auto* join = node->GetIf<Join>();
  if (join == nullptr && node->GetIf<Filter>() == nullptr)
    return MakeNode(MapExpressions(node->op, SuppressErrors), node->inputs, node->columns);
  const EquiJoinKeys keys =
      join != nullptr ? GetEquiJoinKeys(join->condition, node->inputs[0], node->inputs[1]) : EquiJoinKeys();
  const auto rewrite_predicate = [&](const ExpressionPtr& predicate) {
    std::vector<ExpressionPtr> conjuncts = SplitConjunction(predicate);
    for (ExpressionPtr& conjunct : conjuncts) {
      // An equality must remain one, or the join becomes a nested loop.
      conjunct = std::ranges::count(keys.conjuncts, conjunct) > 0 ? MapArguments(conjunct, SuppressErrors)
                                                                  : SelectFailingRows(conjunct);
    }
    return MakeConjunction(std::move(conjuncts));
  };
  return MakeNode(MapExpressions(node->op, rewrite_predicate), node->inputs, node->columns);
}

}  // namespace

SizeStatistic MakeSizeStatistic(SizeKind kind, const PlanPtr& relation, const std::vector<ExpressionPtr>& key,
                                PlanAnalyzer& analyzer) {
  SizeStatistic statistic{
      .kind = kind,
      .relation = relation,
      .id = fmt::format("{}/{}", analyzer.GetSignature(relation).id, kKindIds.at(static_cast<size_t>(kind)))};
  for (const auto& [name, expression] : NameKey(relation, key, analyzer)) {
    statistic.key.push_back(expression);
    statistic.id += "/" + name;
  }
  return statistic;
}

std::vector<PublishedStatistic> ListPublishedStatistics(const PlanPtr& relation, PlanAnalyzer& analyzer) {
  const SizeBounds& bounds = analyzer.GetCatalog().size_bounds;
  if (bounds.empty() || analyzer.GetPlacement(relation).placement != Placement::kLocal) return {};
  const std::string prefix = analyzer.GetSignature(relation).id + "/";
  std::vector<PublishedStatistic> statistics;
  for (auto entry = bounds.lower_bound(prefix); entry != bounds.end() && entry->first.starts_with(prefix);
       ++entry) {
    std::vector<std::string> parts;
    for (const auto part : std::views::split(entry->first, '/')) parts.emplace_back(part.begin(), part.end());
    const size_t kind = std::ranges::find(kKindIds, parts.at(1)) - kKindIds.begin();
    if (kind < kKindIds.size())
      statistics.push_back({static_cast<SizeKind>(kind), {parts.begin() + 2, parts.end()}, &entry->second});
  }
  return statistics;
}

std::vector<ExpressionPtr> MapKeyToInput(const PlanPtr& node, size_t input,
                                         const std::vector<ExpressionPtr>& key) {
  Substitution definitions;
  if (node->GetIf<Project>() != nullptr || node->GetIf<Aggregate>() != nullptr) {
    definitions = GetDefinitions(node);
  } else {
    const std::vector<PlanColumn>& columns = node->inputs[input]->columns;
    for (size_t index = 0; index < columns.size(); ++index)
      definitions[(node->GetIf<Union>() != nullptr ? node->columns : columns)[index].id] =
          MakeColumn(columns[index]);
  }
  std::vector<ExpressionPtr> mapped;
  for (const ExpressionPtr& expression : key) {
    if (std::ranges::all_of(GetColumns(expression),
                            [&](ColumnId column) { return definitions.contains(column); }) &&
        CanSubstitute({expression}, definitions))
      mapped.push_back(Substitute(expression, definitions));
  }
  return mapped;
}

std::vector<size_t> ListUnrepeatedInputs(const PlanPtr& node, const std::vector<ExpressionPtr>& key,
                                         PlanAnalyzer& analyzer) {
  const auto* join = node->GetIf<Join>();
  std::vector<size_t> inputs;
  for (size_t input = 0; input < node->inputs.size(); ++input) {
    const bool is_usable = analyzer.GetPlacement(node->inputs[input]).placement == Placement::kLocal &&
                           !MapKeyToInput(node, input, key).empty();
    if (join == nullptr) {
      if (!is_usable) return {};
      inputs.push_back(input);
    } else if (is_usable && !IsNullSupplying(join->type, input)) {
      const PlanPtr& other = node->inputs[1 - input];
      const ColumnSet other_key =
          GetPlainColumns(GetEquiJoinKeys(join->condition, other, node->inputs[input]).left);
      if (join->type > JoinType::kFull ? input == 0 : analyzer.IsUniquePerOwner(other, other_key))
        return {input};
    }
  }
  return inputs;
}

PlanPtr ProjectKey(const SizeStatistic& statistic) {
  ColumnId next_id = GetUnusedColumnId(statistic.relation);
  std::vector<PlanColumn> columns;
  columns.reserve(statistic.key.size());
  for (const ExpressionPtr& expression : statistic.key) columns.push_back({next_id++, expression->type});
  return MakeNode(Project{statistic.key}, {statistic.relation}, std::move(columns));
}

uint64_t DeriveSizeBound(const SizeStatistic& statistic, const std::string& owner, PlanAnalyzer& analyzer) {
  const uint64_t row_bound = analyzer.GetRowBound(statistic.relation, owner);
  if (statistic.kind == SizeKind::kPairCount) return MultiplyBounds(row_bound, row_bound);
  if (statistic.kind != SizeKind::kDistinctCount) return row_bound;
  const PlanPtr keys = ProjectKey(statistic);
  return analyzer.GetDistinctBound(keys, GetColumns(keys), owner);
}

PlanPtr BuildMeasurementPlan(const SizeStatistic& statistic) {
  PlanPtr plan = TransformBottomUp(statistic.relation, SuppressNodeErrors);
  ColumnId next_id = GetUnusedColumnId(plan);
  AggregateCall total{.function = Function::kCountStar};
  SqlType type = kBigintType;
  if (statistic.kind != SizeKind::kRowCount) {
    Aggregate grouping{.calls = {total}, .is_per_owner = true};
    std::vector<PlanColumn> columns;
    for (const ExpressionPtr& expression : statistic.key) {
      grouping.groups.push_back(SuppressErrors(expression));
      columns.push_back({next_id++, expression->type});
    }
    const ExpressionPtr group_size = MakeColumn(columns.emplace_back(PlanColumn{next_id++, kBigintType}));
    plan = MakeNode(std::move(grouping), {plan}, std::move(columns));
    if (statistic.kind == SizeKind::kMaxGroupSize)
      total = {.function = Function::kMax, .arguments = {group_size}};
    if (statistic.kind == SizeKind::kPairCount) {
      type = kHugeintType;
      const ExpressionPtr size = MakeCast(group_size, type);
      total = {.function = Function::kSum,
               .arguments = {MakeFunction(Function::kMultiply, {size, size}, type)}};
    }
  }
  const PlanColumn column{next_id++, type};
  plan = MakeNode(Aggregate{.calls = {total}, .is_per_owner = true}, {plan}, {column});
  const ExpressionPtr limit = MakeConstant(BigInt(INT64_MAX), type);
  const ExpressionPtr value =
      MakeCase({MakePredicate(Function::kGreater, {MakeColumn(column), limit}), limit, MakeColumn(column)});
  return Canonicalize(MakeNode(Project{{MakeCast(value, kBigintType)}}, {plan}, {{next_id, kBigintType}}));
}

std::string DescribeSizeStatistic(const SizeStatistic& statistic, const Federation& federation) {
  const ColumnNames names = InferColumnNames(statistic.relation, federation);
  const auto format_list = [&](const std::vector<ExpressionPtr>& expressions, std::string_view separator) {
    const auto format_one = [&](const ExpressionPtr& expression) {
      return FormatExpression(expression, names);
    };
    return fmt::format("{}", fmt::join(expressions | std::views::transform(format_one), separator));
  };
  std::string text(kKindDescriptions.at(static_cast<size_t>(statistic.kind)));
  if (!statistic.key.empty()) text += fmt::format(" ({})", format_list(statistic.key, ", "));
  std::string_view separator = " of ";
  for (const PlanPtr& node : ListNodes(statistic.relation)) {
    if (const auto* scan = node->GetIf<Scan>()) {
      text += fmt::format("{}{}", std::exchange(separator, "; with "), scan->table);
    } else if (const auto* filter = node->GetIf<Filter>()) {
      text += " where " + FormatExpression(filter->predicate, names);
    } else if (const auto* aggregate = node->GetIf<Aggregate>()) {
      text += fmt::format(" grouped by ({})", format_list(aggregate->groups, ", "));
    } else if (node->inputs.size() > 1) {
      text += "; " + FormatNode(node, names);
    }
  }
  return text;
}

}  // namespace tercet
