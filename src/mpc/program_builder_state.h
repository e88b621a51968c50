// The hash-consed operations of a ProgramBuilder, with their limits and operand checks. For its source only.
#pragma once

#include <fmt/format.h>

#include <map>
#include <unordered_map>
#include <utility>

#include "common/error.h"
#include "mpc/circuit_schedule.h"
#include "mpc/operation_encoding.h"
#include "mpc/program_builder.h"

namespace tercet {

struct ProgramBuilder::State {
  static void CheckShape(Shape shape) {
    Check(shape.partition_count > 0 && shape.row_count > 0, "a value's partition_count or row_count is 0");
    if (shape.row_count <= UINT32_MAX) return;
    throw UserError(fmt::format(
        "the plan needs {} padded rows in one partition, more than the limit of {}; aggregate before a "
        "many-to-many join, or declare `keys` or `unique` for its columns in the federation file",
        shape.row_count, UINT32_MAX));
  }

  struct Budget {
    void Consume(uint64_t count, std::string_view unit) {
      used += count;
      if (used <= limit) return;
      throw UserError(fmt::format(
          "the query needs more than {} {}; split it into queries with fewer columns, joins or grouping sets",
          limit, unit));
    }

    uint64_t limit = UINT64_MAX;
    uint64_t used = 0;
  };

  Budget operation_budget;
  Budget gate_budget;
  uint32_t label = 0;
  uint64_t charged_work = 0;

  // Invalidates references to operations.
  ValueId InternOperation(Operation operation) {
    CheckShape(operation.shape);
    operation_budget.Consume(1, "operations on shares");
    if (operation.kind == ShareKind::kArithmetic) operation.bit_width = 0;
    if (operation.kind == ShareKind::kPermutation)
      operation.bit_width = GetIndexBitWidth(operation.shape.row_count);
    std::string key;
    EncodeOperation(key, operation,
                    [](const CircuitSchedule& schedule) { return reinterpret_cast<uintptr_t>(&schedule); });
    const auto [entry, is_new] = operation_index.try_emplace(std::move(key), operations.size());
    operation.label = label;
    if (is_new) operations.push_back(std::move(operation));
    return entry->second;
  }

  // An operation whose result has the kind, shape and bit width of its last operand.
  Operation DeriveOperation(OperationParameters parameters, std::vector<ValueId> operands) const {
    const Operation& model = operations.at(operands.back());
    return {std::move(parameters), std::move(operands), model.kind, model.shape, model.bit_width};
  }

  void CheckOperand(ValueId value, ShareKind kind, Shape shape) const {
    Check(operations.at(value).kind == kind, "an operand has the wrong ShareKind");
    Check(operations[value].shape == shape, "operands differ in shape");
  }
  void CheckKind(ValueId value, ShareKind kind) const {
    CheckOperand(value, kind, operations.at(value).shape);
  }
  void CheckVector(ValueId value) const {
    Check(operations.at(value).kind != ShareKind::kPermutation, "expected an arithmetic or Boolean operand");
  }

  // Null unless `value` is a constant.
  operation::PublicValues GetPublicValues(ValueId value) const {
    const auto* constant = std::get_if<operation::Constant>(&operations.at(value).parameters);
    return constant != nullptr ? constant->values : nullptr;
  }
  // Null unless `value` is a constant that is equal in all rows.
  const BigInt* GetUniformValue(ValueId value) const {
    const operation::PublicValues values = GetPublicValues(value);
    return values && values->size() == 1 ? values->data() : nullptr;
  }

  std::vector<Operation> operations;
  std::vector<int> knowing_parties;  // of a prefix of `operations`
  std::unordered_map<std::string, ValueId> operation_index;
  // By name and input widths. `circuits` has those that this builder has used.
  using CircuitMap = std::unordered_map<std::string, std::shared_ptr<const CircuitSchedule>>;
  CircuitMap circuits;
  CircuitMap imported_circuits;
  std::unordered_map<ValueId, ValueId> arithmetic_equivalents;
  std::unordered_map<ValueId, ValueId> indicated_bits;  // the inverse, for equivalents of unsigned bits
  std::map<std::pair<std::string, std::vector<ValueId>>, std::vector<ValueId>> cached_groups;
};

}  // namespace tercet
