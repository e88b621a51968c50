#include "mpc/protocols/dispatch.h"

#include "mpc/protocols/addend_division.h"
#include "mpc/protocols/circuit_evaluation.h"
#include "mpc/protocols/conversion.h"
#include "mpc/protocols/one_party.h"
#include "mpc/protocols/permute.h"
#include "mpc/protocols/reshare.h"
#include "mpc/protocols/sort.h"
#include "mpc/protocols/tile_selection.h"

namespace tercet {
namespace {

// This party's addend of `operand`, which is replicated or already shared by the pairs of `rotation`.
template <typename Vector>
Vector ExtractPairAddend(const ProtocolContext& context, const Operand& operand, const PairRotation& rotation,
                         size_t bit_width) {
  return ExtractAddend(context, operand.GetShares<Vector>(), operand.definition->sharing,
                       {Sharing::Form::kTwoParty, rotation}, bit_width);
}

// Evaluates a Reshare or a Permute, the two protocols that apply to both kinds of vector.
template <typename Vector>
Protocol<Shares> MoveVector(ProtocolContext& context, const Operation& operation,
                            std::span<const Operand> operands) {
  if (operation.Is<operation::Reshare>()) {
    co_return co_await Reshare(context, operands[0].GetShares<Vector>(), operands[0].definition->sharing,
                               operation.sharing, operation.bit_width);
  }
  const bool is_inverse = std::get<operation::Permute>(operation.parameters).is_inverse;
  const Operation& permutation = *operands[0].definition;
  const std::vector<int> pairs = ListFactorPairs(permutation, context.GetPartition(), is_inverse);
  PartyShares<Vector> result;
  result.first = co_await ApplyPermutation(
      context, operands[0].GetShares<Permutation>(), pairs, is_inverse,
      ExtractPairAddend<Vector>(context, operands[1], permutation.GetFirstPairs(is_inverse),
                                operation.bit_width));
  co_return result;
}

// Each component is the keystream of the pair that holds it.
BooleanShares DrawRandomBits(ProtocolContext& context, const Operation& operation) {
  const PartyShares<RandomStream> streams = context.DrawStreams();
  return {GenerateVector<BitPlanes>(streams.first, operation.shape.row_count, operation.bit_width),
          GenerateVector<BitPlanes>(streams.second, operation.shape.row_count, operation.bit_width)};
}

}  // namespace

Protocol<Shares> EvaluateOperation(ProtocolContext& context, const Operation& operation,
                                   std::vector<Operand> operands) {
  if (operation.sharing.IsOneParty()) co_return EvaluateAtOneParty(context, operation, operands);
  if (!operands.empty() && operands[0].definition->sharing.IsOneParty())
    co_return co_await ShareFromOneParty(context, operation, operands[0]);
  if (const auto* circuit = std::get_if<operation::EvaluateCircuit>(&operation.parameters)) {
    std::vector<const BooleanShares*> inputs;
    inputs.reserve(operands.size());
    for (const Operand& operand : operands) inputs.push_back(&operand.GetShares<BitPlanes>());
    co_return co_await EvaluateSharedCircuit(context, *circuit->schedule, inputs, operation.shape.row_count);
  }
  if (operation.Is<operation::Reshare>() || operation.Is<operation::Permute>()) {
    if (operation.kind == ShareKind::kBoolean)
      co_return co_await MoveVector<BitPlanes>(context, operation, operands);
    co_return co_await MoveVector<RingVector>(context, operation, operands);
  }
  if (operation.Is<operation::Addends>()) {
    co_return co_await ShareAddends(context, operands[0].GetShares<RingVector>(),
                                    operands[0].definition->sharing, operation.bit_width / 2);
  }
  if (operation.Is<operation::ToArithmetic>()) {
    ArithmeticShares result;
    result.first = co_await ConvertToArithmetic(context, operands[0].GetShares<BitPlanes>(), operation);
    co_return result;
  }
  if (operation.Is<operation::BitProduct>()) {
    ArithmeticShares result;
    result.first = co_await MultiplyByBit(context, operands[0].GetShares<BitPlanes>(),
                                          operands[1].GetShares<RingVector>(), operation);
    co_return result;
  }
  if (operation.Is<operation::DivideAddends>()) {
    co_return DivideAddend(context, operands[0].GetShares<RingVector>().first, operation);
  }
  if (operation.Is<operation::Sort>())
    co_return co_await SortByKey(context, operands[0].GetShares<BitPlanes>(), operation);
  if (operation.Is<operation::Placement>()) {
    const std::vector<int> pairs = ListFactorPairs(operation, context.GetPartition());
    co_return co_await BuildPlacement(
        context, pairs,
        ExtractPairAddend<RingVector>(context, operands[0], operation.GetFirstPairs(false),
                                      operation.bit_width));
  }
  if (operation.Is<operation::RandomBits>()) co_return DrawRandomBits(context, operation);
  if (operation.Is<operation::SelectTiles>())
    co_return BooleanShares{
        SelectTiles(operands[0].GetShares<BitPlanes>(), operands[1].GetShares<BitPlanes>()), {}};
  if (operation.Is<operation::Products>())
    co_return ArithmeticShares{EvaluateProducts(operation, operands), {}};
  co_return EvaluateLinearOperation(context, operation, operands);
}

ProtocolCost DeclareOperation(std::span<const Operation> operations, Turn turn) {
  const Operation& operation = operations[turn.operation];
  turn.shift = operation.GetRoleShift(turn.partition);
  if (operation.operands.empty() || operation.sharing.IsOneParty()) return {};
  const Operation& operand = operations[operation.operands[0]];
  if (operand.sharing.IsOneParty())
    return DeclareShareFromOneParty(turn, operation, operand.sharing.GetHolder());
  const size_t row_count = operation.shape.row_count;
  const uint64_t vector_size = GetPackedSize(row_count, operation.bit_width);
  if (const auto* circuit = std::get_if<operation::EvaluateCircuit>(&operation.parameters)) {
    return DeclareCircuit(turn, *circuit->schedule, row_count);
  }
  if (operation.Is<operation::Reshare>())
    return DeclareReshare(turn, operand.sharing, operation.sharing, vector_size);
  if (const auto* permute = std::get_if<operation::Permute>(&operation.parameters)) {
    return DeclareApplyPermutation(ListFactorPairs(operand, turn.partition, permute->is_inverse),
                                   vector_size);
  }
  if (operation.Is<operation::Addends>()) {
    return DeclareShareAddends(turn, operand.sharing, GetPackedSize(row_count, operation.bit_width / 2));
  }
  if (operation.Is<operation::ToArithmetic>())
    return DeclareConvertToArithmetic(turn, operand.bit_width, operation);
  if (operation.Is<operation::BitProduct>())
    return DeclareMultiplyByBit(turn, GetPackedSize(operand.shape.row_count, operation.bit_width));
  if (operation.Is<operation::Sort>()) return DeclareSortByKey(turn, operand.bit_width, operation);
  if (operation.Is<operation::Placement>())
    return DeclareBuildPlacement(ListFactorPairs(operation, turn.partition), row_count);
  return {};
}

}  // namespace tercet
