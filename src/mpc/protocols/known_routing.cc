#include "mpc/protocols/known_routing.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "mpc/circuits/integer_circuits.h"

namespace tercet {
namespace {

enum class RoutingFlag { kIsGroupEnd, kIsGroup, kOverflow };

// The destination of each row of `permutation`, padded to `row_count` rows.
BitPlanes ListDestinations(const Permutation& permutation, size_t row_count) {
  Permutation destinations = InvertPermutation(permutation);
  destinations.resize(row_count);
  return TransposeToPlanes(ConvertToVector(destinations), GetIndexBitWidth(row_count));
}

}  // namespace

size_t CountRoutingRows(size_t key_rows, const RoutingSubpartitions& subpartitions) {
  return std::max(key_rows + subpartitions.CountSeparators(), subpartitions.CountOutputRows());
}

BitPlanes ComputeKnownRouting(const BitPlanes& key, const RoutingSubpartitions& subpartitions) {
  const RingVector rows = TransposeToRows(key);
  std::vector<std::string_view> keys(rows.row_count);
  for (size_t row = 0; row < keys.size(); ++row) {
    if (GetBit(key.GetPlane(0), row) != 0)
      keys[row] = {reinterpret_cast<const char*>(rows.GetRow(row)), rows.GetLimbCount() * sizeof(uint64_t)};
  }
  const GroupRouting routing = RouteGroups(keys, subpartitions);
  const size_t row_count = routing.compaction.size();

  BitPlanes flags = BitPlanes::MakeZeros(row_count, kRoutingFlagCount);
  const auto set_flag = [&](RoutingFlag flag, size_t row, bool value) {
    flags.GetPlane(static_cast<size_t>(flag))[row / 64] |= static_cast<uint64_t>(value) << (row % 64);
  };
  for (size_t row = 0; row < routing.sort.size(); ++row)
    set_flag(RoutingFlag::kIsGroupEnd, row, routing.is_group_end[row] != 0);
  for (size_t subpartition = 0; subpartition < subpartitions.subpartition_count; ++subpartition) {
    for (size_t row = 0; row < routing.subpartitions[subpartition].size(); ++row)
      set_flag(RoutingFlag::kIsGroup, subpartition * subpartitions.subpartition_rows + row, true);
  }
  set_flag(RoutingFlag::kOverflow, 0, routing.has_overflow);

  BitPlanes result = ListDestinations(routing.sort, row_count);
  AppendPlanes(result, ListDestinations(routing.compaction, row_count));
  AppendPlanes(result, flags);
  return result;
}

KnownRouting UnpackKnownRouting(ProgramBuilder& builder, ValueId planes, size_t key_rows,
                                const RoutingSubpartitions& subpartitions) {
  const size_t row_count = builder.GetShape(planes).row_count;
  const size_t index_width = GetIndexBitWidth(row_count);
  const auto slice = [&](size_t first_plane, size_t plane_count, size_t slice_rows) {
    const ValueId value =
        builder.AddCircuit(fmt::format("routing planes {} {}", first_plane, plane_count), {planes}, [&] {
          CircuitBuilder circuit;
          return circuit.Finish(
              SliceWord(circuit.AddInput(builder.GetBitWidth(planes)), first_plane, plane_count));
        });
    return builder.AddRows({{value, slice_rows}});
  };
  const auto get_permutation = [&](size_t first_plane, size_t slice_rows) {
    return builder.AddPlacement(builder.AddArithmetic(slice(first_plane, index_width, slice_rows), false));
  };
  const auto get_flag = [&](RoutingFlag flag, size_t slice_rows) {
    return slice(2 * index_width + static_cast<size_t>(flag), 1, slice_rows);
  };
  const size_t sorted_rows = key_rows + subpartitions.CountSeparators();
  return {.sort = get_permutation(0, sorted_rows),
          .is_group_end = get_flag(RoutingFlag::kIsGroupEnd, sorted_rows),
          .compaction = get_permutation(index_width, row_count),
          .is_group = get_flag(RoutingFlag::kIsGroup, subpartitions.CountOutputRows()),
          .has_overflow = get_flag(RoutingFlag::kOverflow, 1)};
}

Shares RouteKnownGroupsKernel::Compute(ProtocolContext& /*context*/, const Operation& /*operation*/,
                                       Operands /*operands*/) const {
  FailCheck("no party knows the key of a RouteKnownGroups");
}

Shares RouteKnownGroupsKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                                Operands operands) const {
  const RoutingSubpartitions& subpartitions = std::get<Parameters>(operation.parameters).subpartitions;
  return BooleanShares{ComputeKnownRouting(operands[0].GetShares<BitPlanes>().first, subpartitions), {}};
}

}  // namespace tercet
