#include "tests/secure/support/expression_rows.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

namespace tercet {

ValueId SecretRows::AddInput(ShareKind kind, std::vector<BigInt> values, size_t bit_width) {
  inputs_.push_back(std::move(values));
  return builder_.AddInput(inputs_.size() - 1, std::nullopt, kind, operations_.GetShape(),
                           kind == ShareKind::kBoolean ? bit_width : 0);
}

Condition SecretRows::AddCondition(const std::vector<bool>& values) {
  std::vector<BigInt> bits;
  bits.reserve(values.size());
  for (const bool value : values) {
    bits.emplace_back(value ? 1 : 0);
  }
  return {.terms = {AddInput(ShareKind::kBoolean, bits, 1)}};
}

SecretValue SecretRows::AddColumn(const SqlType& type, const ValueBounds& bounds,
                                  const std::vector<SqlValue>& values, InputForm form) {
  std::vector<BigInt> encodings;
  std::vector<bool> not_null;
  for (const SqlValue& value : values) {
    const bool is_arbitrary = IsNull(value) && !form.are_nulls_zero;
    encodings.push_back(is_arbitrary ? BigInt(-1 - 7919 * static_cast<int64_t>(encodings.size()))
                                     : EncodeValue(value, type, bounds).value());
    not_null.push_back(!IsNull(value));
  }
  SecretValue column{
      .type = type, .bounds = bounds, .not_null = bounds.is_nullable ? AddCondition(not_null) : Condition{}};
  const ShareKind kind = IsExactType(type) ? form.kind : ShareKind::kBoolean;
  (kind == ShareKind::kBoolean ? column.bits : column.arithmetic) =
      AddInput(kind, encodings, GetEncodedRange(type, bounds).GetBitWidth());
  column.zero_unless = form.are_nulls_zero ? column.not_null : Condition{};
  return column;
}

HarnessResult SecretRows::RunOutputs(const std::vector<ValueId>& outputs) const {
  return RunProgram(builder_.Finish(outputs), [&](size_t input_id, size_t, const Operation& input) {
    return MakeColumn(inputs_[input_id], input.bit_width);
  });
}

std::vector<BigInt> SecretRows::OpenBits(ValueId value) {
  return GetColumnValues(RunOutputs({value}).outputs[0]);
}

OpenedColumn SecretRows::OpenColumn(const SecretValue& value, const Condition& condition) {
  std::vector<ValueId> outputs = {operations_.GetBit(condition), operations_.GetBit(value.not_null),
                                  operations_.GetBit(value.zero_unless), operations_.GetBits(value)};
  if (value.arithmetic) {
    outputs.push_back(
        operations_.GetBits({.type = value.type, .bounds = value.bounds, .arithmetic = value.arithmetic}));
  }
  const HarnessResult result = RunOutputs(outputs);
  OpenedColumn opened{.cost = result.cost};
  for (size_t row = 0; row < operations_.GetShape().row_count; ++row) {
    const auto get_output = [&](size_t index) { return result.outputs[index].GetValue(row); };
    opened.conditions.push_back(get_output(0) != 0);
    opened.values.emplace_back();
    EXPECT_TRUE(get_output(2) != 0 || (get_output(3) == 0 && get_output(outputs.size() - 1) == 0))
        << "zero_unless fails in row " << row;
    EXPECT_TRUE(value.bounds.is_nullable || get_output(1) != 0) << "unexpected NULL in row " << row;
    if (opened.conditions.back() || get_output(1) == 0) {
      continue;
    }
    const SqlValue& decoded = opened.values.back() = DecodeValue(get_output(3), value.type, value.bounds);
    EXPECT_EQ(get_output(3), get_output(outputs.size() - 1)) << "the two forms differ in row " << row;
    EXPECT_TRUE(EncodeValue(decoded, value.type, value.bounds)) << "row " << row << " is out of bounds";
    EXPECT_TRUE(!value.bounds.domain || std::ranges::binary_search(*value.bounds.domain, decoded))
        << "row " << row << " is outside the domain";
  }
  return opened;
}

ValueBounds MakeDomainBounds(const std::vector<SqlValue>& members) {
  ValueBounds bounds = GetConstantBounds({});
  for (const SqlValue& member : members) {
    bounds = UniteBounds(bounds, GetConstantBounds(member));
  }
  return bounds;
}

}  // namespace tercet
