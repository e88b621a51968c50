#include "local/query/constant_keys.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

PlanPtr RemoveConstantGroups(const PlanPtr& node, const Substitution& constants) {
  Aggregate aggregate = std::get<Aggregate>(node->op);
  std::vector<PlanColumn> columns = node->columns;
  Substitution definitions;
  for (size_t index = aggregate.groups.size(); index-- > 0;) {
    const ExpressionPtr group = aggregate.groups[index] = Substitute(aggregate.groups[index], constants);
    // Without a group, an aggregation of no rows would give one row.
    if (!IsConstant(group) || aggregate.groups.size() == 1) continue;
    definitions[columns[index].id] = group;
    aggregate.groups.erase(aggregate.groups.begin() + static_cast<ptrdiff_t>(index));
    columns.erase(columns.begin() + static_cast<ptrdiff_t>(index));
  }
  return MakeProjection(MakeNode(std::move(aggregate), node->inputs, std::move(columns)), node->columns,
                        definitions);
}

PlanPtr RemoveConstantEqualities(const PlanPtr& node, const Substitution& constants) {
  Join join = std::get<Join>(node->op);
  const EquiJoinKeys keys = GetEquiJoinKeys(join.condition, node->inputs[0], node->inputs[1]);
  std::vector<ExpressionPtr> conjuncts = SplitConjunction(join.condition);
  // Without a key, a semi join would become a nested loop.
  for (size_t index = 0, key_count = keys.left.size(); index < keys.left.size() && key_count > 1; ++index) {
    const ExpressionPtr left = Substitute(keys.left[index], constants);
    if (IsConstant(left) && !IsNullConstant(left) && AreEqual(left, Substitute(keys.right[index], constants)))
      key_count -= std::erase(conjuncts, keys.conjuncts[index]);
  }
  join.condition = MakeConjunction(std::move(conjuncts));
  return MakeNode(std::move(join), node->inputs, node->columns);
}

class ConstantKeyRemover {
 public:
  explicit ConstantKeyRemover(const OwnerData& data) : data_(data) {}

  // The inputs of `node` are earlier results.
  PlanPtr RewriteNode(const PlanPtr& node) {
    const Substitution constants = FindInputConstants(node);
    PlanPtr result = node;
    if (node->GetIf<Aggregate>()) {
      result = RemoveConstantGroups(node, constants);
    } else if (node->GetIf<Join>()) {
      result = RemoveConstantEqualities(node, constants);
    } else if (node->GetIf<Window>()) {
      Window window = std::get<Window>(node->op);
      std::erase_if(window.partitions,
                    [&](const ExpressionPtr& key) { return IsConstant(Substitute(key, constants)); });
      result = MakeNode(std::move(window), node->inputs, node->columns);
    }
    constants_[result] = FindOutputConstants(node, constants);
    return result;
  }

 private:
  Substitution FindInputConstants(const PlanPtr& node) const {
    Substitution constants;
    const auto* join = node->GetIf<Join>();
    for (size_t side = 0; side < node->inputs.size() && !node->GetIf<Union>(); ++side) {
      if (join == nullptr || !IsNullSupplying(join->type, side))
        constants.merge(Substitution(constants_.at(node->inputs[side])));
    }
    return constants;
  }

  Substitution FindOutputConstants(const PlanPtr& node, const Substitution& input_constants) const {
    Substitution outputs;
    if (const auto* scan = node->GetIf<Scan>(); scan && data_.snapshots.contains(scan->table)) {
      const auto& owner_column = data_.catalog.federation.tables.at(scan->table).owner_column;
      for (size_t index = 0; owner_column && index < node->columns.size(); ++index) {
        if (scan->column_indexes[index] == owner_column->column)
          outputs[node->columns[index].id] =
              MakeConstant(owner_column->values.at(data_.owner), node->columns[index].type);
      }
    } else if (node->GetIf<Project>() || node->GetIf<Aggregate>()) {
      for (const auto& [column, definition] : GetDefinitions(node))
        outputs[column] = Substitute(definition, input_constants);
    } else {
      for (const PlanColumn& column : node->columns)
        outputs[column.id] = Substitute(MakeColumn(column), input_constants);
    }
    std::erase_if(outputs, [](const auto& entry) { return !IsConstant(entry.second); });
    return outputs;
  }

  const OwnerData& data_;
  std::map<PlanPtr, Substitution> constants_;  // by rewritten node: the values of its constant outputs
};

}  // namespace

PlanPtr RemoveConstantKeys(const PlanPtr& plan, const OwnerData& data) {
  ConstantKeyRemover remover(data);
  return TransformBottomUp(plan, [&](const PlanPtr& node) { return remover.RewriteNode(node); });
}

}  // namespace tercet
