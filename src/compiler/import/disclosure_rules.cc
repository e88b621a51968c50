#include "compiler/import/disclosure_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <ranges>
#include <set>
#include <span>

#include "common/error.h"
#include "compiler/import/contributor_column.h"
#include "compiler/import/contributor_tests.h"
#include "compiler/import/rule_totals.h"
#include "plan/analysis/declared_errors.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/substitution_size.h"

namespace tercet {
namespace {

ExpressionPtr CompareCount(Function comparison, const ExpressionPtr& count, uint64_t value) {
  return MakePredicate(comparison, {count, MakeConstant(BigInt(value), kBigintType)});
}

// A single contributor of a branch also has all of its sum.
uint64_t GetMinBranchCount(const DisclosureRule& rule) {
  return std::max<uint64_t>(rule.min_count, rule.max_percent < 100 ? 2 : 1);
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

// Appends the outermost predicates in `value` that read an identifier. Returns false if `value` depends on
// the rule's column outside of a predicate.
bool CollectContributorPredicates(const ExpressionPtr& value, const ContributorPlan& rows,
                                  std::vector<ExpressionPtr>& predicates) {
  if (value->type.kind == TypeKind::kBoolean) {
    const ColumnSet columns = GetColumns(value);
    if (Intersects(columns, rows.identifiers) || Intersects(columns, rows.aliases))
      FindOrAppend(predicates, value);
    return true;
  }
  if (IsColumn(value))
    return !rows.aliases.contains(value->column) && !rows.derived_columns.contains(value->column);
  return std::ranges::all_of(value->arguments, [&](const ExpressionPtr& argument) {
    return CollectContributorPredicates(argument, rows, predicates);
  });
}

// The Aggregate `plan` with its input, a Project, merged into it, if that defines an argument among the
// derived columns of `rows`. Otherwise null.
PlanPtr InlineDerivedArguments(const PlanPtr& plan, const ContributorPlan& rows) {
  const PlanPtr& input = plan->inputs[0];
  const auto is_derived = [&](const ExpressionPtr& argument) {
    return Intersects(GetColumns(argument), rows.derived_columns);
  };
  const auto has_derived_argument = [&](const AggregateCall& call) {
    return std::ranges::any_of(call.arguments, is_derived);
  };
  if (input->GetIf<Project>() == nullptr ||
      std::ranges::none_of(std::get<Aggregate>(plan->op).calls, has_derived_argument))
    return nullptr;
  const Substitution definitions = GetDefinitions(input);
  if (!CanSubstitute(GetExpressions(plan->op), definitions)) return nullptr;
  const Operator op =
      MapExpressions(plan->op, [&](const ExpressionPtr& old) { return Substitute(old, definitions); });
  return MakeNode(op, input->inputs, plan->columns);
}

ExpressionPtr MakeMembershipTest(const ExpressionPtr& value, std::vector<ExpressionPtr> constants) {
  for (ExpressionPtr& constant : constants)
    constant = MakePredicate(Function::kIsNotDistinctFrom, {value, constant});
  return constants.size() == 1 ? constants[0] : MakePredicate(Function::kOr, std::move(constants));
}

// The condition under which a group without contributors is released, whatever its size. If `rows` are
// selected or grouped by an identifier, its presence would show one contributor's absence, unless a constant
// key excludes all of them. `keys` are the outputs of `groups`.
ExpressionPtr MakeEmptyGroupCondition(const ContributorPlan& rows, const std::vector<ExpressionPtr>& groups,
                                      const std::vector<ExpressionPtr>& keys) {
  if (!rows.has_union || groups.empty()) return MakeBoolean(false);
  bool reads_identifier = rows.is_selected_by_identifier;
  std::vector<ExpressionPtr> equalities;
  for (size_t index = 0; index < groups.size(); ++index) {
    reads_identifier |= Intersects(GetColumns(groups[index]), rows.sole_identifiers);
    const std::vector<ExpressionPtr> constants = ListConstants(groups[index], rows.constants);
    if (!constants.empty()) equalities.push_back(MakeMembershipTest(keys[index], constants));
  }
  if (!reads_identifier && !rows.CanAbsenceSelectRows(groups)) return MakeBoolean(true);
  return SimplifyOperation(MakePredicate(Function::kNot, {MakeConjunction(std::move(equalities))}));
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

// Whether no linear combination of counts can isolate small cells. The rows of `totals` are the cells, with
// the `results` of the counts' conditions. The argument is that of CellCounter::TestCountCells: each
// condition has one result in the group, or alone separates two large cells.
ExpressionPtr TestCountsIsolateNoCell(const std::vector<ExpressionPtr>& results,
                                      const ExpressionPtr& cell_size, uint64_t min_count,
                                      AggregateBuilder& totals) {
  // With more conditions, only the cell that satisfies all of them is compared with its neighbors.
  constexpr size_t kMaxEnumeratedCount = 6;
  const auto has_cell = [&](std::vector<ExpressionPtr> conjuncts, uint64_t min_size) {
    conjuncts.push_back(CompareCount(Function::kGreaterEqual, cell_size, min_size));
    const AggregateCall call{.function = Function::kCountStar,
                             .filter = MakeConjunction(std::move(conjuncts))};
    return CompareCount(Function::kGreater, totals.AddCall(call, kBigintType), 0);
  };
  const auto negate = [](const ExpressionPtr& test) { return MakePredicate(Function::kNot, {test}); };
  std::map<std::set<size_t>, ExpressionPtr> large_cell_tests;  // by the indexes of the false results
  const auto is_large = [&](const std::set<size_t>& false_indexes) {
    ExpressionPtr& test = large_cell_tests[false_indexes];
    if (test) return test;
    std::vector<ExpressionPtr> conjuncts = results;
    for (const size_t index : false_indexes) conjuncts[index] = negate(results[index]);
    return test = has_cell(std::move(conjuncts), min_count);
  };
  std::vector<std::set<size_t>> cells = {{}};
  for (size_t index = 0; index < results.size() && results.size() <= kMaxEnumeratedCount; ++index) {
    for (std::set<size_t> cell : std::vector(cells)) {
      cell.insert(index);
      cells.push_back(std::move(cell));
    }
  }
  std::vector<ExpressionPtr> tests = {has_cell({}, min_count)};
  for (size_t index = 0; index < results.size(); ++index) {
    std::vector<ExpressionPtr> alternatives = {negate(has_cell({results[index]}, 1)),
                                               negate(has_cell({negate(results[index])}, 1))};
    for (const std::set<size_t>& cell : cells) {
      std::set<size_t> neighbor = cell;
      if (neighbor.insert(index).second)
        alternatives.push_back(MakeConjunction({is_large(cell), is_large(neighbor)}));
    }
    tests.push_back(MakePredicate(Function::kOr, std::move(alternatives)));
  }
  return MakeConjunction(std::move(tests));
}

std::vector<PlanPtr> ListRuledScans(const PlanPtr& plan, const Federation& federation) {
  std::vector<PlanPtr> scans = ListNodes(plan);
  std::erase_if(scans, [&](const PlanPtr& node) {
    const auto* scan = node->GetIf<Scan>();
    // The placeholders of an unfinished import are scans of no table.
    return scan == nullptr || !federation.tables.contains(scan->table) ||
           federation.tables.at(scan->table).disclosure_rules.empty();
  });
  return scans;
}

[[noreturn]] void RefuseUnderRule(const TableDefinition& table, const DisclosureRule& rule,
                                  std::string_view cause) {
  throw UserError(fmt::format("the disclosure rule on {}.{} cannot cover {}; see docs/disclosure_rules.md",
                              table.name, table.columns[rule.column].name, cause));
}

class RuleRewriter {
 public:
  RuleRewriter(const Federation& federation, PublicDatabase& database)
      : federation_(federation), database_(database) {}

  PlanPtr RewriteQuery(const PlanPtr& plan) {
    return ListRuledScans(plan, federation_).empty() ? plan : RewriteNode(CopyWithFreshIds(plan, next_id_));
  }

 private:
  // One rule, for one occurrence of its table.
  struct RuleUse {
    const TableDefinition* table = nullptr;
    DisclosureRule rule;
    ContributorPlan rows;
    ContributorTests tests;
    size_t scan_index = 0;  // among the ruled scans below the aggregate
  };

  // `predicates` split a group into cells, one for each combination of their results. In each cell, the rows
  // that satisfy one of `contributions` need enough contributors, or none.
  struct CellTests {
    std::vector<ExpressionPtr> predicates;
    std::vector<ExpressionPtr> contributions;
    // Whether a small cell passes if no combination of counts isolates it. There is one contribution then.
    bool admits_harmless_cells = false;
  };

  const TableDefinition& GetTable(const PlanPtr& scan) const {
    return federation_.tables.at(std::get<Scan>(scan->op).table);
  }

  PlanPtr RewriteNode(const PlanPtr& plan) {
    if (plan->GetIf<Scan>() != nullptr && !GetTable(plan).disclosure_rules.empty())
      throw UserError(fmt::format("table {} has disclosure rules, so only its aggregates can be released",
                                  GetTable(plan).name));
    if (const auto* aggregate = plan->GetIf<Aggregate>()) return RewriteAggregate(plan, *aggregate);
    const PlanPtr node = MapInputs(plan, [&](const PlanPtr& input) { return RewriteNode(input); });
    const Operator op =
        MapExpressions(node->op, [&](const ExpressionPtr& old) { return KeepNullCounts(old); });
    if (node->GetIf<Project>() != nullptr) {
      for (const auto& [column, expression] : GetDefinitions(node)) {
        if (IsColumn(expression) && counts_.contains(expression->column)) counts_.insert(column);
      }
    }
    return RebuildNode(node, op, node->inputs);
  }

  // DuckDB gives a correlated count without a group the value 0, which is wrong if the group was removed.
  ExpressionPtr KeepNullCounts(const ExpressionPtr& expression) const {
    const std::vector<ExpressionPtr>& arguments = expression->arguments;
    if (expression->kind == ExpressionKind::kCase && arguments.size() == 3 && IsColumn(arguments[2]) &&
        counts_.contains(arguments[2]->column) && IsConstant(arguments[1], 0) &&
        AreEqual(arguments[0], MakePredicate(Function::kIsNull, {arguments[2]})))
      return arguments[2];
    return MapArguments(expression, [&](const ExpressionPtr& argument) { return KeepNullCounts(argument); });
  }

  PlanPtr RewriteAggregate(const PlanPtr& plan, const Aggregate& aggregate) {
    PlanPtr input = plan->inputs[0];
    std::vector<RuleUse> uses;
    const size_t scan_count = ListRuledScans(input, federation_).size();
    if (scan_count == 0) return plan;
    for (size_t index = 0; index < scan_count; ++index) {
      const TableDefinition& table = GetTable(ListRuledScans(input, federation_)[index]);
      for (const DisclosureRule& rule : table.disclosure_rules) {
        try {
          const PlanPtr scan = ListRuledScans(input, federation_)[index];
          const ContributorTests tests(plan, ListRuledScans(plan, federation_)[index], rule.column,
                                       federation_);
          uses.push_back({&table, rule,
                          AddContributorColumn(input, scan, rule.column, tests.ListEntityCandidates(),
                                               federation_, next_id_),
                          tests, index});
          uses.back().tests.AddJoinedColumns(uses.back().rows);
          input = uses.back().rows.plan;
        } catch (const UserError& error) {
          RefuseUnderRule(table, rule, error.what());
        }
        if (const PlanPtr inlined = InlineDerivedArguments(plan, uses.back().rows))
          return RewriteNode(inlined);
      }
    }
    for (const auto& [call, column] : ListCalls(plan)) {
      if (IsCount(call)) counts_.insert(column.id);
    }
    PlanPtr result = ReplaceInputs(plan, {input});
    for (const RuleUse& use : uses) {
      const auto keep_groups = [&](const PlanPtr& passed) {
        result = KeepGroups(result, CopyWithFreshIds(passed, next_id_), aggregate.groups.size());
      };
      const RuleTotals totals = FindTotals(aggregate, input, use);
      keep_groups(FindPassingGroups(aggregate, totals, use));
      CheckContributorTests(plan, use);
      for (const CellTests& cells : ListCellTests(aggregate, totals, use))
        keep_groups(FindGroupsWithLargeCells(aggregate.groups, totals.input, use, cells));
    }
    return result;
  }

  RuleTotals FindTotals(const Aggregate& aggregate, const PlanPtr& input, const RuleUse& use) {
    const PlanPtr scan = ListRuledScans(input, federation_).at(use.scan_index);
    ColumnSet nullable_columns;
    for (size_t index = 0; index < scan->columns.size(); ++index) {
      if (use.table->columns[std::get<Scan>(scan->op).column_indexes[index]].is_nullable)
        nullable_columns.insert(scan->columns[index].id);
    }
    try {
      return ListRuleTotals(aggregate, input, scan, next_id_, nullable_columns);
    } catch (const UserError& error) {
      RefuseUnderRule(*use.table, use.rule, error.what());
    }
  }

  // Also compares `use` with the occurrences of its table that were checked before.
  void CheckContributorTests(const PlanPtr& aggregate, const RuleUse& use) {
    if (use.tests.HasOverlappingGroups())
      RefuseUnderRule(*use.table, use.rule,
                      "overlapping groups, which can differ by one contributor; join the grouped rows by an "
                      "equality, or group by a CASE");
    if (use.tests.SelectsContributors() && CanFailOnDeclaredValues(aggregate, federation_, database_))
      RefuseUnderRule(
          *use.table, use.rule,
          "a cast, a function or arithmetic that can fail, beside a test that selects contributors; use "
          "TRY_CAST, cast the operands to a wider type, declare `ranges`, or remove that test");
    for (const RuleUse& other : checked_uses_) {
      if (other.table == use.table && other.rule.column == use.rule.column &&
          use.tests.DiffersByContributors(other.tests))
        RefuseUnderRule(*use.table, use.rule,
                        "two occurrences of the table that select different contributors; select them by "
                        "FILTER clauses of one aggregate");
    }
    checked_uses_.push_back(use);
  }

  // Whether `group` has other constants in the rows of `input` than in those of the table.
  bool SeparatesInput(const ExpressionPtr& group, const ContributorPlan& rows, const OtherInput& input) {
    const std::vector<ExpressionPtr> table_values = ListConstants(group, rows.constants);
    const std::vector<ExpressionPtr> input_values = ListConstants(group, input.constants);
    return !table_values.empty() && !input_values.empty() &&
           std::ranges::all_of(input_values, [&](const ExpressionPtr& value) {
             return database_.EvaluateExpression(MakeMembershipTest(value, table_values), {}, {SqlRow()}) ==
                    std::vector{MakeBoolean(false)->value};
           });
  }

  // Whether a group of a union's other inputs can fail MakeEmptyGroupCondition, and is then released if it
  // has enough of their entities. Throws UserError if such an input names no entities.
  bool CountsOtherEntities(const std::vector<ExpressionPtr>& groups, const RuleUse& use) {
    const ContributorPlan& rows = use.rows;
    if (groups.empty() || rows.CanAbsenceSelectRows(groups) ||
        Intersects(GetPlainColumns(groups), rows.aliases) ||
        IsConstant(MakeEmptyGroupCondition(rows, groups, groups), 1))
      return false;
    bool has_shared_groups = false;
    for (const OtherInput& input : rows.other_inputs) {
      if (std::ranges::any_of(groups,
                              [&](const ExpressionPtr& group) { return SeparatesInput(group, rows, input); }))
        continue;
      has_shared_groups = true;
      if (!input.has_entity_column)
        RefuseUnderRule(
            *use.table, use.rule,
            "a union that is filtered, joined or grouped by contributors, with an input that has no "
            "such column, whose groups could show that one contributor is absent; select that column in "
            "each input, or group by a constant that differs in each, such as 'loan' AS source");
    }
    return has_shared_groups;
  }

  // The predicates on the contributor in the calls of `aggregate`, if differences between calls or groups can
  // give the total of one of their cells.
  static std::vector<ExpressionPtr> ListContributorPredicates(const Aggregate& aggregate,
                                                              const RuleUse& use) {
    std::vector<ExpressionPtr> predicates;
    bool has_difference = false;
    for (const AggregateCall& call : aggregate.calls) {
      std::vector<ExpressionPtr> call_predicates;
      for (const ExpressionPtr& expression : GetExpressions(Aggregate{.calls = {call}}))
        CollectContributorPredicates(expression, use.rows, call_predicates);
      has_difference |= call_predicates.empty();
      for (const ExpressionPtr& predicate : call_predicates) {
        FindOrAppend(predicates, predicate);
        has_difference |= use.tests.ReadsSeries(predicate);
      }
    }
    if (predicates.size() < (has_difference ? 1 : 2)) return {};
    for (ExpressionPtr& predicate : predicates)
      predicate = MakePredicate(Function::kCoalesce, {predicate, MakeBoolean(false)});
    return predicates;
  }

  static std::vector<CellTests> ListCellTests(const Aggregate& aggregate, const RuleTotals& totals,
                                              const RuleUse& use) {
    std::vector<CellTests> tests;
    const auto add_test = [&](const std::vector<ExpressionPtr>& predicates,
                              const ExpressionPtr& contribution) {
      if (predicates.empty()) return;
      auto test = std::ranges::find_if(tests, [&](const CellTests& other) {
        return std::ranges::is_permutation(other.predicates, predicates, AreEqual);
      });
      if (test == tests.end()) test = tests.insert(test, {predicates});
      FindOrAppend(test->contributions, contribution);
    };
    add_test(ListContributorPredicates(aggregate, use), MakeBoolean(true));
    for (const Division& division : std::array{totals.divisions, totals.column_divisions} | std::views::join)
      add_test(division.predicates, division.MakeContribution());
    if (const std::optional<Division>& counts = totals.null_counts)
      tests.push_back({counts->predicates, {counts->MakeContribution()}, counts->predicates.size() > 1});
    return tests;
  }

  PlanPtr FindGroupsWithLargeCells(std::vector<ExpressionPtr> groups, const PlanPtr& input,
                                   const RuleUse& use, const CellTests& tests) {
    const size_t group_count = groups.size();
    std::ranges::copy(tests.predicates, std::back_inserter(groups));
    groups.push_back(MakeColumn(use.rows.column));
    AggregateBuilder contributors(groups, next_id_);
    AggregateBuilder cells(contributors.ListFirstOutputs(groups.size() - 1), next_id_);
    std::vector<ExpressionPtr> is_small;
    ExpressionPtr count;
    for (const ExpressionPtr& contribution : tests.contributions) {
      AggregateCall call{Function::kCount, {contributors.ListFirstOutputs(groups.size()).back()}};
      if (!IsConstant(contribution, 1)) {
        const ExpressionPtr row_count =
            contributors.AddCall({.function = Function::kCountStar, .filter = contribution}, kBigintType);
        call.filter = CompareCount(Function::kGreater, row_count, 0);
      }
      count = cells.AddCall(std::move(call), kBigintType);
      is_small.push_back(
          MakeConjunction({CompareCount(Function::kGreater, count, 0),
                           CompareCount(Function::kLess, count, GetMinBranchCount(use.rule))}));
    }
    AggregateBuilder totals(cells.ListFirstOutputs(group_count), next_id_);
    const ExpressionPtr small_count = totals.AddCall(
        {.function = Function::kCountStar,
         .filter = is_small.size() == 1 ? is_small[0] : MakePredicate(Function::kOr, is_small)},
        kBigintType);
    ExpressionPtr is_released = CompareCount(Function::kEqual, small_count, 0);
    if (tests.admits_harmless_cells) {
      std::vector<ExpressionPtr> results = cells.ListFirstOutputs(groups.size() - 1);
      results.erase(results.begin(), results.begin() + static_cast<ptrdiff_t>(group_count));
      is_released = MakePredicate(
          Function::kOr,
          {is_released, TestCountsIsolateNoCell(results, count, GetMinBranchCount(use.rule), totals)});
    }
    return MakeFilter(totals.BuildNode(cells.BuildNode(contributors.BuildNode(input))), is_released);
  }

  // The first `group_count` columns of both plans are the groups.
  static PlanPtr KeepGroups(const PlanPtr& rows, const PlanPtr& passed, size_t group_count) {
    std::vector<ExpressionPtr> equalities(group_count);
    for (size_t index = 0; index < group_count; ++index)
      equalities[index] = MakePredicate(Function::kIsNotDistinctFrom, {MakeColumn(rows->columns[index]),
                                                                       MakeColumn(passed->columns[index])});
    return MakeJoin(JoinType::kSemi, rows, passed, MakeConjunction(std::move(equalities)));
  }

  PlanPtr FindPassingGroups(const Aggregate& aggregate, const RuleTotals& implied, const RuleUse& use) {
    const PlanPtr& input = implied.input;
    const DisclosureRule& rule = use.rule;
    const bool shows_absence = use.rows.CanGroupsShowAbsence(aggregate.groups);
    std::vector<ExpressionPtr> groups = aggregate.groups;
    if (CountsOtherEntities(aggregate.groups, use))
      std::ranges::copy(MakeColumns(use.rows.entity_columns), std::back_inserter(groups));
    groups.push_back(MakeColumn(use.rows.column));
    AggregateBuilder contributors(groups, next_id_);
    AggregateBuilder totals(contributors.ListFirstOutputs(aggregate.groups.size()), next_id_);
    const ExpressionPtr has_contributor =
        MakePredicate(Function::kIsNotNull, {contributors.ListFirstOutputs(groups.size()).back()});
    const auto count_contributors = [&](const ExpressionPtr& condition) {
      return totals.AddCall({.function = Function::kCountStar, .filter = condition}, kBigintType);
    };
    // The rows that satisfy `condition` have enough contributors, or do not depend on the table.
    const auto test_count = [&](const ExpressionPtr& condition, bool requires_contributors) {
      const ExpressionPtr count = count_contributors(MakeConjunction({condition, has_contributor}));
      ExpressionPtr is_enough = CompareCount(Function::kGreaterEqual, count, rule.min_count);
      if (requires_contributors) return is_enough;
      const ExpressionPtr relevant_count = shows_absence ? count_contributors(condition) : count;
      return MakePredicate(Function::kOr, {is_enough, CompareCount(Function::kEqual, relevant_count, 0)});
    };

    std::vector<ExpressionPtr> tests = {test_count(MakeBoolean(true), /*requires_contributors=*/true)};
    ExpressionPtr is_exempt =
        MakeEmptyGroupCondition(use.rows, aggregate.groups, totals.ListFirstOutputs(aggregate.groups.size()));
    // A group of enough entities of the other inputs describes no single one.
    for (size_t index = aggregate.groups.size(); index + 1 < groups.size(); ++index) {
      const ExpressionPtr count = count_contributors(
          MakePredicate(Function::kIsNotNull, {contributors.ListFirstOutputs(index + 1).back()}));
      is_exempt = SimplifyOperation(MakePredicate(
          Function::kOr, {is_exempt, CompareCount(Function::kGreaterEqual, count, GetMinBranchCount(rule))}));
    }
    const bool has_exempt_groups = !IsConstant(is_exempt, 0);
    std::vector<ExpressionPtr> conditions = {MakeBoolean(true)};
    for (const AggregateCall& call : aggregate.calls) {
      if (call.function == Function::kList || call.function == Function::kStringAgg)
        RefuseUnderRule(*use.table, rule, "the aggregate " + GetFunctionName(call.function) + "; remove it");
      if (rule.min_count > 1 || shows_absence) FindOrAppend(conditions, MakeContributionCondition(call));
      if (rule.max_percent < 100 && !IsCount(call))
        tests.push_back(TestDominance(call, use, has_contributor, contributors, totals));
      for (const ExpressionPtr& branch : ListContributorBranches(call, use)) {
        const ExpressionPtr row_count =
            contributors.AddCall({.function = Function::kCountStar, .filter = branch}, kBigintType);
        const ExpressionPtr count = count_contributors(
            MakeConjunction({CompareCount(Function::kGreater, row_count, 0), has_contributor}));
        const uint64_t min_count = GetMinBranchCount(rule);
        tests.push_back(MakePredicate(Function::kOr, {CompareCount(Function::kGreaterEqual, count, min_count),
                                                      CompareCount(Function::kEqual, count, 0)}));
      }
    }
    for (const Division& division :
         std::array{implied.divisions, implied.column_divisions} | std::views::join) {
      if (division.predicates.empty() && rule.min_count > 1)
        FindOrAppend(conditions, division.MakeContribution());
    }
    for (const AggregateCall& call : implied.term_sums) {
      if (rule.max_percent < 100)
        tests.push_back(TestDominance(call, use, has_contributor, contributors, totals));
    }
    for (const ExpressionPtr& condition : std::span(conditions).subspan(1)) {
      const ExpressionPtr row_count =
          contributors.AddCall({.function = Function::kCountStar, .filter = condition}, kBigintType);
      tests.push_back(
          test_count(CompareCount(Function::kGreater, row_count, 0), /*requires_contributors=*/false));
    }
    ExpressionPtr is_released = MakeConjunction(std::move(tests));
    if (has_exempt_groups) {
      const ExpressionPtr is_empty = CompareCount(Function::kEqual, count_contributors(has_contributor), 0);
      is_released = MakePredicate(Function::kOr, {is_released, MakeConjunction({is_empty, is_exempt})});
    }
    // Without the rows that no test counts, an outer join can become an inner one.
    conditions.front() = MakePredicate(Function::kIsNotNull, {groups.back()});
    const bool filters_rows =
        shows_absence && !has_exempt_groups && std::ranges::none_of(conditions, CanFail);
    const PlanPtr rows =
        filters_rows ? MakeFilter(input, SimplifyOperation(MakePredicate(Function::kOr, conditions))) : input;
    return MakeFilter(totals.BuildNode(contributors.BuildNode(rows)), is_released);
  }

  // The contributing rows of `call` on each side of each predicate on the contributor in its arguments. They
  // are counted separately, because the rows on the other side may add a known constant.
  static std::vector<ExpressionPtr> ListContributorBranches(const AggregateCall& call, const RuleUse& use) {
    if (IsCount(call)) return {};
    std::vector<ExpressionPtr> predicates;
    for (const ExpressionPtr& argument : call.arguments) {
      if (IsColumn(argument) && use.rows.aliases.contains(argument->column)) continue;
      if (!CollectContributorPredicates(argument, use.rows, predicates))
        RefuseUnderRule(*use.table, use.rule,
                        fmt::format("an argument of {} that is computed from that column; test the column in "
                                    "a FILTER or a CASE of the last aggregate",
                                    GetFunctionName(call.function)));
    }
    std::vector<ExpressionPtr> branches;
    for (const ExpressionPtr& predicate : predicates) {
      const ExpressionPtr is_true = MakePredicate(Function::kCoalesce, {predicate, MakeBoolean(false)});
      for (const ExpressionPtr& side : {is_true, MakePredicate(Function::kNot, {is_true})})
        branches.push_back(MakeConjunction({MakeContributionCondition(call), side}));
    }
    return branches;
  }

  // Whether no contributor's sum exceeds `max_percent` of all contributors', by magnitude.
  static ExpressionPtr TestDominance(const AggregateCall& call, const RuleUse& use,
                                     const ExpressionPtr& has_contributor, AggregateBuilder& contributors,
                                     AggregateBuilder& totals) {
    if ((call.function != Function::kSum && call.function != Function::kAvg) || call.is_distinct ||
        !IsNumberType(call.arguments[0]->type))
      RefuseUnderRule(*use.table, use.rule,
                      fmt::format("the aggregate {}, of which a contributor has no share; remove it",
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
      const ExpressionPtr total =
          totals.AddCall({.function = function, .arguments = {magnitude}, .filter = has_contributor}, type);
      return MakeFunction(Function::kMultiply, {total, constant}, type);
    };
    const ExpressionPtr largest = scale(Function::kMax, 100);
    const ExpressionPtr limit = scale(Function::kSum, use.rule.max_percent);
    ExpressionPtr is_shared = MakePredicate(Function::kLessEqual, {largest, limit});
    // An infinite or NaN limit would admit any contributor.
    if (type.kind == TypeKind::kDouble) {
      const ExpressionPtr max_double = MakeConstant(std::numeric_limits<double>::max(), type);
      is_shared = MakeConjunction({is_shared, MakePredicate(Function::kLessEqual, {limit, max_double})});
    }
    // NULL if no contributor has a value.
    return MakePredicate(Function::kCoalesce, {is_shared, MakeBoolean(true)});
  }

  const Federation& federation_;
  PublicDatabase& database_;
  ColumnId next_id_ = 0;
  std::vector<RuleUse> checked_uses_;
  ColumnSet counts_;  // of the aggregates that lose groups
};

}  // namespace

PlanPtr ApplyDisclosureRules(const PlanPtr& plan, const Federation& federation, PublicDatabase& database) {
  return RuleRewriter(federation, database).RewriteQuery(plan);
}

void CheckGroupingSets(const PlanPtr& input, const Federation& federation) {
  const std::vector<PlanPtr> scans = ListRuledScans(input, federation);
  if (scans.empty()) return;
  const TableDefinition& table = federation.tables.at(std::get<Scan>(scans.front()->op).table);
  RefuseUnderRule(
      table, table.disclosure_rules.front(),
      "ROLLUP, CUBE or GROUPING SETS, whose totals give the removed groups; run each level as a query");
}

}  // namespace tercet
