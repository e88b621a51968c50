// Aggregates a table whose groups are already runs of rows, as an expansion join leaves them. It needs no
// sort, and outputs one row per possible run. Opens only what AddPlacement opens.

#include <fmt/format.h>

#include <algorithm>

#include "secure/aggregates/aggregate_method.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

class AdjacentReducer final : public Reducer {
 public:
  AdjacentReducer(SecureContext& context, const Block& block, const std::vector<ColumnId>& columns,
                  const RowRuns& runs)
      : builder_(context.GetBuilder()),
        grouping_(Grouping::FindRuns(builder_, runs.key)),
        shape_{block.shape.partition_count, std::min(runs.max_count, block.shape.row_count)} {
    if (shape_.row_count < block.shape.row_count) {
      const ValueId has_overflow =
          SliceRows(builder_, *grouping_.IsGroup().terms.begin(), shape_.row_count, 1);
      context.AddError(
          {ErrorClass::kPartitionOverflow, {shape_.partition_count, 1}, {.terms = {has_overflow}}});
    }
    Block keys{.shape = block.shape, .is_valid = {.terms = {grouping_.GetGroupEnds()}}};
    for (const ColumnId column : columns) keys.columns[column] = block.columns.at(column);
    groups_ = MapRows(builder_, {keys}, shape_, [&](const std::vector<ValueId>& values) {
      return Truncate(grouping_.TakeLast(values.front()));
    });
  }

  Block GetGroups() const override { return groups_; }
  size_t GetMaxGroupSize() const override { return grouping_.GetMaxGroupSize(); }

  ValueId Sum(const std::vector<ValueId>& values) const override {
    return Truncate(grouping_.SumGroups(values.front()));
  }

  SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const override {
    return MapValue(builder_, grouping_.GetShape(), grouping_.CombineGroups(values.front(), combine),
                    [&](ValueId value) { return Truncate(value); });
  }

 private:
  ValueId Truncate(ValueId value) const { return SliceRows(builder_, value, 0, shape_.row_count); }

  ProgramBuilder& builder_;
  Grouping grouping_;
  Shape shape_;
  Block groups_;
};

SecretTable AggregateRuns(const AggregateRequest& request, const RowRuns& runs) {
  const std::vector<Block> groups =
      request.ReduceEachClass(request.table.blocks, [&](const std::vector<Block>& blocks) {
        return request.Reduce(
            blocks, AdjacentReducer(request.context, blocks.front(), request.secret_columns, runs), true);
      });
  request.context.AddStep(fmt::format("secret: aggregate {} rows into {} runs of adjacent rows",
                                      CountRows(request.table.blocks), CountRows(groups)));
  return {.blocks = groups};
}

}  // namespace

std::optional<AggregateMethod> PlanAdjacentAggregate(const AggregateRequest& request) {
  if (!request.group_runs || request.table.blocks.size() != 1) return std::nullopt;
  const RowRuns runs = *request.group_runs;
  const Shape shape = request.table.blocks.front().shape;
  return AggregateMethod{
      .cost = request.EstimateMasks() +
              EstimatePermutation(shape.GetTotalRowCount(), request.GetTotalMeasureBitWidth()),
      .output_row_count = shape.partition_count * std::min(runs.max_count, shape.row_count),
      .emit = [&request, runs] { return AggregateRuns(request, runs); }};
}

}  // namespace tercet
