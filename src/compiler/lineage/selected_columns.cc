#include "compiler/lineage/selected_columns.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "common/ascii.h"
#include "compiler/lineage/column_cardinality.h"
#include "compiler/lineage/fraction_selection.h"
#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

using enum Function;

constexpr double kMaxPrefixLength = 4;

// A column of one scan, or of constant rows.
struct Origin {
  ColumnId scan_id = 0;
  ColumnReference column;
  SqlType type;
  bool is_private = false;
  bool is_time = false;
  bool is_time_of_day_read = false;  // of a TIMESTAMP, other than by a comparison with a constant
  bool has_many_values = false;
  ValueSelection tests;
  FractionSelection fraction_tests;
  std::vector<ExpressionPtr> residues;
  double residue_count = 1;  // the combinations of the results of `residues`
  ColumnSet equal_origins;
};

// How a value depends on an Origin.
struct Dependence {
  ValueSelection selection;
  FractionShape shape = FractionShape::kIdentity;
  bool is_exact = false;  // it can tell all values of the column apart
  bool is_aggregated = false;
};
using Dependences = std::map<ColumnId, Dependence>;  // by the ID of the Origin

void MergeDependences(Dependences& target, const Dependences& added) {
  for (const auto& [origin, dependence] : added) {
    Dependence& merged = target[origin];
    merged.selection.Merge(dependence.selection);
    if (dependence.is_exact) merged.shape = std::max(merged.shape, dependence.shape);
    merged.is_exact |= dependence.is_exact;
    merged.is_aggregated |= dependence.is_aggregated;
  }
}

// The number of results, if `call` takes a low-order part of its first argument. A short prefix counts as 1.
std::optional<double> CountResidues(const ExpressionPtr& call) {
  const std::vector<ExpressionPtr>& arguments = call->arguments;
  const std::optional<double> operand = FindLiteralNumber(arguments.back());
  if (!operand || *operand < 0) return std::nullopt;
  if (IsCallOf(call, {kModulo}) && IsExactType(call->type)) return *operand * std::pow(10, call->type.scale);
  if (IsCallOf(call, {kBitwiseAnd})) return *operand + 1;
  const bool is_substring = IsCallOf(call, {kSubstring}) && arguments.size() == 3;
  if (!is_substring && !IsCallOf(call, {kLeft, kRight})) return std::nullopt;
  const bool is_prefix = is_substring ? FindLiteralNumber(arguments[1]) == 1 : call->function == kLeft;
  return is_prefix && *operand <= kMaxPrefixLength ? 1 : std::pow(10, *operand);
}

bool IsCalendarPeriod(const ExpressionPtr& call) {
  static const std::set<std::string> kPeriods = {"year", "quarter", "month", "week"};
  return IsCallOf(call, {kYear, kQuarter, kMonth, kWeek, kLastDay}) ||
         (IsCallOf(call, {kDatePart, kDateTrunc, kDateDiff}) &&
          kPeriods.contains(ConvertToLowerCase(FindLiteralText(call->arguments[0]))));
}

// Whether `call` reads at most the date of a TIMESTAMP argument, or compares it with constants.
bool IsDateOrConstantTest(const ExpressionPtr& call) {
  return (call->kind == ExpressionKind::kCast && call->type.kind == TypeKind::kDate) ||
         IsCalendarPeriod(call) || IsCallOf(call, {kIsNull, kIsNotNull}) ||
         (IsCallOf(call, {kDateTrunc, kDateDiff}) &&
          ConvertToLowerCase(FindLiteralText(call->arguments[0])) == "day") ||
         (IsComparison(call) && (IsConstant(call->arguments[0]) || IsConstant(call->arguments[1])));
}

// Works on a tree in which each column is defined once.
class SelectionTracer {
 public:
  SelectionTracer(const Federation& federation, const ColumnPredicate& has_many_values)
      : federation_(federation), has_many_values_(has_many_values) {}

  void TraceNode(const PlanPtr& plan) {
    if (plan->inputs.empty()) return TraceLeaf(plan);
    TraceValues(GetExpressions(plan->op));
    if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr) {
      for (const auto& [column, expression] : GetDefinitions(plan)) columns_[column] = TraceValue(expression);
    } else if (plan->GetIf<Union>() != nullptr) {
      for (const PlanPtr& input : plan->inputs) {
        for (const auto& [column, value] : MapColumnsByIndex(plan, input))
          MergeDependences(columns_[column], TraceValue(value));
      }
    } else if (plan->GetIf<Filter>() != nullptr || plan->GetIf<Join>() != nullptr) {
      const bool has_private_rows =
          std::ranges::any_of(TraceValues(MakeColumns(plan->columns)),
                              [&](const auto& entry) { return origins_.at(entry.first).is_private; });
      for (const ExpressionPtr& conjunct : SplitConjunction(GetExpressions(plan->op).front()))
        TraceConjunct(conjunct, has_private_rows);
    }
    for (const auto& [call, column] : ListCalls(plan)) {
      for (auto& [origin, dependence] : columns_[column.id] = TraceValues(call.arguments)) {
        dependence.is_exact &= !IsCount(call);
        dependence.is_aggregated = true;
      }
    }
  }

  // CASE WHEN is_watched THEN id END has one value in all other rows.
  void TraceOutput(const PlanColumn& output) {
    const Dependences& dependences = columns_[output.id];
    if (std::ranges::none_of(dependences, [&](const auto& entry) {
          const Origin& origin = origins_.at(entry.first);
          return entry.second.is_exact && origin.is_private && origin.has_many_values;
        }))
      return;
    for (const ColumnId origin : std::views::keys(dependences)) AddSelectingScan(origins_.at(origin));
  }

  SelectedColumns ListColumns() {
    SelectedColumns result;
    for (const auto& [id, origin] : origins_) {
      if (origin.is_private && (Intersects(origin.equal_origins, compared_with_public_values_) ||
                                CountJoinedPublicScans(origin) > 1))
        result.indirectly_matched.insert(origin.column);
      std::optional<Selectivity> selectivity = origin.tests.GetSelectivity(origin.residue_count);
      if (origin.residue_count > kFewValuesBound)
        selectivity = std::max(selectivity, std::optional(Selectivity::kUnknown));
      if (selectivity == Selectivity::kUnknown && origin.is_time_of_day_read)
        selectivity = Selectivity::kFewValues;
      if (matched_by_few_values_.contains(id)) selectivity = Selectivity::kListedValues;
      if (IsNumberType(origin.type) && origin.fraction_tests.CanSelectFewValues(origin.type)) {
        for (const ColumnId equal : origin.equal_origins) {
          if (origins_.at(equal).is_private) result.narrowed_numbers.insert(origins_.at(equal).column);
        }
      }
      if (!selectivity) continue;
      for (const ColumnId equal : origin.equal_origins) {
        const ColumnReference& column = origins_.at(equal).column;
        if (!column.table.empty())
          result.selectivities[column] = std::max(result.selectivities[column], *selectivity);
      }
    }
    for (size_t scan_count = 0; scan_count != selecting_scans_.size();) {
      scan_count = selecting_scans_.size();
      for (const Origin& origin : std::views::values(origins_)) {
        if (!selecting_scans_.contains(origin.scan_id)) continue;
        for (const ColumnId equal : origin.equal_origins) {
          if (origins_.at(equal).is_private) result.publicly_selected.insert(origins_.at(equal).column);
          AddSelectingScan(origins_.at(equal));
        }
      }
    }
    return result;
  }

 private:
  // The public scans with a column that equals `key`, or that equals a many-valued column of such a scan.
  size_t CountJoinedPublicScans(const Origin& key) const {
    const auto list_scans = [&](const Origin& origin) {
      ColumnSet scans;
      for (const ColumnId equal : origin.equal_origins) {
        if (!origins_.at(equal).is_private) scans.insert(origins_.at(equal).scan_id);
      }
      return scans;
    };
    const ColumnSet direct_scans = list_scans(key);
    ColumnSet scans = direct_scans;
    for (const Origin& origin : std::views::values(origins_)) {
      if (direct_scans.contains(origin.scan_id) && origin.has_many_values) scans.merge(list_scans(origin));
    }
    return scans.size();
  }

  void AddSelectingScan(const Origin& origin) {
    if (!origin.is_private) selecting_scans_.insert(origin.scan_id);
  }

  void TraceLeaf(const PlanPtr& plan) {
    for (size_t index = 0; index < plan->columns.size(); ++index) {
      const auto& [id, type] = plan->columns[index];
      Origin& origin = origins_[id] = {
          .scan_id = plan->columns[0].id, .type = type, .is_time = IsTemporal(type), .equal_origins = {id}};
      if (const auto* scan = plan->GetIf<Scan>()) {
        origin.column = {scan->table, scan->column_indexes[index]};
        origin.is_private = !federation_.tables.at(scan->table).is_public;
        origin.has_many_values = has_many_values_(origin.column);
      } else {
        origin.has_many_values = std::get<Values>(plan->op).rows.size() > kFewValuesBound;
      }
      columns_[id][id].is_exact = true;
    }
  }

  // The exact origins of the first argument of `call` with those of the others, across scans, in both orders.
  std::set<std::pair<ColumnId, ColumnId>> PairOrigins(const ExpressionPtr& call) {
    std::set<std::pair<ColumnId, ColumnId>> pairs;
    const Dependences others = TraceValues({call->arguments.begin() + 1, call->arguments.end()});
    for (const auto& [left, left_dependence] : TraceValue(call->arguments[0])) {
      for (const auto& [right, right_dependence] : others) {
        if (left_dependence.is_exact && right_dependence.is_exact &&
            origins_.at(left).scan_id != origins_.at(right).scan_id)
          pairs.insert({{left, right}, {right, left}});
      }
    }
    return pairs;
  }

  void RecordMatch(ColumnId origin, ColumnId other) {
    if (!origins_.at(other).is_private && !origins_.at(other).has_many_values)
      matched_by_few_values_.insert(origin);
  }

  void TraceConjunct(const ExpressionPtr& conjunct, bool has_private_rows) {
    const bool is_match = IsCallOf(conjunct, {kEqual, kIsNotDistinctFrom}) &&
                          std::ranges::none_of(conjunct->arguments, [](const ExpressionPtr& operand) {
                            return GetColumns(operand).empty();
                          });
    if (is_match || IsOrderComparison(conjunct)) {
      for (const auto& [origin, other] : PairOrigins(conjunct)) {
        if (has_private_rows && !origins_.at(other).is_private &&
            !(is_match && TraceValues(conjunct->arguments).at(origin).selection.IsIdentity()))
          compared_with_public_values_.insert(origin);
        // Two inequalities between the same columns can confine one to a narrow band around the other.
        if (!is_match && compared_origins_.emplace(origin, other).second) continue;
        RecordMatch(origin, other);
        ColumnSet equals = origins_.at(origin).equal_origins;
        equals.merge(ColumnSet(origins_.at(other).equal_origins));
        for (const ColumnId equal : equals) origins_.at(equal).equal_origins = equals;
      }
    }
    if (!has_private_rows) return;
    for (const auto& [id, dependence] : is_match ? TraceValues(conjunct->arguments) : TraceValue(conjunct)) {
      const Origin& origin = origins_.at(id);
      const bool is_join_key = is_match && dependence.is_exact && dependence.selection.IsIdentity() &&
                               dependence.selection.IsUnconditional() &&
                               (origin.has_many_values || origin.is_time);
      if (!is_join_key) AddSelectingScan(origin);
    }
  }

  Dependences TraceValues(const std::vector<ExpressionPtr>& expressions) {
    Dependences dependences;
    for (const ExpressionPtr& expression : expressions) MergeDependences(dependences, TraceValue(expression));
    return dependences;
  }

  Dependences TraceValue(const ExpressionPtr& expression) {
    if (IsColumn(expression)) return columns_[expression->column];
    if (const auto known = expressions_.find(expression); known != expressions_.end()) return known->second;
    if (IsCallOf(expression, {kEqual, kIsNotDistinctFrom, kIn})) {
      for (const auto& [origin, other] : PairOrigins(expression)) RecordMatch(origin, other);
    }
    Dependences dependences;
    for (size_t index = 0; index < expression->arguments.size(); ++index) {
      Dependences operands = TraceValue(expression->arguments[index]);
      for (auto& [origin, dependence] : operands) {
        if (!dependence.is_exact) continue;
        if (IsReadByOtherOperand(expression, index, origin)) dependence.shape = FractionShape::kOther;
        ApplyCall(expression, index, origin, dependence);
      }
      MergeDependences(dependences, operands);
    }
    return expressions_[expression] = dependences;
  }

  // Whether `call` combines its argument `index` with another one that depends on the origin `id`.
  bool IsReadByOtherOperand(const ExpressionPtr& call, size_t index, ColumnId id) {
    if (call->kind == ExpressionKind::kCase || IsCallOf(call, {kCoalesce})) return false;
    std::vector<ExpressionPtr> others = call->arguments;
    others.erase(others.begin() + static_cast<ptrdiff_t>(index));
    const Dependences dependences = TraceValues(others);
    return dependences.contains(id) && dependences.at(id).is_exact;
  }

  // Turns the exact `dependence` of the argument `index` on the origin `id` into that of `call`.
  void ApplyCall(const ExpressionPtr& call, size_t index, ColumnId id, Dependence& dependence) {
    Origin& origin = origins_.at(id);
    const bool is_comparison = IsComparison(call) || IsCallOf(call, {kIsDistinctFrom, kIsNotDistinctFrom});
    const ComparedOperand operand =
        is_comparison ? ClassifyOperand(call->arguments[1 - index], id) : ComparedOperand::kOther;
    const std::optional<double> residue_count = index == 0 ? CountResidues(call) : std::nullopt;
    if (residue_count && !ContainsEqual(origin.residues, call)) {
      origin.residues.push_back(call);
      origin.residue_count *= std::max(1.0, *residue_count);
    }
    origin.is_time_of_day_read |= origin.is_time &&
                                  call->arguments[index]->type.kind == TypeKind::kTimestamp &&
                                  dependence.selection.IsIdentity() && !IsDateOrConstantTest(call);
    // A bucket is a test if it is wide, and an exact value if it is narrow.
    if (IsCallOf(call, {kIntegerDivide, kRound, kTrunc, kFloor, kCeil, kEven}))
      origin.tests.Merge(dependence.selection.ApplyCall(call, index, operand, /*is_coarse=*/true));
    const bool is_coarse = call->type == kBooleanType ||
                           (residue_count && *residue_count <= kFewValuesBound) ||
                           IsCallOf(call, {kSign, kLength, kStrlen, kBitCount}) || IsCalendarPeriod(call);
    dependence.selection = dependence.selection.ApplyCall(call, index, operand, is_coarse);
    dependence.is_exact = !is_coarse;
    const FractionShape shape = DeriveFractionShape(call, index, dependence.shape);
    if (is_coarse && shape != FractionShape::kRoundRemainder)
      origin.fraction_tests.AddTest(call, index, dependence.shape);
    dependence.shape = shape;
    origin.tests.Merge(dependence.selection);
  }

  ComparedOperand ClassifyOperand(const ExpressionPtr& operand, ColumnId compared) {
    ComparedOperand kind = ComparedOperand::kOther;
    for (const auto& [id, dependence] : TraceValue(operand)) {
      const Origin& origin = origins_.at(id);
      if (origin.column.table.empty() || id == compared || !dependence.is_exact) continue;
      const bool is_identity = dependence.selection.IsIdentity();
      if (origin.scan_id == origins_.at(compared).scan_id &&
          !(is_identity && origin.has_many_values && IsIdentifierColumn(federation_, origin.column)))
        continue;
      if (is_identity)
        return dependence.is_aggregated ? ComparedOperand::kAggregatedColumn : ComparedOperand::kJoinedColumn;
      if (!dependence.is_aggregated) kind = ComparedOperand::kJoinedExpression;
    }
    return kind;
  }

  const Federation& federation_;
  const ColumnPredicate& has_many_values_;
  std::map<ColumnId, Origin> origins_;  // by the ID of the leaf's column
  std::map<ColumnId, Dependences> columns_;
  std::map<ExpressionPtr, Dependences> expressions_;          // expressions share their arguments
  std::set<std::pair<ColumnId, ColumnId>> compared_origins_;  // by an inequality
  ColumnSet matched_by_few_values_;
  ColumnSet compared_with_public_values_;  // by an inequality, or through a function
  ColumnSet selecting_scans_;              // public ones
};

}  // namespace

SelectedColumns ListSelectedColumns(const PlanPtr& plan, const Federation& federation,
                                    const ColumnPredicate& has_many_values) {
  ColumnId next_id = 0;
  const PlanPtr tree = CopyWithFreshIds(plan, next_id);
  SelectionTracer tracer(federation, has_many_values);
  for (const PlanPtr& node : ListNodes(tree)) tracer.TraceNode(node);
  for (const PlanColumn& column : tree->columns) tracer.TraceOutput(column);
  return tracer.ListColumns();
}

}  // namespace tercet
