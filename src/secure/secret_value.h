// A column of a secret table, as values of the program under construction.
#pragma once

#include <optional>
#include <set>

#include "mpc/program_builder.h"
#include "plan/value_bounds.h"

namespace tercet {

// A conjunction of one-plane Boolean values of one shape. Keeping the terms apart shows when one
// condition implies another, which saves multiplications.
struct Condition {
  bool is_false = false;
  std::set<ValueId> terms;  // empty: true

  auto operator<=>(const Condition&) const = default;
  bool IsTrue() const { return !is_false && terms.empty(); }
};

inline const Condition kFalseCondition{.is_false = true};

// Either `constant` is set, or at least one of `arithmetic` and `bits`; both hold the encoding that
// `bounds` defines. In a NULL or invalid row the value is arbitrary unless `zero_unless` says otherwise.
struct SecretValue {
  SqlType type;
  ValueBounds bounds;
  std::optional<SqlValue> constant;
  std::optional<ValueId> arithmetic;  // exact types only
  std::optional<ValueId> bits;        // GetEncodedRange(type, bounds).GetBitWidth() planes
  Condition not_null;
  // The encoding is zero in every row in which one of these terms is 0. For a sum, that excludes the rows
  // that
  // stand for no group, which a further term of the validity rejects.
  Condition zero_unless;
};

}  // namespace tercet
