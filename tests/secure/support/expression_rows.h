// Secret columns from cleartext values, and the opening of results through the three-party harness.
#pragma once

#include <vector>

#include "secure/value_operations.h"
#include "tests/mpc/support/three_party_harness.h"

namespace tercet {

struct InputForm {
  ShareKind kind = ShareKind::kBoolean;  // of exact types; all others are Boolean
  bool are_nulls_zero = false;           // otherwise NULL rows hold arbitrary encodings
};

struct OpenedColumn {
  std::vector<SqlValue> values;
  std::vector<bool> conditions;
  ProgramCost cost;
};

class SecretRows {
 public:
  explicit SecretRows(size_t row_count) : operations_(builder_, {.row_count = row_count}) {}

  const RowOperations& GetOperations() const { return operations_; }
  SecretValue AddColumn(const SqlType& type, const ValueBounds& bounds, const std::vector<SqlValue>& values,
                        InputForm form = {});
  Condition AddCondition(const std::vector<bool>& values);

  // Opens `value` and `condition`. In rows where `condition` fails, also expects that `value` keeps the
  // promises of its bounds and of `zero_unless`; the other rows come out as NULL.
  OpenedColumn OpenColumn(const SecretValue& value, const Condition& condition = kFalseCondition);
  std::vector<BigInt> OpenBits(ValueId value);

 private:
  ValueId AddInput(ShareKind kind, std::vector<BigInt> values, size_t bit_width);
  HarnessResult RunOutputs(const std::vector<ValueId>& outputs) const;

  ProgramBuilder builder_;
  RowOperations operations_;
  std::vector<std::vector<BigInt>> inputs_;
};

// Bounds whose domain is `members`, which are sorted strings or integers.
ValueBounds MakeDomainBounds(const std::vector<SqlValue>& members);

}  // namespace tercet
