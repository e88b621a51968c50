#include "secure/aggregates/group_codes.h"

namespace tercet {

GroupCodes EncodeGroups(const RowOperations& rows, const Block& block, const std::vector<ColumnId>& columns,
                        const BoundsByColumn& bounds) {
  std::vector<LookupEntry> entries = {{0, 0}};
  std::vector<ValueId> planes;
  size_t key_width = 0;
  for (const ColumnId column : columns) {
    const ValueBounds& column_bounds = bounds.at(column);
    const SecretValue value = rows.Reencode(block.columns.at(column), column_bounds);
    const ValueId not_null = rows.GetBit(value.not_null);
    planes.push_back(rows.GetBuilder().AddMask(not_null, rows.GetBits(value)));
    const size_t value_width = rows.GetBuilder().GetBitWidth(planes.back());
    const size_t null_width = column_bounds.is_nullable ? 1 : 0;
    if (null_width > 0) planes.push_back(not_null);
    std::vector<LookupEntry> refined;
    for (const auto& [key, number] : entries) {
      for (const SqlValue& member : ListPossibleValues(column_bounds)) {
        const BigInt code = IsNull(member) ? BigInt(0)
                                           : BigInt((EncodeValue(member, value.type, column_bounds).value() &
                                                     (GetPowerOfTwo(value_width) - 1)) +
                                                    (BigInt(null_width) << value_width));
        refined.push_back({key + (code << key_width), refined.size() + 1});
      }
    }
    entries = std::move(refined);
    key_width += value_width + null_width;
  }
  return {rows.ConcatenateBits(planes), entries};
}

}  // namespace tercet
