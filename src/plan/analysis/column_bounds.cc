#include "plan/analysis/column_bounds.h"

#include <algorithm>
#include <cmath>

#include "catalog/publisher_copy.h"
#include "plan/analysis/expression_bounds.h"
#include "plan/analysis/magnitude_sum.h"
#include "plan/analysis/public_row_bounds.h"
#include "plan/analysis/real_bounds.h"
#include "plan/analysis/string_lengths.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

ValueBounds GetBoundsOfRows(const std::vector<SqlRow>& rows, size_t column_index, const SqlType& type) {
  std::vector<SqlValue> values;
  values.reserve(rows.size());
  for (const SqlRow& row : rows) values.push_back(row[column_index]);
  ValueBounds bounds = GetBoundsOfValues(values, type);
  if (type == kDoubleType) bounds.real = GetRealBoundsOfValues(values);
  return bounds;
}

ValueBounds GetBoundsOfStatistics(const PublicColumnStatistics& statistics, const SqlType& type) {
  ValueBounds bounds =
      GetBoundsOfValues(statistics.values.value_or(SqlRow{statistics.minimum, statistics.maximum}), type);
  if (!statistics.values) bounds.domain = nullptr;
  bounds.is_nullable = statistics.has_nulls;
  if (type == kVarcharType) bounds.max_length = statistics.max_length;
  return bounds;
}

ValueBounds GetTableColumnBounds(const TableDefinition& table, size_t column_index, const Catalog& catalog) {
  const ColumnDefinition& column = table.columns[column_index];
  if (const auto statistics = catalog.public_statistics.find(GetSchemaTableName(table.name));
      statistics != catalog.public_statistics.end()) {
    return GetBoundsOfStatistics(statistics->second.columns.at(column_index), column.type);
  }
  if (table.is_public) return GetBoundsOfRows(catalog.public_rows.at(table.name), column_index, column.type);
  if (table.owner_column && table.owner_column->column == column_index) {
    std::vector<SqlValue> values;
    for (const auto& [owner, value] : table.owner_column->values) values.push_back(value);
    return GetBoundsOfValues(std::move(values), column.type);
  }
  ValueBounds bounds = GetTypeBounds(column.type);
  if (auto domain = catalog.GetDomain({table.name, column_index})) {
    bounds = GetBoundsOfValues(std::move(*domain), column.type);
  } else if (column.type == kVarcharType) {
    bounds = {};
    for (const auto& [owner, manifest] : catalog.manifests.at(table.name)) {
      bounds.max_length = std::max<size_t>(bounds.max_length, manifest.columns[column_index].max_length);
    }
  }
  if (column.range) bounds.range = ClampRange(bounds.range, *column.range);
  if (column.magnitudes) {
    const auto [minimum, maximum] = *column.magnitudes;
    // One of two neighbors has the lowest bit that any value can have.
    bounds.real = GetRealBoundsOfValues({-0.0, minimum, std::nextafter(minimum, maximum), maximum});
  }
  bounds.is_nullable = column.is_nullable;
  return TightenBounds(std::move(bounds), column.type, /*is_cleartext=*/true);
}

// Narrows two columns that a join equates to their common values.
void IntersectBounds(ValueBounds& left, ValueBounds& right, const SqlType& type) {
  ValueBounds common = left.domain ? left : right;
  if (left.domain && right.domain) {
    std::vector<SqlValue> values;
    std::ranges::set_intersection(*left.domain, *right.domain, std::back_inserter(values));
    common = GetBoundsOfValues(std::move(values), type);
  }
  common.range = ClampRange(left.range, right.range);
  common.real = UniteDoubleBounds(left.real, right.real);  // -0 equals 0
  common.is_nullable = left.is_nullable && right.is_nullable;
  // Equal strings keep their own lengths, which determine their encoding.
  if (type == kVarcharType && !common.domain) return;
  left = right = TightenBounds(std::move(common), type, /*is_cleartext=*/false);
}

// Derives the bounds of one node from those of its inputs.
class BoundsDeriver {
 public:
  BoundsDeriver(const PlanPtr& plan, PlanAnalyzer& analyzer)
      : plan_(plan),
        analyzer_(analyzer),
        is_cleartext_(analyzer.GetPlacement(plan).placement != Placement::kSecret) {}

  BoundsByColumn operator()(const Scan& scan) const {
    const Catalog& catalog = analyzer_.GetCatalog();
    return DefineColumns([&](size_t index) {
      return GetTableColumnBounds(catalog.federation.tables.at(scan.table), scan.column_indexes[index],
                                  catalog);
    });
  }

  BoundsByColumn operator()(const Values& values) const {
    return DefineColumns(
        [&](size_t index) { return GetBoundsOfRows(values.rows, index, plan_->columns[index].type); });
  }

  BoundsByColumn operator()(const Filter& filter) const {
    BoundsByColumn columns = GetInputBounds(0);
    NarrowBounds(filter.predicate, columns, analyzer_.GetDatabase());
    NarrowToPublicRows(plan_, columns, analyzer_);
    return columns;
  }

  BoundsByColumn operator()(const Project& project) const {
    return DefineColumns([&](size_t index) { return GetBounds(project.expressions[index]); });
  }

  BoundsByColumn operator()(const Join& join) const {
    BoundsByColumn columns;
    for (const size_t side : {0, 1}) {
      for (const auto& [column, bounds] : GetInputBounds(side)) {
        columns.emplace(column, bounds).first->second.is_nullable |= IsNullSupplying(join.type, side);
      }
    }
    if (join.type == JoinType::kInner || join.type == JoinType::kSemi)
      NarrowToMatches(join.condition, columns);
    if (join.type == JoinType::kMark)
      columns[plan_->columns.back().id] = GetBoundsOfValues({BigInt(0), BigInt(1)}, kBooleanType);
    const ColumnSet outputs = GetColumns(plan_);
    std::erase_if(columns, [&](const auto& column) { return !outputs.contains(column.first); });
    if (!IsConstant(join.condition)) NarrowToPublicRows(plan_, columns, analyzer_);
    return columns;
  }

  BoundsByColumn operator()(const Aggregate& aggregate) const {
    const size_t group_count = aggregate.groups.size();
    const BigInt group_size =
        aggregate.calls.empty() ? 1 : GetGroupSize(aggregate.groups, aggregate.is_per_owner);
    return DefineColumns([&](size_t index) {
      if (index < group_count) return GetBounds(aggregate.groups[index]);
      return GetCallBounds(aggregate.calls[index - group_count], plan_->columns[index].type,
                           {group_count > 0 ? 1 : 0, group_size});
    });
  }

  BoundsByColumn operator()(const Window& window) const {
    BoundsByColumn columns = GetInputBounds(0);
    const BigInt partition_size = GetGroupSize(window.partitions, window.is_per_owner);
    size_t index = plan_->inputs.front()->columns.size();
    for (const auto& [call, frame] : window.calls) {
      const PlanColumn& column = plan_->columns[index++];
      columns[column.id] =
          GetCallBounds(call, column.type, {frame.ContainsCurrentRow() ? 1 : 0, partition_size});
    }
    return columns;
  }

  BoundsByColumn operator()(const Union& /*union_all*/) const {
    return DefineColumns([&](size_t index) {
      ValueBounds bounds = GetBoundsOfValues({}, plan_->columns[index].type);
      for (const PlanPtr& input : plan_->inputs) {
        bounds = UniteBounds(bounds, analyzer_.GetColumnBounds(input).at(input->columns[index].id));
      }
      return bounds;
    });
  }

  BoundsByColumn operator()(const Sort& /*sort*/) const { return GetInputBounds(0); }

 private:
  template <typename GetOutputBounds>
  BoundsByColumn DefineColumns(const GetOutputBounds& get_bounds) const {
    BoundsByColumn columns;
    for (size_t index = 0; index < plan_->columns.size(); ++index)
      columns[plan_->columns[index].id] = get_bounds(index);
    return columns;
  }

  const BoundsByColumn& GetInputBounds(size_t index) const {
    return analyzer_.GetColumnBounds(plan_->inputs[index]);
  }

  ValueBounds GetBounds(const ExpressionPtr& expression) const {
    return ComputeExpressionBounds(expression, GetInputBounds(0), is_cleartext_, analyzer_.GetDatabase());
  }

  void NarrowToMatches(const ExpressionPtr& condition, BoundsByColumn& columns) const {
    NarrowBounds(condition, columns, analyzer_.GetDatabase());
    const auto [left, right, equalities] = GetEquiJoinKeys(condition, plan_->inputs[0], plan_->inputs[1]);
    for (size_t index = 0; index < left.size(); ++index) {
      if (!IsColumn(left[index]) || !IsColumn(right[index]) || left[index]->type != right[index]->type)
        continue;
      IntersectBounds(columns.at(left[index]->column), columns.at(right[index]->column), left[index]->type);
    }
  }

  uint64_t GetGroupSize(const std::vector<ExpressionPtr>& groups, bool is_per_owner) const {
    const PlanPtr& input = plan_->inputs.front();
    const ColumnSet columns = GetPlainColumns(groups);
    if (is_per_owner && analyzer_.IsUniquePerOwner(input, columns)) return 1;
    return std::max<uint64_t>(analyzer_.GetGroupSizeBound(input, columns), 1);
  }

  Range GetSumRange(const ExpressionPtr& argument, const Range& range, const BigInt& row_count) const {
    const BigInt total = ComputeGroupMagnitudeSum(plan_, argument, analyzer_);
    return ClampRange(range * Range{1, row_count}, {-total, total});
  }

  // `row_count` bounds the number of rows in a group or frame.
  ValueBounds GetCallBounds(const AggregateCall& call, const SqlType& type, const Range& row_count) const {
    const Function function = call.function;
    const ValueBounds argument =
        call.arguments.empty() ? ValueBounds{.is_nullable = false} : GetBounds(call.arguments.front());
    const bool can_be_empty = row_count.minimum == 0 || call.filter != nullptr || argument.is_nullable;
    ValueBounds bounds = GetTypeBounds(type);
    if (HasProperty(function, FunctionProperty::kCountsRows)) {
      bounds = {.is_nullable = false, .range = {can_be_empty ? 0 : 1, row_count.maximum}};
      if (call.is_distinct && argument.domain)
        bounds.range = ClampRange(bounds.range, {0, argument.domain->size()});
    } else if (function == Function::kRowNumber || function == Function::kRank ||
               function == Function::kDenseRank) {
      bounds = {.is_nullable = false, .range = {1, row_count.maximum}};
    } else if (function == Function::kNtile) {
      bounds = {.is_nullable = argument.is_nullable,
                .range = {1, std::clamp<BigInt>(argument.range.maximum, 1, row_count.maximum)}};
    } else if (function == Function::kSum) {
      bounds.is_nullable = can_be_empty;
      if (type == kDoubleType) bounds.real = GetDoubleSumBounds(argument.real, row_count.maximum);
      if (IsExactType(type))
        bounds.range = GetSumRange(call.arguments.front(), argument.range, row_count.maximum);
    } else if (type == kDoubleType && function == Function::kAvg) {
      const ExpressionPtr& operand = call.arguments.front();
      const DoubleBounds term = GetBounds(MakeCast(operand, type)).real;
      // The sum of exact numbers does not cancel to less than their unit.
      const DoubleBounds sum =
          IsExactType(operand->type)
              ? GetCastBounds(argument.range * Range{1, row_count.maximum}, operand->type.scale)
              : GetDoubleSumBounds(term, row_count.maximum);
      bounds.real = ComputeDoubleBounds(Function::kDivide, {sum, GetCastBounds({1, row_count.maximum}, 0)});
      bounds.real.max_exponent = std::min(bounds.real.max_exponent, term.max_exponent + 1);
    } else if (HasProperty(function, FunctionProperty::kSelectsByValue) &&
               call.arguments.front()->type == type) {
      bounds = argument;
      bounds.is_nullable = can_be_empty;
    } else if (HasProperty(function, FunctionProperty::kSelectsRow) && call.arguments.front()->type == type) {
      // The third argument of lag and lead is their default.
      bounds = UniteBounds(argument, function == Function::kLag || function == Function::kLead
                                         ? GetBounds(call.arguments.back())
                                         : argument);
      bounds.is_nullable = can_be_empty || !HasProperty(function, FunctionProperty::kArgumentOfExtreme) ||
                           GetBounds(call.arguments.at(1)).is_nullable;
    } else if (type == kVarcharType && (function == Function::kStringAgg || function == Function::kList)) {
      BoundConcatenationLength(call, argument, row_count.maximum, bounds);
    }
    bounds.assumes_no_error |= argument.assumes_no_error && (!IsCount(call) || call.is_distinct);
    return TightenBounds(std::move(bounds), type, is_cleartext_);
  }

  const PlanPtr& plan_;
  PlanAnalyzer& analyzer_;
  bool is_cleartext_;
};

}  // namespace

BoundsByColumn ComputeColumnBounds(const PlanPtr& plan, PlanAnalyzer& analyzer) {
  return std::visit(BoundsDeriver(plan, analyzer), plan->op);
}

}  // namespace tercet
