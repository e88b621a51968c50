#include "secure/operators/saturating_sum.h"

#include <array>

#include "plan/analysis/saturating_counts.h"
#include "secure/expressions/row_circuit.h"

namespace tercet {
namespace {

static_assert(kSaturatedCount == 2, "plane 0 holds where the count is 1, and plane 1 where it is larger");

SecretValue MakeCount(const SqlType& type, ValueId planes) {
  return {.type = type, .bounds = {.is_nullable = false, .range = {0, kSaturatedCount}}, .bits = planes};
}

Word BuildSaturation(CircuitBuilder& builder, std::span<const Word> operands) {
  const Wire is_large = builder.OrAll(std::span(operands[0]).subspan(1));
  return {builder.And(operands[0][0], CircuitBuilder::Not(is_large)), is_large};
}

Word BuildAddition(CircuitBuilder& builder, std::span<const Word> operands) {
  const Word& left = operands[0];
  const Word& right = operands[1];
  const Wire is_large = builder.XorAll(std::array{left[1], right[1], builder.SumProducts(left, right)});
  const Wire is_nonzero = builder.Or(builder.XorAll(left), builder.XorAll(right));
  return {builder.Xor(is_nonzero, is_large), is_large};
}

}  // namespace

SecretValue SaturateSummand(const RowOperations& rows, const SecretValue& value, const Condition& condition) {
  ProgramBuilder& builder = rows.GetBuilder();
  const Condition counts = Conjoin(condition, value.not_null);
  const auto make_constant = [&](const BigInt& count) {
    return builder.AddConstant(ShareKind::kBoolean, rows.GetShape(), {count}, 2);
  };
  if (counts.is_false) return MakeCount(value.type, make_constant(0));
  ValueId planes = value.constant ? make_constant(std::min<BigInt>(std::get<BigInt>(*value.constant), kSaturatedCount))
                                  : rows.GetBits(value);
  if (!value.constant && (value.bounds.range.IsSigned() || value.bounds.range.maximum != kSaturatedCount))
    planes = ApplyCircuit(rows, "saturate count", {{.planes = planes}}, BuildSaturation);
  const Condition mask = value.constant ? counts : GetMissingTerms(counts, value.zero_unless);
  return MakeCount(value.type, mask.IsTrue() ? planes : builder.AddMask(rows.GetBit(mask), planes));
}

SecretValue AddSaturated(const RowOperations& rows, const SecretValue& left, const SecretValue& right) {
  return MakeCount(left.type, ApplyCircuit(rows, "add saturated counts",
                                           {{.planes = SaturateSummand(rows, left, {}).bits},
                                            {.planes = SaturateSummand(rows, right, {}).bits}},
                                           BuildAddition));
}

}  // namespace tercet
