// The floating-point steps of DuckDB 1.5.1's casts, in DuckDB's order and with its
// intermediate roundings, so that results agree bit for bit (I9).
#pragma once

#include "common/sql_type.h"
#include "mpc/circuits/float_conversion.h"

namespace tercet {

// The widest DECIMALs that DuckDB stores in 16 and in 64 bits.
inline constexpr int kMaxInt16Precision = 4;
inline constexpr int kMaxInt64Precision = 18;

bool IsStoredAsHugeint(const SqlType& type);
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
