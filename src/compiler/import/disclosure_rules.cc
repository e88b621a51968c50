#include "compiler/import/disclosure_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "common/error.h"
#include "compiler/import/contributor_column.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

ExpressionPtr CompareCount(Function comparison, const ExpressionPtr& count, uint64_t value) {
  return MakePredicate(comparison, {count, MakeConstant(BigInt(value), kBigintType)});
}

// The rows that `call` depends on. A FILTER or a CASE may leave fewer contributors than its group has.
ExpressionPtr MakeContributionCondition(const AggregateCall& call) {
  std::vector<ExpressionPtr> conjuncts;
  if (call.filter) conjuncts.push_back(call.filter);
  if (call.arguments.empty()) return MakeConjunction(conjuncts);
  const ExpressionPtr& value = call.arguments[0];
  if (call.function == Function::kCountIf) {
    conjuncts.push_back(value);
  } else if (IsNumberType(value->type) && call.function != Function::kCount) {
    const SqlValue zero = value->type.kind == TypeKind::kDouble ? SqlValue(0.0) : SqlValue(BigInt(0));
    conjuncts.push_back(MakePredicate(Function::kNotEqual, {value, MakeConstant(zero, value->type)}));
  } else {
    conjuncts.push_back(MakePredicate(Function::kIsNotNull, {value}));
  }
  // arg_max, corr and similar functions skip a row in which any argument is NULL.
  for (const ExpressionPtr& argument : std::span(call.arguments).subspan(1)) {
    if (!IsConstant(argument)) conjuncts.push_back(MakePredicate(Function::kIsNotNull, {argument}));
  }
  return MakeConjunction(conjuncts);
}

class AggregateBuilder {
 public:
  AggregateBuilder(std::vector<ExpressionPtr> groups, ColumnId& next_id)
      : aggregate_{std::move(groups)}, next_id_(next_id) {
    for (const ExpressionPtr& group : aggregate_.groups) columns_.push_back({next_id_++, group->type});
  }

  std::vector<ExpressionPtr> ListFirstOutputs(size_t count) const {
    std::vector<ExpressionPtr> outputs = MakeColumns(columns_);
    outputs.resize(count);
    return outputs;
  }
  ExpressionPtr AddCall(AggregateCall call, const SqlType& type) {
    aggregate_.calls.push_back(std::move(call));
    columns_.push_back({next_id_++, type});
    return MakeColumn(columns_.back());
  }
  PlanPtr BuildNode(PlanPtr input) const { return MakeNode(aggregate_, {std::move(input)}, columns_); }

 private:
  Aggregate aggregate_;
  ColumnId& next_id_;
  std::vector<PlanColumn> columns_;
};

class RuleRewriter {
 public:
  explicit RuleRewriter(const Federation& federation) : federation_(federation) {}

  PlanPtr RewriteQuery(const PlanPtr& plan) {
    return ListRuledScans(plan).empty() ? plan : RewriteNode(CopyWithFreshIds(plan, next_id_));
  }

 private:
  const TableDefinition& GetTable(const PlanPtr& scan) const {
    return federation_.tables.at(std::get<Scan>(scan->op).table);
  }

  std::vector<PlanPtr> ListRuledScans(const PlanPtr& plan) const {
    std::vector<PlanPtr> scans = ListNodes(plan);
    std::erase_if(scans, [&](const PlanPtr& node) {
      return node->GetIf<Scan>() == nullptr || GetTable(node).disclosure_rules.empty();
    });
    return scans;
  }

  PlanPtr RewriteNode(const PlanPtr& plan) {
    if (plan->GetIf<Scan>() != nullptr && !GetTable(plan).disclosure_rules.empty())
      throw UserError(fmt::format("table {} has disclosure rules, so only its aggregates can be released",
                                  GetTable(plan).name));
    if (plan->GetIf<Aggregate>() == nullptr)
      return MapInputs(plan, [&](const PlanPtr& input) { return RewriteNode(input); });
    PlanPtr result = plan;
    for (const PlanPtr& scan : ListRuledScans(plan)) {
      const TableDefinition& table = GetTable(scan);
      for (const DisclosureRule& rule : table.disclosure_rules) {
        try {
          result = RemoveGroups(result, CopyWithFreshIds(FindViolations(plan, scan, rule), next_id_),
                                plan->GetIf<Aggregate>()->groups.size());
        } catch (const UserError& error) {
          throw UserError(
              fmt::format("the disclosure rule on {}.{} cannot cover {}; see docs/disclosure_rules.md",
                          table.name, table.columns[rule.column].name, error.what()));
        }
      }
    }
    return result;
  }

  // The first `group_count` columns of both plans are the groups.
  static PlanPtr RemoveGroups(const PlanPtr& rows, const PlanPtr& violations, size_t group_count) {
    std::vector<ExpressionPtr> equalities(group_count);
    for (size_t index = 0; index < group_count; ++index)
      equalities[index] =
          MakePredicate(Function::kIsNotDistinctFrom,
                        {MakeColumn(rows->columns[index]), MakeColumn(violations->columns[index])});
    return MakeJoin(JoinType::kAnti, rows, violations, MakeConjunction(std::move(equalities)));
  }

  PlanPtr FindViolations(const PlanPtr& plan, const PlanPtr& scan, const DisclosureRule& rule) {
    const auto& aggregate = std::get<Aggregate>(plan->op);
    const ContributorPlan rows = AddContributorColumn(plan->inputs[0], scan, rule.column,
                                                      GetTable(scan).columns[rule.column].type, next_id_);
    std::vector<ExpressionPtr> groups = aggregate.groups;
    groups.push_back(MakeColumn(rows.column));
    AggregateBuilder contributors(groups, next_id_);
    AggregateBuilder totals(contributors.ListFirstOutputs(aggregate.groups.size()), next_id_);

    std::vector<ExpressionPtr> violations = {
        CompareCount(Function::kLess, totals.AddCall({Function::kCountStar}, kBigintType), rule.min_count)};
    std::vector<ExpressionPtr> conditions = {MakeBoolean(true)};
    for (const AggregateCall& call : aggregate.calls) {
      if (call.function == Function::kList || call.function == Function::kStringAgg)
        throw UserError("the aggregate " + GetFunctionName(call.function));
      if (rule.min_count > 1) FindOrAppend(conditions, MakeContributionCondition(call));
      if (rule.max_percent < 100 && !IsCount(call))
        violations.push_back(TestDominance(call, rule.max_percent, contributors, totals));
    }
    for (const ExpressionPtr& condition : std::span(conditions).subspan(1)) {
      const ExpressionPtr row_count =
          contributors.AddCall({.function = Function::kCountStar, .filter = condition}, kBigintType);
      const ExpressionPtr count = totals.AddCall(
          {.function = Function::kCountStar, .filter = CompareCount(Function::kGreater, row_count, 0)},
          kBigintType);
      violations.push_back(MakeConjunction({CompareCount(Function::kGreater, count, 0),
                                            CompareCount(Function::kLess, count, rule.min_count)}));
    }
    const PlanPtr input = MakeFilter(rows.plan, MakePredicate(Function::kIsNotNull, {groups.back()}));
    return MakeFilter(totals.BuildNode(contributors.BuildNode(input)),
                      violations.size() == 1 ? violations[0] : MakePredicate(Function::kOr, violations));
  }

  // Whether one contributor's sum exceeds `max_percent` of all contributors', by magnitude.
  static ExpressionPtr TestDominance(const AggregateCall& call, uint64_t max_percent,
                                     AggregateBuilder& contributors, AggregateBuilder& totals) {
    if ((call.function != Function::kSum && call.function != Function::kAvg) || call.is_distinct ||
        !IsNumberType(call.arguments[0]->type))
      throw UserError(fmt::format("the aggregate {}, of which a contributor has no share",
                                  GetFunctionName(call.function)));
    const SqlType type = GetSumType(call.arguments[0]->type);
    const ExpressionPtr sum = contributors.AddCall(
        {.function = Function::kSum, .arguments = call.arguments, .filter = call.filter}, type);
    const ExpressionPtr magnitude = MakeFunction(Function::kAbs, {sum}, type);
    const auto scale = [&](Function function, uint64_t factor) {
      const ExpressionPtr constant =
          type.kind == TypeKind::kDouble
              ? MakeConstant(static_cast<double>(factor), type)
              : MakeConstant(BigInt(factor), type.kind == TypeKind::kDecimal ? MakeDecimalType(38, 0) : type);
      return MakeFunction(Function::kMultiply, {totals.AddCall({function, {magnitude}}, type), constant},
                          type);
    };
    return MakePredicate(Function::kGreater,
                         {scale(Function::kMax, 100), scale(Function::kSum, max_percent)});
  }

  const Federation& federation_;
  ColumnId next_id_ = 0;
};

}  // namespace

PlanPtr ApplyDisclosureRules(const PlanPtr& plan, const Federation& federation) {
  return RuleRewriter(federation).RewriteQuery(plan);
}

}  // namespace tercet
