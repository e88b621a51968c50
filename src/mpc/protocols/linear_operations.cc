#include "mpc/protocols/linear_operations.h"

#include <deque>

#include "common/error.h"
#include "mpc/protocols/reshare.h"
#include "mpc/vectors/strided_rows.h"

namespace tercet {
namespace {

// One component or addend of each operand, and whether public constants are added to this component.
template <typename Vector>
struct ComponentOperands {
  std::vector<const Vector*> vectors;
  bool holds_constants = false;
};

template <typename Vector>
void CopySegment(Vector& target, size_t target_row, const Vector& source, const RowSegment& segment) {
  constexpr size_t kMinimumRunLength = 64;
  const size_t run_length = std::min(segment.period, segment.count);
  if (segment.stride == 1 && segment.repeat == 1 && segment.period_stride == 0 &&
      run_length >= std::min(segment.count, kMinimumRunLength)) {
    for (size_t row = 0; row < segment.count; row += run_length) {
      CopyRows(target, target_row + row, source, segment.start, std::min(run_length, segment.count - row));
    }
    return;
  }
  if (const StridedRows rows{segment.count, segment.start, segment.stride, segment.repeat};
      segment.count >= kMinimumRunLength && segment.period >= segment.count && HasStridedKernel(rows)) {
    return CopyStridedRows(target, target_row, source, rows);
  }
  constexpr size_t kRepeatedRunLength = 2048;
  if (segment.stride == 0 && segment.period_stride == 0 && segment.count > kRepeatedRunLength) {
    const std::vector<uint32_t> indexes(kRepeatedRunLength, segment.start);
    return CopySegment(target, target_row, GatherRows(source, indexes),
                       {.count = segment.count, .period = kRepeatedRunLength});
  }
  std::vector<uint32_t> indexes(segment.count);
  size_t start = segment.start;
  size_t step = 0;
  for (size_t row = 0; row < segment.count; row += segment.repeat) {
    std::fill_n(&indexes[row], std::min(segment.repeat, segment.count - row), start + step * segment.stride);
    if (++step < segment.period) continue;
    step = 0;
    start += segment.period_stride;
  }
  CopyRows(target, target_row, GatherRows(source, indexes), 0, segment.count);
}

template <typename Vector>
Vector ComputeComponent(const operation::Rows& rows, const Operation& operation,
                        const ComponentOperands<Vector>& operands) {
  Vector result = Vector::MakeZeros(operation.shape.row_count, operation.bit_width);
  size_t row = 0;
  for (const RowSegment& segment : *rows.segments) {
    if (segment.source) CopySegment(result, row, *operands.vectors[*segment.source], segment);
    row += segment.count;
  }
  return result;
}

template <typename Vector>
Vector ComputeComponent(const operation::Constant& constant, const Operation& operation,
                        const ComponentOperands<Vector>& operands) {
  return operands.holds_constants
             ? Vector::MakeFromValues(operation.shape.row_count, operation.bit_width, *constant.values)
             : Vector::MakeZeros(operation.shape.row_count, operation.bit_width);
}

template <typename Vector>
Vector ComputeComponent(operation::PrefixSum /*parameters*/, const Operation& operation,
                        const ComponentOperands<Vector>& operands) {
  Vector result = TruncateVector(*operands.vectors[0], operation.bit_width);
  AccumulateRows(result);
  return result;
}

RingVector ComputeComponent(const operation::Linear& linear, const Operation& operation,
                            const ComponentOperands<RingVector>& operands) {
  const size_t row_count = operation.shape.row_count;
  RingVector result = linear.constant != 0 && operands.holds_constants
                          ? RingVector::MakeFromValues(row_count, operation.bit_width, {&linear.constant, 1})
                          : RingVector::MakeZeros(row_count, operation.bit_width);
  for (size_t i = 0; i < operands.vectors.size(); ++i)
    AddMultiple(result, linear.coefficients[i], *operands.vectors[i]);
  return result;
}

BitPlanes ComputeComponent(const operation::Linear& /*linear*/, const Operation& operation,
                           const ComponentOperands<BitPlanes>& operands) {
  BitPlanes result = BitPlanes::MakeZeros(operation.shape.row_count, operation.bit_width);
  for (const BitPlanes* operand : operands.vectors) AddVector(result, *operand);
  return result;
}

RingVector ComputeComponent(const operation::ScaleRows& scale, const Operation& operation,
                            const ComponentOperands<RingVector>& operands) {
  RingVector result = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  RingVector factors = result;
  if (scale.factors) {
    factors = RingVector::MakeFromValues(result.row_count, result.bit_width, *scale.factors);
  } else {
    for (size_t row = 0; row < factors.row_count; ++row) *factors.GetRow(row) = row;
  }
  AddRowProducts(result, factors, *operands.vectors[0]);
  return result;
}

RingVector ComputeComponent(operation::RowSum /*parameters*/, const Operation& operation,
                            const ComponentOperands<RingVector>& operands) {
  RingVector result = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  AddVector(result, *operands.vectors[0]);
  return result;
}

template <typename Vector, typename Parameters>
Vector ComputeAddend(const ProtocolContext& context, const Parameters& parameters, const Operation& operation,
                     Operands operands) {
  const int pair = operation.sharing.rotation.GetPair(context.GetPartition());
  const bool is_two_party = operation.sharing.form == Sharing::Form::kTwoParty;
  if (is_two_party && !IsInPair(context.GetParty(), pair)) {
    return Vector::MakeZeros(operation.shape.row_count, operation.bit_width);
  }
  const bool is_split = operation.sharing.form == Sharing::Form::kSplit;
  ComponentOperands<Vector> addends{.holds_constants =
                                        context.GetParty() == (is_split ? GetOutsider(pair) : pair)};
  std::deque<Vector> converted;
  for (const Operand& operand : operands) {
    const Vector* addend = &operand.GetShares<Vector>().first;
    const Sharing& source = operand.definition->sharing;
    if (source.IsReplicated() ? is_two_party || is_split
                              : source.form == Sharing::Form::kSplit && !is_split) {
      addend = &converted.emplace_back(ExtractAddend(context, operand.GetShares<Vector>(), source,
                                                     operation.sharing,
                                                     std::min(operation.bit_width, addend->bit_width)));
    }
    addends.vectors.push_back(addend);
  }
  return ComputeComponent(parameters, operation, addends);
}

template <typename Vector, typename Parameters>
Shares ComputeShares(const ProtocolContext& context, const Parameters& parameters, const Operation& operation,
                     Operands operands) {
  if (!operation.sharing.IsReplicated())
    return PartyShares<Vector>{ComputeAddend<Vector>(context, parameters, operation, operands), {}};
  ComponentOperands<Vector> first{.holds_constants = context.GetParty() == 0};
  ComponentOperands<Vector> second{.holds_constants = GetNextParty(context.GetParty()) == 0};
  for (const Operand& operand : operands) {
    first.vectors.push_back(&operand.GetShares<Vector>().first);
    second.vectors.push_back(&operand.GetShares<Vector>().second);
  }
  return PartyShares<Vector>{ComputeComponent(parameters, operation, first),
                             ComputeComponent(parameters, operation, second)};
}

}  // namespace

template <typename LinearParameters>
Shares LinearKernel<LinearParameters>::Compute(ProtocolContext& context, const Operation& operation,
                                               Operands operands) const {
  const auto& parameters = std::get<Parameters>(operation.parameters);
  if constexpr (requires { ComputeComponent(parameters, operation, ComponentOperands<BitPlanes>{}); }) {
    if (operation.kind == ShareKind::kBoolean)
      return ComputeShares<BitPlanes>(context, parameters, operation, operands);
  }
  Check(operation.kind == ShareKind::kArithmetic, "the linear operation needs arithmetic shares");
  return ComputeShares<RingVector>(context, parameters, operation, operands);
}

template class LinearKernel<operation::Constant>;
template class LinearKernel<operation::Linear>;
template class LinearKernel<operation::ScaleRows>;
template class LinearKernel<operation::RowSum>;
template class LinearKernel<operation::PrefixSum>;
template class LinearKernel<operation::Rows>;

}  // namespace tercet
