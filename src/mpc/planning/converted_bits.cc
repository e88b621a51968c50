#include "mpc/planning/converted_bits.h"

#include <algorithm>

#include "mpc/circuit_schedule.h"
#include "mpc/protocols/builtin_circuits.h"
#include "mpc/protocols/conversion.h"

namespace tercet {
namespace {

constexpr size_t kAddendCount = 7;
// A third level of adders saves 2 bits per row, for 10 more rounds.
constexpr size_t kMinimumRowsForThreeLevels = size_t{1} << 23;

class BitRewriter {
 public:
  explicit BitRewriter(std::vector<Operation>& operations)
      : operations_(operations), use_counts_(operations.size()), mask_counts_(operations.size()) {
    for (const Operation& operation : operations) {
      for (const ValueId operand : operation.operands) {
        ++use_counts_[operand];
        if (IsProductOfTwo(operation) && operation.shape == operations[operand].shape)
          ++mask_counts_[operand];
      }
    }
  }

  // Calls `rewrite` on each of the original operations.
  bool RewriteEach(bool (BitRewriter::*rewrite)(ValueId)) {
    bool has_changed = false;
    for (ValueId value = 0; value < use_counts_.size(); ++value) has_changed |= (this->*rewrite)(value);
    return has_changed;
  }

  bool MergeMasks(ValueId value) {
    const std::optional<Mask> outer = MatchMask(value);
    if (!outer || !HasOneUse(outer->value)) return false;
    Operation sum = operations_[outer->value];
    if (!sum.Is<operation::Linear>()) sum = {operation::Linear{{1}, 0}, {outer->value}, sum.kind, sum.shape};
    const auto term = std::ranges::find_if(sum.operands, [&](ValueId operand) {
      return HasOneUse(operand) && MatchMask(operand) &&
             operations_[operations_[operand].operands[0]].shape == sum.shape;
    });
    if (term == sum.operands.end()) return false;
    const Mask inner = MatchMask(*term).value();
    auto& [coefficients, constant] = std::get<operation::Linear>(sum.parameters);
    const auto coefficient = coefficients.begin() + (term - sum.operands.begin());

    const ValueId both = Append({operation::EvaluateCircuit{GetConjunction()},
                                 {GetBit(outer->conversion), GetBit(inner.conversion)},
                                 ShareKind::kBoolean,
                                 sum.shape,
                                 1});
    const ValueId conversion = Append({operation::ToArithmetic{}, {both}, sum.kind, sum.shape});
    const Shape shape = operations_[value].shape;
    Operation result{operation::Linear{{*coefficient}, 0},
                     {Append({operation::Products{}, {conversion, inner.value}, sum.kind, shape})},
                     sum.kind,
                     shape};
    coefficients.erase(coefficient);
    sum.operands.erase(term);
    if (!sum.operands.empty() || constant != 0) {
      if (sum.operands.empty())
        sum.parameters = operation::Constant{std::make_shared<std::vector<BigInt>>(1, constant)};
      const ValueId rest = Append(std::move(sum));
      result.operands.push_back(
          Append({operation::Products{}, {outer->conversion, rest}, result.kind, shape}));
      std::get<operation::Linear>(result.parameters).coefficients.emplace_back(1);
    }
    operations_[value] = std::move(result);
    return true;
  }

  // A conversion with two other uses is replicated anyway, and its sum is then free.
  bool CountByAdders(ValueId value) {
    if (!operations_[value].Is<operation::RowSum>()) return false;
    const size_t sum_count = operations_[value].shape.row_count;
    const ValueId conversion = operations_[value].operands[0];
    if (!IsSharedBit(conversion) || use_counts_[conversion] > 2 ||
        operations_[conversion].shape.row_count < kAddendCount * kAddendCount * sum_count ||
        operations_[conversion].shape.GetTotalRowCount() < kMinimumCountedRows)
      return false;
    ValueId counts = GetBit(conversion);
    const Shape shape = operations_[conversion].shape;
    const bool has_three_levels = shape.GetTotalRowCount() >= kMinimumRowsForThreeLevels &&
                                  shape.row_count >= kAddendCount * kAddendCount * kAddendCount * sum_count;
    for (size_t level = 0; level < (has_three_levels ? 3 : 2); ++level) counts = AddSlices(counts, sum_count);
    const ValueId converted =
        Append({operation::ToArithmetic{}, {counts}, ShareKind::kArithmetic, operations_[counts].shape});
    operations_[value].operands = {converted};
    return true;
  }

  bool FuseProduct(ValueId value) {
    Operation& product = operations_[value];
    if (!IsProductOfTwo(product)) return false;
    const auto is_fusable = [&](ValueId operand) {
      return IsSharedBit(operand) &&
             (HasOneUse(operand) || (use_counts_[operand] == 2 && mask_counts_[operand] == 2));
    };
    if (is_fusable(product.operands[1])) std::swap(product.operands[0], product.operands[1]);
    if (!is_fusable(product.operands[0])) return false;
    product.parameters = operation::BitProduct{};
    product.operands[0] = GetBit(product.operands[0]);
    return true;
  }

 private:
  struct Mask {
    ValueId conversion = 0;
    ValueId value = 0;
  };

  static bool IsProductOfTwo(const Operation& operation) {
    return operation.Is<operation::Products>() && operation.operands.size() == 2 &&
           !operation.sharing.IsOneParty();
  }

  bool HasOneUse(ValueId value) const { return value < use_counts_.size() && use_counts_[value] == 1; }
  ValueId GetBit(ValueId conversion) const { return operations_[conversion].operands[0]; }

  bool IsSharedBit(ValueId value) const {
    return IsConvertedBit(operations_, operations_[value]) && !operations_[value].sharing.IsOneParty();
  }

  std::optional<Mask> MatchMask(ValueId value) const {
    if (!IsProductOfTwo(operations_[value])) return std::nullopt;
    const std::vector<ValueId>& factors = operations_[value].operands;
    if (IsSharedBit(factors[0])) return Mask{factors[0], factors[1]};
    return IsSharedBit(factors[1]) ? std::optional(Mask{factors[1], factors[0]}) : std::nullopt;
  }

  ValueId Append(Operation operation) {
    operations_.push_back(std::move(operation));
    return operations_.size() - 1;
  }

  // Cuts the unsigned Boolean `value` into kAddendCount slices, padded with zeros, and adds them. The rows
  // of a slice are a multiple of `sum_count`.
  ValueId AddSlices(ValueId value, size_t sum_count) {
    const size_t row_count = operations_[value].shape.row_count;
    const size_t bit_width = operations_[value].bit_width;
    const Shape shape{operations_[value].shape.partition_count,
                      ((row_count - 1) / (kAddendCount * sum_count) + 1) * sum_count};
    std::vector<ValueId> slices;
    for (size_t start = 0; start < row_count; start += shape.row_count) {
      const size_t count = std::min(shape.row_count, row_count - start);
      std::vector<RowSegment> segments = {{.source = 0, .count = count, .start = start}};
      if (count < shape.row_count) segments.push_back({.count = shape.row_count - count});
      operation::Rows rows{std::make_shared<std::vector<RowSegment>>(std::move(segments))};
      slices.push_back(Append({std::move(rows), {value}, ShareKind::kBoolean, shape, bit_width}));
    }
    const std::shared_ptr<const CircuitSchedule> adder = GetMultipleAdder(slices.size(), bit_width);
    return Append({operation::EvaluateCircuit{adder}, slices, ShareKind::kBoolean, shape,
                   adder->GetCircuit().outputs.size()});
  }

  std::vector<Operation>& operations_;
  std::vector<uint32_t> use_counts_;   // of the original operations
  std::vector<uint32_t> mask_counts_;  // the uses by products whose rows are not summed
};

}  // namespace

bool MergeNestedMasks(std::vector<Operation>& operations) {
  return BitRewriter(operations).RewriteEach(&BitRewriter::MergeMasks);
}

bool CountBitsByAdders(std::vector<Operation>& operations) {
  return BitRewriter(operations).RewriteEach(&BitRewriter::CountByAdders);
}

bool FuseBitProducts(std::vector<Operation>& operations) {
  return BitRewriter(operations).RewriteEach(&BitRewriter::FuseProduct);
}

}  // namespace tercet
