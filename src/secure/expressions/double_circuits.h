// The floating-point steps of DuckDB 1.5.1's casts, in DuckDB's order and with its
// intermediate roundings, so that results agree bit for bit (I9).
#pragma once

#include "common/sql_type.h"
#include "mpc/circuits/float_conversion.h"

namespace tercet {

bool IsStoredAsHugeint(const SqlType& type);
// DuckDB averages arguments of up to 16 bits in double, and all others in long double.
size_t GetAveragePrecision(const SqlType& argument_type);
// The value of the literal 1e`exponent`.
double GetDoublePowerOfTen(int exponent);

// An integer word of a circuit.
struct IntegerWord {
  Word bits;
  bool is_signed = false;
};

// `value` is the unscaled integer of the BOOLEAN, integer or DECIMAL `type`.
Float CastToDouble(CircuitBuilder& builder, const IntegerWord& value, const SqlType& type);
double CastConstantToDouble(const BigInt& value, const SqlType& type);
// For a DECIMAL, `value` is already multiplied by 10^scale. The result has GetTypeRange(type).GetBitWidth()
// bits.
CheckedWord CastFromDouble(CircuitBuilder& builder, const Float& value, const SqlType& type);

}  // namespace tercet
