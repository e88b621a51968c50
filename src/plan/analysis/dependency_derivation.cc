#include "plan/analysis/dependency_derivation.h"

#include <algorithm>
#include <functional>

#include "plan/analysis/magnitude_sum.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/signed_zero.h"

namespace tercet {
namespace {

using OwnerName = std::optional<std::string>;

// Larger bounds rarely help, and each one adds a variable to the graph.
constexpr uint64_t kMaxUnionGroupSize = 32;

uint64_t CountValues(const ValueBounds& bounds, const SqlType& type) {
  const uint64_t null_count = bounds.is_nullable ? 1 : 0;
  if (bounds.domain) return bounds.domain->size() + null_count;
  const BigInt size = bounds.range.maximum - bounds.range.minimum + 1 + null_count;
  return IsExactType(type) && GetBitLength(size) < 32 ? size.get_ui() : kUnbounded;
}

// The variables that determine `expression`. Equal values of its columns do not if it tells 0.0 from -0.0;
// the `rows` that supply those columns always do.
Variables ListDeterminants(const DependencyGraph& graph, const ExpressionPtr& expression,
                           const Variables& rows) {
  return ObservesSignOfZero(expression) ? rows : graph.GetVariables(GetColumns(expression));
}

// The variable of `expression`, added to `graph` unless the expression is a column.
Variable DefineVariable(DependencyGraph& graph, const ExpressionPtr& expression) {
  const ExpressionPtr operand = StripLosslessCasts(expression);
  if (IsColumn(operand)) return graph.columns.at(operand->column);
  const Variable variable = graph.AddVariable();
  graph.AddDependency(ListDeterminants(graph, expression, {graph.row}), {variable});
  return variable;
}

Variables DefineVariables(DependencyGraph& graph, const std::vector<ExpressionPtr>& expressions) {
  Variables variables;
  variables.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) variables.push_back(DefineVariable(graph, expression));
  return variables;
}

// The operand that the value of `expression` determines. DuckDB compares a DATE with `date - INTERVAL ...` as
// a TIMESTAMP.
ExpressionPtr StripInjectiveCasts(const ExpressionPtr& expression) {
  const bool widens_date = expression->kind == ExpressionKind::kCast &&
                           expression->function != Function::kTry &&
                           expression->type.kind == TypeKind::kTimestamp &&
                           expression->arguments.front()->type.kind == TypeKind::kDate;
  return widens_date ? expression->arguments.front() : StripLosslessCasts(expression);
}

// For each equality in `predicate` between a column of `targets` and an expression: the expression's
// determinants, with `guard`, determine the column. `input_rows` has the columns of each row variable.
void AddEqualities(DependencyGraph& graph, const ExpressionPtr& predicate, const ColumnSet& targets,
                   const Variables& guard, const std::map<Variable, ColumnSet>& input_rows) {
  for (const ExpressionPtr& conjunct : SplitConjunction(predicate)) {
    if (!IsCallOf(conjunct, {Function::kEqual, Function::kIsNotDistinctFrom})) continue;
    for (const size_t side : {0, 1}) {
      const ExpressionPtr operand = StripInjectiveCasts(conjunct->arguments[side]);
      if (!IsColumn(operand) || !targets.contains(operand->column)) continue;
      const ExpressionPtr& value = conjunct->arguments[1 - side];
      Variables rows;
      for (const auto& [row, columns] : input_rows) {
        if (Intersects(GetColumns(value), columns)) rows.push_back(row);
      }
      Variables determinants = ListDeterminants(graph, value, rows);
      determinants.insert(determinants.end(), guard.begin(), guard.end());
      graph.AddDependency(std::move(determinants), {graph.columns.at(operand->column)});
    }
  }
}

// Adds the variables of `source` to `target`, and renumbers the row and the owner of `source` accordingly.
void AppendGraph(DependencyGraph& target, DependencyGraph& source) {
  const size_t offset = target.counts.size();
  const auto shift = [&](Variables variables) {
    for (Variable& variable : variables) variable += offset;
    return variables;
  };
  std::ranges::move(source.counts, std::back_inserter(target.counts));
  for (const auto& [determinants, dependents] : source.dependencies)
    target.AddDependency(shift(determinants), shift(dependents));
  for (const auto& [column, variable] : source.columns) target.columns[column] = variable + offset;
  for (const Variables& key : source.declared_keys) target.declared_keys.push_back(shift(key));
  source.row += offset;
  source.owner += offset;
}

// Admits rows in which every variable is NULL. Returns the variable that tells those rows from the others.
Variable AddNullPadding(DependencyGraph& graph, const BoundsByColumn& bounds) {
  for (ValueCount& count : graph.counts) {
    count.total = AddBounds(count.total, 1);
    for (auto& [owner, bound] : count.by_owner) bound = AddBounds(bound, 1);
  }
  const Variable is_padded = graph.AddVariable({2});
  for (auto& dependency : graph.dependencies) dependency.determinants.push_back(is_padded);
  graph.AddDependency({graph.row}, {is_padded});
  for (const auto& [column, variable] : graph.columns) {
    if (!bounds.at(column).is_nullable) graph.AddDependency({variable}, {is_padded});
  }
  return is_padded;
}

// An aggregate's group stands for one arbitrary row of its input, so the input's variables remain meaningful.
class DependencyDeriver {
 public:
  DependencyDeriver(const PlanPtr& plan, std::vector<DependencyGraph> inputs, PlanAnalyzer& analyzer)
      : plan_(plan),
        inputs_(std::move(inputs)),
        analyzer_(analyzer),
        placement_(analyzer.GetPlacement(plan)) {}

  DependencyGraph Derive() {
    std::visit([this](const auto& op) { Apply(op); }, plan_->op);
    const BoundsByColumn& bounds = analyzer_.GetColumnBounds(plan_);
    std::map<ColumnId, Variable> outputs;
    for (const PlanColumn& column : plan_->columns) {
      const Variable variable = outputs[column.id] = graph_.columns.at(column.id);
      const uint64_t value_count = CountValues(bounds.at(column.id), column.type);
      if (value_count >= graph_.counts[variable].total) continue;
      graph_.counts[variable].total = value_count;
      if (value_count <= 1) graph_.AddDependency({}, {variable});
    }
    graph_.columns = std::move(outputs);
    return std::move(graph_);
  }

 private:
  // Starts a graph of `variable_count` unrelated variables, numbered from 0, which the row determines.
  void StartGraph(size_t variable_count, ValueCount row_count) {
    Variables variables;
    while (variables.size() < variable_count) variables.push_back(graph_.AddVariable());
    graph_.owner = graph_.AddVariable({placement_.placement == Placement::kSecret
                                           ? kUnbounded
                                           : std::max<size_t>(placement_.owners.size(), 1)});
    variables.push_back(graph_.owner);
    graph_.row = graph_.AddVariable(std::move(row_count));
    graph_.AddDependency({graph_.row}, std::move(variables));
  }

  void StartGraphOfOutputs(ValueCount row_count) {
    StartGraph(plan_->columns.size(), std::move(row_count));
    for (size_t index = 0; index < plan_->columns.size(); ++index)
      graph_.columns[plan_->columns[index].id] = index;
    LinkOwnerColumns();
  }

  void LinkOwnerColumns() {
    for (const auto& [column, values] : placement_.owner_columns) {
      graph_.AddDependency({graph_.columns.at(column)}, {graph_.owner});
      graph_.AddDependency({graph_.owner}, {graph_.columns.at(column)});
    }
  }

  // Adds the outputs from `first_column` on, which the row determines.
  void AddComputedColumns(size_t first_column) {
    Variables variables;
    for (size_t index = first_column; index < plan_->columns.size(); ++index) {
      variables.push_back(graph_.columns[plan_->columns[index].id] = graph_.AddVariable());
    }
    graph_.AddDependency({graph_.row}, std::move(variables));
  }

  void Apply(const Scan& scan) {
    const Catalog& catalog = analyzer_.GetCatalog();
    const TableDefinition& table = catalog.federation.tables.at(scan.table);
    const auto sum_manifests = [&](const std::function<uint64_t(const Manifest&)>& get_bound) {
      ValueCount count{0};
      for (const auto& [owner, manifest] : catalog.manifests.at(scan.table)) {
        count.total = AddBounds(count.total, count.by_owner[owner] = get_bound(manifest));
      }
      return count;
    };
    const auto with_owner = [&](const Variables& variables) {
      Variables result = {graph_.owner};
      std::ranges::copy(variables, std::back_inserter(result));
      return result;
    };
    StartGraph(table.columns.size(), table.is_public ? ValueCount{catalog.CountPublicRows(scan.table)}
                                                     : sum_manifests(&Manifest::row_bound));
    for (size_t index = 0; index < plan_->columns.size(); ++index)
      graph_.columns[plan_->columns[index].id] = scan.column_indexes[index];
    for (const Variables& key : table.unique_keys) graph_.AddDependency(with_owner(key), {graph_.row});
    if (table.is_public) return;
    if (table.owner_column) {
      graph_.AddDependency({table.owner_column->column}, {graph_.owner});
      graph_.AddDependency({graph_.owner}, {table.owner_column->column});
    }
    LinkOwnerColumns();
    graph_.declared_keys = table.keys;
    for (size_t key = 0; key < table.keys.size(); ++key) {
      graph_.AddComposite(with_owner(table.keys[key]),
                          sum_manifests([&](const Manifest& manifest) { return manifest.key_bounds[key]; }));
    }
    for (const size_t column : scan.column_indexes) {
      ValueCount count = sum_manifests([&](const Manifest& manifest) {
        return manifest.columns[column].has_few_values ? kFewValuesBound : manifest.row_bound;
      });
      if (count.total < graph_.counts[graph_.row].total)
        graph_.AddComposite(with_owner({column}), std::move(count));
    }
  }

  void Apply(const Values& values) { StartGraphOfOutputs({values.rows.size()}); }

  void Apply(const Filter& filter) {
    graph_ = std::move(inputs_.front());
    AddEqualities(graph_, filter.predicate, GetColumns(plan_), {}, {{graph_.row, GetColumns(plan_)}});
    if (placement_.placement != Placement::kSecret) return;
    if (const uint64_t row_count = CountRowsAboveMinimum(filter); row_count != kUnbounded)
      graph_.row = graph_.AddComposite({graph_.row}, {row_count});
  }

  // Markov's inequality: at most s / c rows reach c in a column whose magnitudes add up to s. For example,
  // HAVING COUNT(*) >= 3 leaves at most a third as many groups as there are rows.
  uint64_t CountRowsAboveMinimum(const Filter& filter) const {
    BigInt row_count = kUnbounded;
    for (const ColumnId id : GetColumns(filter.predicate)) {
      const PlanColumn& column = FindColumn(plan_, id);
      const ValueBounds& bounds = analyzer_.GetColumnBounds(plan_).at(id);
      if (column.type.kind != TypeKind::kInteger || bounds.is_nullable || bounds.range.minimum < 2) continue;
      const BigInt sum = ComputeMagnitudeSum(plan_->inputs.front(), MakeColumn(column), false, analyzer_);
      row_count = std::min<BigInt>(row_count, sum / bounds.range.minimum);
    }
    return std::max<uint64_t>(row_count.get_ui(), 1);
  }

  void Apply(const Project& project) {
    graph_ = std::move(inputs_.front());
    NameOutputs(DefineVariables(graph_, project.expressions));
    BoundCoalescedOutputs(project.expressions);
  }

  // A COALESCE of columns, such as the key of a full join, has only their values.
  void BoundCoalescedOutputs(const std::vector<ExpressionPtr>& expressions) {
    for (size_t index = 0; placement_.placement == Placement::kLocal && index < expressions.size(); ++index) {
      const std::vector<ExpressionPtr>& operands = expressions[index]->arguments;
      if (!IsCallOf(expressions[index], {Function::kCoalesce}) || !std::ranges::all_of(operands, IsColumn))
        continue;
      ValueCount count{0};
      for (const std::string& owner : placement_.owners) {
        uint64_t& bound = count.by_owner[owner];
        for (const ExpressionPtr& operand : operands)
          bound =
              AddBounds(bound, analyzer_.GetDistinctBound(plan_->inputs.front(), {operand->column}, owner));
        count.total = AddBounds(count.total, bound);
      }
      graph_.AddComposite({graph_.owner, graph_.columns.at(plan_->columns[index].id)}, std::move(count));
    }
  }

  void NameOutputs(const Variables& variables) {
    for (size_t index = 0; index < variables.size(); ++index)
      graph_.columns[plan_->columns[index].id] = variables[index];
  }

  // The rows of the left join that preserves one side, and those of the other side.
  uint64_t CountFullJoinRows(const Join& join) const {
    uint64_t count = kUnbounded;
    for (const size_t side : {0, 1}) {
      const PlanPtr& preserved = plan_->inputs[side];
      const PlanPtr& other = plan_->inputs[1 - side];
      const ColumnSet keys = GetPlainColumns(GetEquiJoinKeys(join.condition, preserved, other).right);
      const uint64_t match_count = std::max<uint64_t>(analyzer_.GetGroupSizeBound(other, keys), 1);
      count = std::min(count, AddBounds(MultiplyBounds(analyzer_.GetRowBound(preserved), match_count),
                                        analyzer_.GetRowBound(other)));
    }
    return count;
  }

  void Apply(const Join& join) {
    graph_ = std::move(inputs_[0]);
    if (join.type > JoinType::kFull) return AddComputedColumns(plan_->inputs[0]->columns.size());
    DependencyGraph& right = inputs_[1];
    if (join.type == JoinType::kFull) AddNullPadding(graph_, analyzer_.GetColumnBounds(plan_->inputs[0]));
    Variables guard;
    if (join.type != JoinType::kInner) {
      guard.push_back(AddNullPadding(right, analyzer_.GetColumnBounds(plan_->inputs[1])) +
                      graph_.counts.size());
    }
    AppendGraph(graph_, right);
    if (join.type == JoinType::kLeft) {
      ColumnSet left_columns = GetColumns(join.condition);
      for (const PlanColumn& column : plan_->inputs[1]->columns) left_columns.erase(column.id);
      graph_.AddDependency(
          ObservesSignOfZero(join.condition) ? Variables{graph_.row} : graph_.GetVariables(left_columns),
          {guard.front()});
    }
    if (join.type != JoinType::kFull) {
      AddEqualities(graph_, join.condition,
                    GetColumns(join.type == JoinType::kInner ? plan_ : plan_->inputs[1]), guard,
                    {{graph_.row, GetColumns(plan_->inputs[0])}, {right.row, GetColumns(plan_->inputs[1])}});
    }
    graph_.row = graph_.AddComposite({graph_.row, right.row},
                                     {join.type == JoinType::kFull ? CountFullJoinRows(join) : kUnbounded});
    if (placement_.placement != Placement::kLocal) return;
    if (join.type == JoinType::kFull || placement_.owners.size() == 1) {
      graph_.owner = graph_.AddVariable({placement_.owners.size()});
      graph_.AddDependency({graph_.row}, {graph_.owner});
    } else if (analyzer_.GetPlacement(plan_->inputs[0]).placement == Placement::kPublic) {
      graph_.owner = right.owner;
    }
  }

  void Apply(const Aggregate& aggregate) {
    if (aggregate.groups.empty()) {
      StartGraphOfOutputs({aggregate.is_per_owner ? kUnbounded : 1});
      return graph_.AddDependency({graph_.owner}, {graph_.row});
    }
    graph_ = std::move(inputs_.front());
    Variables groups = DefineVariables(graph_, aggregate.groups);
    NameOutputs(groups);
    BoundCoalescedOutputs(aggregate.groups);
    if (aggregate.is_per_owner) groups.push_back(graph_.owner);
    graph_.row = graph_.AddComposite(groups);
    AddComputedColumns(aggregate.groups.size());
  }

  void Apply(const Window& window) {
    graph_ = std::move(inputs_.front());
    size_t index = plan_->inputs.front()->columns.size();
    AddComputedColumns(index);
    Variables partitions = DefineVariables(graph_, window.partitions);
    if (window.is_per_owner) partitions.push_back(graph_.owner);
    Variables order;
    for (const SortKey& key : window.order) order.push_back(DefineVariable(graph_, key.expression));
    for (const WindowCall& call : window.calls) {
      Variables position = partitions;
      position.push_back(graph_.columns.at(plan_->columns[index++].id));
      const Function function = call.call.function;
      if (function == Function::kRowNumber) graph_.AddDependency(position, {graph_.row});
      if (function == Function::kRank || function == Function::kDenseRank)
        graph_.AddDependency(position, order);
      const WindowFrame& frame = call.frame;
      const bool covers_partition =
          !frame.excludes_current_row && !frame.start && (!frame.end || (frame.is_range && order.empty()));
      if (covers_partition &&
          HasProperty(function, FunctionProperty::kCountsRows | FunctionProperty::kSelfCombining))
        graph_.AddDependency(partitions, {position.back()});
    }
  }

  // The sum over the inputs of the combinations of the outputs `indexes`, or of the rows if there are none.
  ValueCount SumInputCounts(const Variables& indexes) const {
    const auto sum = [&](const OwnerName& owner) {
      uint64_t total = 0;
      for (const PlanPtr& input : plan_->inputs) {
        const ColumnSet columns = SelectOutputs(input, indexes);
        total = AddBounds(total, indexes.empty() ? analyzer_.GetRowBound(input, owner)
                                                 : analyzer_.GetDistinctBound(input, columns, owner));
      }
      return total;
    };
    if (placement_.placement != Placement::kLocal) return {sum(std::nullopt)};
    ValueCount count{0};
    for (const std::string& owner : placement_.owners)
      count.total = AddBounds(count.total, count.by_owner[owner] = sum(owner));
    return count;
  }

  // A bound on the rows of a union that agree on the outputs `indexes`, unless it is above
  // kMaxUnionGroupSize.
  uint64_t SumInputGroupSizes(const Variables& indexes) const {
    uint64_t total = 0;
    for (const PlanPtr& input : plan_->inputs) {
      if (total > kMaxUnionGroupSize) break;
      total = AddBounds(total, analyzer_.GetGroupSizeBound(input, SelectOutputs(input, indexes)));
    }
    return total;
  }

  static ColumnSet SelectOutputs(const PlanPtr& plan, const Variables& indexes) {
    ColumnSet columns;
    for (const size_t index : indexes) columns.insert(plan->columns[index].id);
    return columns;
  }

  void Apply(const Union& /*union_all*/) {
    StartGraphOfOutputs(SumInputCounts({}));
    std::set<Variables> keys;
    for (size_t index = 0; index < plan_->columns.size(); ++index) keys.insert({index});
    const Variables first_outputs = ListOutputVariables(inputs_.front(), plan_->inputs.front());
    for (const Variables& declared_key : inputs_.front().declared_keys) {
      Variables key;
      for (const Variable member : declared_key)
        key.push_back(std::ranges::find(first_outputs, member) - first_outputs.begin());
      if (std::ranges::count(key, first_outputs.size()) == 0)
        keys.insert(graph_.declared_keys.emplace_back(key));
    }
    for (Variables key : keys) {
      if (const uint64_t group_size = SumInputGroupSizes(key); group_size <= kMaxUnionGroupSize)
        graph_.BoundGroupSize(key, {group_size});
      ValueCount count = SumInputCounts(key);
      if (count.total >= graph_.counts[graph_.row].total) continue;
      if (placement_.placement == Placement::kLocal) key.push_back(graph_.owner);
      graph_.AddComposite(key, std::move(count));
    }
  }

  static Variables ListOutputVariables(const DependencyGraph& graph, const PlanPtr& plan) {
    Variables variables;
    variables.reserve(plan->columns.size());
    for (const PlanColumn& column : plan->columns) variables.push_back(graph.columns.at(column.id));
    return variables;
  }

  void Apply(const Sort& sort) {
    graph_ = std::move(inputs_.front());
    if (sort.limit) graph_.row = graph_.AddComposite({graph_.row}, {*sort.limit});
  }

  const PlanPtr& plan_;
  std::vector<DependencyGraph> inputs_;
  PlanAnalyzer& analyzer_;
  const NodePlacement& placement_;
  DependencyGraph graph_;
};

}  // namespace

DependencyGraph DeriveDependencies(const PlanPtr& plan, std::vector<DependencyGraph> inputs,
                                   PlanAnalyzer& analyzer) {
  return DependencyDeriver(plan, std::move(inputs), analyzer).Derive();
}

}  // namespace tercet
