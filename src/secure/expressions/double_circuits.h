// The floating-point steps of DuckDB 1.5.1's casts, ROUND and AVG, in DuckDB's order and with its
// intermediate roundings, so that results agree bit for bit (I9).
#pragma once

#include "common/sql_type.h"
#include "mpc/circuits/float_conversion.h"

namespace tercet {

// An integer word of a circuit.
struct IntegerWord {
  Word bits;
  bool is_signed = false;
};

// `value` is the unscaled integer of the BOOLEAN, integer or DECIMAL `type`.
Float CastToDouble(CircuitBuilder& builder, const IntegerWord& value, const SqlType& type);
// The result has GetTypeRange(type).GetBitWidth() bits.
CheckedWord CastFromDouble(CircuitBuilder& builder, const Float& value, const SqlType& type);
// round(value, digit_count) or trunc(value, digit_count).
Float RoundToDigits(CircuitBuilder& builder, const Float& value, int digit_count, Rounding rounding);
// The average of `count` values of `argument_type` whose unscaled integers add up to `sum`.
Float ComputeAverage(CircuitBuilder& builder, const IntegerWord& sum, const IntegerWord& count,
                     const SqlType& argument_type);

}  // namespace tercet
