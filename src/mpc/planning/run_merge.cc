#include "mpc/planning/run_merge.h"

#include <map>

#include "mpc/circuits/integer_circuits.h"
#include "mpc/kernels/permutation.h"

namespace tercet {
namespace {

using Lines = std::vector<uint32_t>;

// Comparator i of a layer leaves the smaller key on low_lines[i].
struct Layer {
  Lines low_lines;
  Lines high_lines;
};

class MergingNetwork {
 public:
  explicit MergingNetwork(size_t line_count) : depths_(line_count) {}

  const std::vector<Layer>& GetLayers() const { return layers_; }

  // Returns the lines of both sorted runs in ascending order of their final keys.
  Lines MergeRuns(const Lines& first, const Lines& second) {
    if (first.empty() || second.empty()) return first.empty() ? second : first;
    if (first.size() + second.size() == 2) {
      AddComparator(first[0], second[0]);
      return {first[0], second[0]};
    }
    const Lines even = MergeRuns(SelectAlternate(first, 0), SelectAlternate(second, 0));
    const Lines odd = MergeRuns(SelectAlternate(first, 1), SelectAlternate(second, 1));
    Lines merged = {even[0]};
    for (size_t i = 0; i < odd.size() || i + 1 < even.size(); ++i) {
      if (i < odd.size()) merged.push_back(odd[i]);
      if (i + 1 < even.size()) merged.push_back(even[i + 1]);
      if (i < odd.size() && i + 1 < even.size()) AddComparator(odd[i], even[i + 1]);
    }
    return merged;
  }

 private:
  static Lines SelectAlternate(const Lines& lines, size_t start) {
    Lines selected;
    for (size_t i = start; i < lines.size(); i += 2) selected.push_back(lines[i]);
    return selected;
  }

  void AddComparator(uint32_t low, uint32_t high) {
    const size_t depth = std::max(depths_[low], depths_[high]);
    if (depth == layers_.size()) layers_.emplace_back();
    layers_[depth].low_lines.push_back(low);
    layers_[depth].high_lines.push_back(high);
    depths_[low] = depths_[high] = depth + 1;
  }

  std::vector<size_t> depths_;
  std::vector<Layer> layers_;
};

ValueId AddPlanes(ProgramBuilder& builder, const std::vector<ValueId>& values, size_t input_width,
                  size_t first, size_t count) {
  return builder.AddCircuit("merge planes " + std::to_string(first) + " " + std::to_string(count), values,
                            [&] {
                              CircuitBuilder circuit;
                              return circuit.Finish(SliceWord(circuit.AddInput(input_width), first, count));
                            });
}

ValueId ApplyLayer(ProgramBuilder& builder, ValueId rows, const Layer& layer) {
  const size_t bit_width = builder.GetBitWidth(rows);
  const size_t row_count = builder.GetShape(rows).row_count;
  const size_t count = layer.low_lines.size();
  const ValueId ordered = builder.AddCircuit(
      "merge exchange", {builder.AddGather(rows, layer.low_lines), builder.AddGather(rows, layer.high_lines)},
      [&] {
        CircuitBuilder circuit(CircuitForm::kBlocked);
        const Word low = circuit.AddInput(bit_width);
        const Word high = circuit.AddInput(bit_width);
        const Word change = MaskWord(circuit, TestLess(circuit, high, low), XorWords(circuit, low, high));
        return circuit.Finish(
            ConcatenateWords({XorWords(circuit, low, change), XorWords(circuit, high, change)}));
      });
  Permutation sources = MakeIdentityPermutation(row_count);
  for (size_t i = 0; i < count; ++i) {
    sources[layer.low_lines[i]] = row_count + i;
    sources[layer.high_lines[i]] = row_count + count + i;
  }
  const ValueId low = AddPlanes(builder, {ordered}, 2 * bit_width, 0, bit_width);
  const ValueId high = AddPlanes(builder, {ordered}, 2 * bit_width, bit_width, bit_width);
  return builder.AddGather(builder.AddRows({{rows, row_count}, {low, count}, {high, count}}),
                           std::move(sources));
}

}  // namespace

ValueId AddRunMerge(ProgramBuilder& builder, ValueId key, const std::vector<size_t>& run_lengths) {
  const Shape shape = builder.GetShape(key);
  const Permutation identity = MakeIdentityPermutation(shape.row_count);
  std::multimap<size_t, Lines> runs;
  auto start = identity.begin();
  for (const size_t length : run_lengths) {
    runs.emplace(length, Lines(start, start + length));
    start += length;
  }
  MergingNetwork network(shape.row_count);
  while (runs.size() > 1) {
    const Lines first = std::move(runs.extract(runs.begin()).mapped());
    const Lines second = std::move(runs.extract(runs.begin()).mapped());
    runs.emplace(first.size() + second.size(), network.MergeRuns(first, second));
  }
  const size_t index_width = GetIndexBitWidth(shape.row_count);
  const size_t bit_width = index_width + builder.GetBitWidth(key);
  const std::vector<BigInt> indexes(identity.begin(), identity.end());
  ValueId rows =
      AddPlanes(builder, {builder.AddConstant(ShareKind::kBoolean, shape, indexes, index_width), key},
                bit_width, 0, bit_width);
  for (const Layer& layer : network.GetLayers()) rows = ApplyLayer(builder, rows, layer);
  const ValueId source_rows =
      AddPlanes(builder, {builder.AddGather(rows, runs.begin()->second)}, bit_width, 0, index_width);
  const ValueId unsort = builder.AddPlacement(builder.AddArithmetic(source_rows, false));
  return builder.AddPlacement(
      builder.AddPermute(unsort, builder.AddConstant(ShareKind::kArithmetic, shape, indexes)));
}

}  // namespace tercet
