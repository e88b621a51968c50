#include "catalog/catalog.h"

#include <bit>

namespace tercet {

uint64_t RoundCountBound(uint64_t count) {
  constexpr uint64_t kMinimumBound = 256;
  constexpr int kSignificantBits = 4;
  if (count <= kMinimumBound) return kMinimumBound;
  const uint64_t low_bits = (uint64_t{1} << (std::bit_width(count) - kSignificantBits)) - 1;
  return count > UINT64_MAX - low_bits ? UINT64_MAX : (count + low_bits) & ~low_bits;
}

std::optional<std::vector<SqlValue>> Catalog::GetDomain(const ColumnReference& column) const {
  const ColumnDefinition& definition = federation.tables.at(column.table).columns.at(column.column);
  if (!definition.domain_source) return definition.domain_values;
  const auto source = public_rows.find(definition.domain_source->table);
  if (source == public_rows.end()) return std::nullopt;
  std::set<SqlValue> values;
  for (const SqlRow& row : source->second) {
    const SqlValue& value = row.at(definition.domain_source->column);
    // The source column may have a wider integer type.
    const auto* exact = std::get_if<BigInt>(&value);
    if (exact != nullptr && !GetTypeRange(definition.type).Contains({*exact, *exact})) continue;
    if (!IsNull(value)) values.insert(value);
  }
  return std::vector(values.begin(), values.end());
}

}  // namespace tercet
