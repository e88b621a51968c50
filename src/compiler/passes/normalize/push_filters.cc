#include "compiler/passes/normalize/push_filters.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "compiler/passes/joins/join_graph.h"
#include "plan/analysis/overflow.h"
#include "plan/analysis/representation_sensitivity.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"

namespace tercet {
namespace {

using Conjuncts = std::vector<ExpressionPtr>;

// Removes the conjuncts that satisfy `predicate` from `conjuncts`, and returns them.
template <typename Predicate>
Conjuncts ExtractIf(Conjuncts& conjuncts, const Predicate& predicate) {
  const auto rest = std::ranges::stable_partition(conjuncts, predicate);
  Conjuncts extracted(conjuncts.begin(), rest.begin());
  conjuncts.erase(conjuncts.begin(), rest.begin());
  return extracted;
}

Conjuncts ExtractReadingOnly(Conjuncts& conjuncts, const PlanPtr& input) {
  const ColumnSet columns = GetColumns(input);
  return ExtractIf(conjuncts, [&](const ExpressionPtr& conjunct) { return ReadsOnly(conjunct, columns); });
}

void AppendConjuncts(Conjuncts& conjuncts, const Conjuncts& more) {
  for (const ExpressionPtr& conjunct : more) FindOrAppend(conjuncts, conjunct);
}

Conjuncts SubstituteConjuncts(const Conjuncts& conjuncts, const Substitution& substitution) {
  return SplitConjunction(SimplifyExpression(Substitute(MakeConjunction(conjuncts), substitution)));
}

// Replaces each of `source_keys` that is a column by the one of `target_keys` that equals it.
Substitution MapEqualKeys(const Conjuncts& source_keys, const Conjuncts& target_keys) {
  Substitution substitution;
  for (size_t index = 0; index < source_keys.size(); ++index) {
    const ExpressionPtr& key = source_keys[index];
    if (IsColumn(key) && key->type == target_keys[index]->type && AreEqualValuesIdentical(key->type))
      substitution[key->column] = target_keys[index];
  }
  return substitution;
}

// The conjuncts of `sources` that read only `source_keys`, restated on the `target_keys` that equal them.
Conjuncts TransferConjuncts(const Conjuncts& sources, const Conjuncts& source_keys,
                            const Conjuncts& target_keys) {
  const Substitution substitution = MapEqualKeys(source_keys, target_keys);
  ColumnSet columns;
  for (const auto& [column, target] : substitution) columns.insert(column);
  Conjuncts transferred;
  for (const ExpressionPtr& source : sources) {
    if (!ReadsOnly(source, columns)) continue;
    const ExpressionPtr target = Substitute(source, substitution);
    if (CanRelocate(target)) transferred.push_back(target);
  }
  return transferred;
}

// Removes the implied conjuncts that can overflow on `input`: the query does not evaluate them on all of its
// rows (I9).
Conjuncts RemoveOverflowing(Conjuncts implied, const PlanPtr& input, PassContext& context) {
  std::erase_if(implied,
                [&](const auto& conjunct) { return CanRaiseError(conjunct, input, context.analyzer); });
  return implied;
}

// Removes from a join's `condition` the conjuncts that read only keys of `other_input`, and returns them
// restated on `input`: a.x = b.y AND a.z < b.y implies a.z < a.x.
Conjuncts ExtractByEqualKeys(Conjuncts& condition, const PlanPtr& input, const PlanPtr& other_input,
                             PassContext& context) {
  const EquiJoinKeys keys = GetEquiJoinKeys(MakeConjunction(condition), other_input, input);
  const Substitution substitution = MapEqualKeys(keys.left, keys.right);
  const auto can_restate = [&](const ExpressionPtr& conjunct) {
    if (ContainsEqual(keys.conjuncts, conjunct) || ReadsOnly(conjunct, GetColumns(other_input))) return false;
    const ExpressionPtr restated = Substitute(conjunct, substitution);
    return ReadsOnly(restated, GetColumns(input)) && CanRelocate(restated) &&
           !CanRaiseError(restated, input, context.analyzer);
  };
  return SubstituteConjuncts(ExtractIf(condition, can_restate), substitution);
}

// The filters on `input` that the disjunctions in `conjuncts` imply: (a1 AND b1) OR (a2 AND b2) implies a1 OR
// a2.
Conjuncts WeakenDisjunctions(const Conjuncts& conjuncts, const PlanPtr& input, PassContext& context) {
  Conjuncts implied;
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (!IsCallOf(conjunct, {Function::kOr}) || !CanRelocate(conjunct)) continue;
    const ExpressionPtr weakened = MapArguments(conjunct, [&](const ExpressionPtr& disjunct) {
      Conjuncts terms = SplitConjunction(disjunct);
      return MakeConjunction(RemoveOverflowing(ExtractReadingOnly(terms, input), input, context));
    });
    AppendConjuncts(implied, SplitConjunction(SimplifyOperation(weakened)));
  }
  return implied;
}

// Equal DOUBLE values may differ in the sign of zero.
bool IsEqualWithinPartitions(const ExpressionPtr& expression, const Window& window) {
  if (AreEqualValuesIdentical(expression->type) && ContainsEqual(window.partitions, expression)) return true;
  return !IsColumn(expression) &&
         std::ranges::all_of(expression->arguments, [&](const ExpressionPtr& argument) {
           return IsEqualWithinPartitions(argument, window);
         });
}

class FilterPusher {
 public:
  explicit FilterPusher(PassContext& context) : context_(context) {}

  // Returns the rows of `plan` that satisfy `conjuncts`.
  PlanPtr Push(const PlanPtr& plan, Conjuncts conjuncts) {
    const Conjuncts retained = ExtractIf(conjuncts, [&](const ExpressionPtr& conjunct) {
      return ShieldsConjunct(plan, conjunct) && CanRaiseError(conjunct, plan, context_.analyzer);
    });
    if (!retained.empty()) {
      PlanPtr rows = plan;
      for (const ExpressionPtr& conjunct : retained) rows = PrefilterAtOwners(rows, conjunct);
      return MakeFilter(Push(rows, std::move(conjuncts)), MakeConjunction(retained));
    }
    if (const auto* filter = plan->GetIf<Filter>()) {
      Conjuncts merged = SplitConjunction(filter->predicate);
      AppendConjuncts(merged, conjuncts);
      return Push(plan->inputs.front(), std::move(merged));
    }
    if (const auto* join = plan->GetIf<Join>()) return PushIntoJoin(plan, *join, std::move(conjuncts));
    std::vector<PlanPtr> inputs;
    Conjuncts remaining = conjuncts;
    for (const PlanPtr& input : plan->inputs) {
      const std::optional<Substitution> mapping = MapToInput(plan, input);
      remaining = conjuncts;  // The same conjuncts move into every input of a Union.
      const Conjuncts movable = ExtractIf(remaining, [&](const ExpressionPtr& conjunct) {
        if (const auto* window = plan->GetIf<Window>())
          return IsEqualWithinPartitions(conjunct, *window) && CanRelocate(conjunct);
        return mapping && !SplitsGroups(conjunct, plan) &&
               std::ranges::all_of(GetColumns(conjunct),
                                   [&](ColumnId column) { return mapping->contains(column); }) &&
               CanRelocate(Substitute(conjunct, *mapping));
      });
      inputs.push_back(Push(input, SubstituteConjuncts(movable, mapping.value_or(Substitution{}))));
    }
    return MakeFilter(ReplaceInputs(plan, std::move(inputs)), MakeConjunction(std::move(remaining)));
  }

 private:
  // True if `plan` is an Aggregate, and `conjunct` can hold for only some of the equal keys of a group.
  bool SplitsGroups(const ExpressionPtr& conjunct, const PlanPtr& plan) const {
    const auto* aggregate = plan->GetIf<Aggregate>();
    if (aggregate == nullptr || !ObservesSignOfZero(conjunct)) return false;
    const ColumnSet columns = GetColumns(conjunct);
    return std::ranges::any_of(std::views::iota(size_t{0}, aggregate->groups.size()), [&](size_t index) {
      return columns.contains(plan->columns[index].id) &&
             CanMergeRepresentations(context_.analyzer, plan, index);
    });
  }

  // Lets owners drop the rows that `conjunct` rejects without an error, which lowers their approved sizes.
  PlanPtr PrefilterAtOwners(const PlanPtr& plan, const ExpressionPtr& conjunct) const {
    const auto* join = plan->GetIf<Join>();
    if (context_.analyzer.GetCatalog().federation.size_disclosure != SizeDisclosure::kApprovedQueries ||
        join == nullptr || !context_.IsSecret(plan) || ContainsCallOf(conjunct, Function::kError))
      return plan;
    return MapInputs(plan, [&](const PlanPtr& input) {
      if (!ReadsOnly(conjunct, GetColumns(input)) ||
          IsNullSupplying(join->type, input == plan->inputs[0] ? 0 : 1))
        return input;
      return context_.IsLocal(input) ? MakeFilter(input, SelectFailingRows(conjunct))
                                     : PrefilterAtOwners(input, conjunct);
    });
  }

  // True if `plan` removes rows on which `conjunct` would be evaluated after moving into it.
  bool ShieldsConjunct(const PlanPtr& plan, const ExpressionPtr& conjunct) const {
    if (plan->GetIf<Filter>() != nullptr) return true;
    const auto* join = plan->GetIf<Join>();
    if (join == nullptr || join->type == JoinType::kFull || join->type == JoinType::kMark) return false;
    if (IsCrossProduct(plan)) {
      // An uncorrelated EXISTS is a cross product with one row or none.
      return std::ranges::any_of(plan->inputs, [&](PlanPtr input) {
        if (Intersects(GetColumns(conjunct), GetColumns(input))) return false;
        while (input->GetIf<Project>() != nullptr) input = PlanPtr(input->inputs.front());
        return input->GetIf<Filter>() != nullptr && context_.analyzer.GetRowBound(input) <= 1;
      });
    }
    return join->type != JoinType::kLeft || !ReadsOnly(conjunct, GetColumns(plan->inputs[0]));
  }

  // The outputs of `plan` on which a filter commutes with it, as expressions over `input`. std::nullopt if
  // not even a constant filter does.
  static std::optional<Substitution> MapToInput(const PlanPtr& plan, const PlanPtr& input) {
    if (const auto* aggregate = plan->GetIf<Aggregate>(); aggregate != nullptr && aggregate->groups.empty())
      return std::nullopt;
    if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr) return GetDefinitions(plan);
    if (const auto* sort = plan->GetIf<Sort>(); sort != nullptr && (sort->limit || sort->offset > 0))
      return std::nullopt;
    Substitution mapping;
    for (size_t index = 0; index < input->columns.size(); ++index)
      mapping[plan->columns[index].id] = MakeColumn(input->columns[index]);
    return mapping;
  }

  // Pushes `conjuncts` into `replacement`, which lacks the outputs of `plan` that `constants` defines.
  PlanPtr PushIntoReplacement(const PlanPtr& plan, const PlanPtr& replacement, const Substitution& constants,
                              const Conjuncts& conjuncts) {
    return MakeProjection(Push(replacement, SubstituteConjuncts(conjuncts, constants)), plan->columns,
                          constants);
  }

  bool SelectsUnmatchedRows(const ExpressionPtr& conjunct, const Join& join, const PlanPtr& right) const {
    if (!IsCallOf(conjunct, {Function::kIsNull}) || !IsColumn(conjunct->arguments.front())) return false;
    const ColumnId column = conjunct->arguments.front()->column;
    return GetColumns(right).contains(column) &&
           (RejectsNulls(join.condition, {column}) ||
            !context_.analyzer.GetColumnBounds(right).at(column).is_nullable);
  }

  // Returns the filtered result if `conjuncts` allow a simpler type of join, and null otherwise.
  PlanPtr SimplifyJoinType(const PlanPtr& plan, const Join& join, const Conjuncts& conjuncts) {
    const PlanPtr& left = plan->inputs[0];
    const PlanPtr& right = plan->inputs[1];
    for (const ExpressionPtr& conjunct : conjuncts) {
      const ExpressionPtr& operand =
          IsCallOf(conjunct, {Function::kNot}) ? conjunct->arguments.front() : conjunct;
      if (join.type == JoinType::kMark && IsColumn(operand) && operand->column == plan->columns.back().id) {
        const bool is_semi = operand == conjunct;
        return PushIntoReplacement(
            plan, MakeJoin(is_semi ? JoinType::kSemi : JoinType::kAnti, left, right, join.condition),
            {{operand->column, MakeBoolean(is_semi)}}, conjuncts);
      }
      if (join.type == JoinType::kFull && RejectsNulls(conjunct, GetColumns(left))) {
        return Push(MakeJoin(JoinType::kLeft, left, right, join.condition), conjuncts);
      }
      if (IsNullSupplying(join.type, 1) && RejectsNulls(conjunct, GetColumns(right))) {
        return Push(join.type == JoinType::kFull ? MakeJoin(JoinType::kLeft, right, left, join.condition)
                                                 : MakeJoin(JoinType::kInner, left, right, join.condition),
                    conjuncts);
      }
      if (join.type == JoinType::kLeft && SelectsUnmatchedRows(conjunct, join, right)) {
        Substitution nulls;
        for (const PlanColumn& column : right->columns) nulls[column.id] = MakeConstant({}, column.type);
        return PushIntoReplacement(plan, MakeJoin(JoinType::kAnti, left, right, join.condition), nulls,
                                   conjuncts);
      }
    }
    return nullptr;
  }

  PlanPtr PushIntoJoin(const PlanPtr& plan, const Join& join, Conjuncts above) {
    if (PlanPtr simplified = SimplifyJoinType(plan, join, above)) return simplified;
    const PlanPtr& left = plan->inputs[0];
    const PlanPtr& right = plan->inputs[1];
    Conjuncts condition = SplitConjunction(join.condition);
    Conjuncts to_left;
    Conjuncts to_right;
    if (join.type == JoinType::kInner) AppendConjuncts(condition, std::exchange(above, {}));
    const bool drops_unmatched_left = join.type == JoinType::kInner || join.type == JoinType::kSemi;
    if (drops_unmatched_left) {
      to_left = ExtractReadingOnly(condition, left);
      AppendConjuncts(to_left, ExtractByEqualKeys(condition, left, right, context_));
      AppendConjuncts(to_left, WeakenDisjunctions(condition, left, context_));
    }
    if (join.type != JoinType::kFull) {
      AppendConjuncts(to_left, ExtractReadingOnly(above, left));
      to_right = ExtractReadingOnly(condition, right);
      AppendConjuncts(to_right, ExtractByEqualKeys(condition, right, left, context_));
      AppendConjuncts(to_right, WeakenDisjunctions(condition, right, context_));
      // A copied filter saves nothing on a public input, and would keep queries from sharing its scan.
      const EquiJoinKeys keys = GetEquiJoinKeys(MakeConjunction(condition), left, right);
      if (!context_.IsPublic(right))
        AppendConjuncts(
            to_right, RemoveOverflowing(TransferConjuncts(to_left, keys.left, keys.right), right, context_));
      if (drops_unmatched_left && !context_.IsPublic(left))
        AppendConjuncts(
            to_left, RemoveOverflowing(TransferConjuncts(to_right, keys.right, keys.left), left, context_));
    }
    std::vector<PlanPtr> inputs = {Push(left, std::move(to_left)), Push(right, std::move(to_right))};
    return MakeFilter(
        RebuildNode(plan, Join{join.type, MakeConjunction(std::move(condition))}, std::move(inputs)),
        MakeConjunction(std::move(above)));
  }

  PassContext& context_;
};

}  // namespace

PlanPtr PushFilters(const PlanPtr& plan, PassContext& context) {
  return FilterPusher(context).Push(plan, {});
}

}  // namespace tercet
