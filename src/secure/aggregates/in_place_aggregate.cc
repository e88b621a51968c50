// Aggregates a table by the key of its index and by further columns, with a sort of each partition. The
// result keeps the table's blocks, and so its index. Each block has at most one valid row of a group.

#include <format>

#include "secure/aggregates/aggregate_method.h"
#include "secure/aggregates/in_place_reducer.h"

namespace tercet {
namespace {

// Each block of the result costs a later join a lookup.
constexpr size_t kMaxInPlaceBlocks = 8;

SecretTable AggregateInPlace(const AggregateRequest& request) {
  SecretTable table = request.table;
  ProgramBuilder& builder = request.context.GetBuilder();
  request.context.AddStep(std::format("secret: aggregate {} rows by an oblivious sort of each partition",
                                      CountRows(table.blocks)));
  for (const std::vector<size_t>& indexes : GroupByConstants(table.blocks, request.constant_columns)) {
    std::vector<Block> members;
    members.reserve(indexes.size());
    for (const size_t index : indexes) members.push_back(table.blocks[index]);
    const Block rows = ConcatenateBlocks(builder, members);
    const Block groups = request.Reduce(
        {rows}, *MakeInPlaceReducer(request.context, rows, request.secret_columns, members.size()), false);
    size_t start = 0;
    for (const size_t index : indexes) {
      Block& block = table.blocks[index];
      const Block results = SelectRows(builder, groups, {.count = block.shape.row_count, .start = start});
      start += block.shape.row_count;
      block.is_valid = Conjoin(block.is_valid, results.is_valid);
      for (const auto& [column, value] : results.columns) block.columns[column] = value;
    }
  }
  return table;
}

}  // namespace

std::optional<AggregateMethod> PlanInPlaceAggregate(const AggregateRequest& request) {
  const std::vector<Block>& blocks = request.table.blocks;
  if (!request.IsKeyed() || request.ListNonKeyColumns().empty() || blocks.size() > kMaxInPlaceBlocks)
    return std::nullopt;
  const uint64_t row_count = CountRows(blocks);
  return AggregateMethod{
      .cost = EstimateGrouping(row_count, GetColumnBitWidth(blocks, request.secret_columns)) +
              4 * EstimatePermutation(row_count, request.GetTotalMeasureBitWidth()),
      .output_row_count = row_count,
      .keeps_index = true,
      .emit = [&request] { return AggregateInPlace(request); }};
}

}  // namespace tercet
