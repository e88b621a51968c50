#include "secure/equality_key.h"

#include <fmt/format.h>

#include <bit>

#include "common/crypto.h"
#include "common/security_parameters.h"
#include "mpc/circuits/circuit_builder.h"

namespace tercet {
namespace {

// Multiplies the input by a Toeplitz matrix over GF(2) that `seed` selects: a universal hash.
Circuit BuildFingerprintCircuit(uint64_t seed, size_t input_width, size_t output_width) {
  std::string diagonals;
  while (8 * diagonals.size() < input_width + output_width) {
    diagonals += ComputeSha256(fmt::format("fingerprint {} {}", seed, diagonals.size()));
  }
  CircuitBuilder circuit;
  const Word input = circuit.AddInput(input_width);
  Word output(output_width, kFalseWire);
  for (size_t row = 0; row < output_width; ++row) {
    for (size_t column = 0; column < input_width; ++column) {
      const size_t diagonal = row + column;
      if ((static_cast<uint8_t>(diagonals[diagonal / 8]) >> (diagonal % 8) & 1) != 0) {
        output[row] = circuit.Xor(output[row], input[column]);
      }
    }
  }
  return circuit.Finish(output);
}

}  // namespace

ValueId BuildEqualityKey(const SecureContext& context, const Block& block,
                         const std::vector<ColumnId>& columns, RowScope scope) {
  ProgramBuilder& builder = context.GetBuilder();
  const RowOperations rows = context.GetRows(block.shape);
  std::vector<ValueId> sort_keys;
  for (const ColumnId column : columns) {
    if (!block.columns.at(column).constant) sort_keys.push_back(rows.GetSortKey(block.columns.at(column)));
  }
  if (sort_keys.empty()) return rows.GetBit({});
  const ValueId key = rows.ConcatenateBits(sort_keys);
  const size_t key_width = builder.GetBitWidth(key);
  const size_t scope_rows =
      scope == RowScope::kTable ? block.shape.GetTotalRowCount() : block.shape.row_count;
  const size_t fingerprint_width =
      kTableSecurityBits + std::bit_width(block.shape.GetTotalRowCount()) + std::bit_width(scope_rows) - 1;
  if (key_width <= fingerprint_width) return key;
  return builder.AddCircuit(
      fmt::format("fingerprint {} {}", context.GetHashSeed(), fingerprint_width), {key},
      [&] { return BuildFingerprintCircuit(context.GetHashSeed(), key_width, fingerprint_width); });
}

}  // namespace tercet
