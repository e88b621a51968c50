// Counts the rows of few possible groups on Boolean shares: each row's group is decoded into one plane per
// group, and adders count each plane. No row moves, and nothing is opened.

#include <fmt/format.h>

#include "common/error.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/planning/converted_bits.h"
#include "secure/aggregates/aggregate_method.h"
#include "secure/aggregates/group_codes.h"
#include "secure/expressions/row_circuit.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

constexpr size_t kMaxGroupCount = 128;
// One AND gate, and the adders.
constexpr uint64_t kBitsPerRowAndGroup = 8;
constexpr uint64_t kRoundCount = 28;

// Plane g is 1 in the rows of group g in which the one-plane `counts` is 1.
ValueId DecodeGroups(const RowOperations& rows, const GroupCodes& codes, ValueId counts) {
  std::string name = "decode groups";
  for (const LookupEntry& entry : codes.numbers) name += " " + entry.key.get_str();
  return ApplyCircuit(rows, name, {{codes.planes}, {counts}}, [&](CircuitBuilder& circuit, auto words) {
    // Groups with a common half of their code share its gates.
    const auto test_planes = [&](const BigInt& key, size_t first, size_t count) {
      return TestEqual(circuit, SliceWord(words[0], first, count), MakeConstantWord(key >> first, count));
    };
    const size_t high_width = words[0].size() / 2;
    const size_t low_width = words[0].size() - high_width;
    Word flags;
    for (const LookupEntry& entry : codes.numbers) {
      const Wire high_match = circuit.And(words[1][0], test_planes(entry.key, low_width, high_width));
      flags.push_back(circuit.And(high_match, test_planes(entry.key, 0, low_width)));
    }
    return flags;
  });
}

class CountReducer final : public Reducer {
 public:
  CountReducer(const SecureContext& context, const Block& block, const std::vector<ColumnId>& columns)
      : rows_(context.GetRows(block.shape)),
        groups_(ListDenseGroups(context.GetBuilder(), {block}, columns)) {
    BoundsByColumn bounds;
    for (const ColumnId column : columns) bounds[column] = UniteColumnBounds({block}, column);
    codes_ = EncodeGroups(rows_, block, columns, bounds);
  }

  Block GetGroups() const override { return groups_; }
  size_t GetMaxGroupSize() const override { return rows_.GetShape().GetTotalRowCount(); }
  ValueId Sum(const std::vector<ValueId>& values) const override {
    ProgramBuilder& builder = rows_.GetBuilder();
    const std::optional<ValueId> bit = builder.FindIndicatedBit(values.front());
    return CountSetBits(
        builder,
        DecodeGroups(rows_, codes_, bit ? *bit : rows_.GetBit(rows_.TestNonzero(values.front(), {0, 1}))));
  }
  SecretValue Combine(const std::vector<SecretValue>& /*values*/,
                      const Combiner& /*combine*/) const override {
    FailCheck("a CountReducer computes only counts");
  }

 private:
  RowOperations rows_;
  Block groups_;
  GroupCodes codes_;
};

SecretTable AggregateByCounts(const AggregateRequest& request) {
  ProgramBuilder& builder = request.context.GetBuilder();
  const std::vector<Block> results =
      request.ReduceEachClass(request.table.blocks, [&](const std::vector<Block>& blocks) {
        Block block = ConcatenateBlocks(builder, blocks);
        // A row's contribution to a count is 1 or NULL.
        for (const Measure& measure : request.measures) {
          SecretValue& value = block.columns.at(measure.column.id);
          if (measure.kind == MeasureKind::kCount)
            value = request.context.GetRows(block.shape)
                        .Restrict(MakeConstantValue(BigInt(1), value.type), value.not_null);
        }
        return request.Reduce({block}, CountReducer(request.context, block, request.secret_columns), true);
      });
  request.context.AddStep(fmt::format("secret: aggregate {} rows into {} possible groups by counting bits",
                                      CountRows(request.table.blocks), CountRows(results)));
  return {.blocks = {ConcatenateBlocks(builder, results)}};
}

}  // namespace

std::optional<AggregateMethod> PlanCountAggregate(const AggregateRequest& request) {
  const size_t group_count = CountDenseGroups(request.table.blocks, request.secret_columns);
  const auto needs_values = [](const Measure& measure) {
    return measure.kind == MeasureKind::kSum || measure.kind == MeasureKind::kCombining;
  };
  if (group_count == 1 || group_count > kMaxGroupCount || std::ranges::any_of(request.measures, needs_values))
    return std::nullopt;
  const uint64_t row_count = CountRows(request.table.blocks);
  const bool uses_adders = row_count / request.CountClasses() >= kMinimumCountedRows;
  const uint64_t bit_count =
      uses_adders ? kBitsPerRowAndGroup : request.GetMaxMeasureBitWidth() + kPartyCount;
  return AggregateMethod{.cost = std::max<uint64_t>(request.measures.size(), 1) * group_count *
                                 EstimateTransfer(row_count, bit_count, kRoundCount),
                         .output_row_count = group_count * request.CountClasses(),
                         .emit = [&request] { return AggregateByCounts(request); }};
}

}  // namespace tercet
