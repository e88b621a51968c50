// What is publicly known about the values of a column, and the bit encoding that follows from it.
#pragma once

#include <memory>
#include <vector>

#include "common/sql_type.h"
#include "plan/double_bounds.h"

namespace tercet {

// Sorted, distinct and without NULL.
using Domain = std::shared_ptr<const std::vector<SqlValue>>;

struct ValueBounds {
  bool is_nullable = true;
  Range range;            // exact types; of a list, the number of its elements
  size_t max_length = 0;  // VARCHAR, in bytes; of a list, the total of its elements
  Domain domain;          // every possible non-NULL value, if they are few and public; else null
  DoubleBounds real;      // DOUBLE
  // `max_length` is only the capacity of the encoding. An owner checks it when it encodes the value.
  bool is_length_assumed = false;
  // The bounds omit the values that raise an error, such as those beyond the type's range. They hold only if
  // the value is computed, so they must not replace it, or a condition on it, by a constant.
  bool assumes_no_error = false;
};

ValueBounds GetConstantBounds(const SqlValue& value);
// Bounds that admit the values of both.
ValueBounds UniteBounds(const ValueBounds& left, const ValueBounds& right);

// The encoding of a non-NULL value as an integer. NULL and padding are encoded as 0.
//   exact types:            the integer itself
//   VARCHAR with a domain:  the index in the domain
//   other VARCHAR:          the bytes, big-endian, zero-padded to max_length, then the length
//   DOUBLE:                 the IEEE 754 bits; a NaN is quiet, keeps its sign and has no payload
// Except for DOUBLE, the integers are ordered as the values are.
Range GetEncodedRange(const SqlType& type, const ValueBounds& bounds);
// std::nullopt if `value` lies outside `bounds`.
std::optional<BigInt> EncodeValue(const SqlValue& value, const SqlType& type, const ValueBounds& bounds);
// `bits` is the encoding modulo 2^GetEncodedRange(type, bounds).GetBitWidth().
SqlValue DecodeValue(const BigInt& bits, const SqlType& type, const ValueBounds& bounds);

}  // namespace tercet
