#include "server/answers/answer_packer.h"

#include <fmt/format.h>

namespace tercet {
namespace {

std::vector<uint8_t> PackRow(SqlRow row) {
  RowSet rows;
  rows.rows.push_back(std::move(row));
  return PackedRows(rows).bytes;
}

bool ExceedsBytes(const std::vector<OutputColumn>& columns, const ClearColumn& output, uint64_t max_bytes) {
  if (output.row_count * GetMaxRowBytes(columns) <= max_bytes) return false;
  uint64_t byte_count = 0;
  VisitAnswerRows(columns, output, [&](SqlRow row) {
    byte_count += PackRow(std::move(row)).size();
    return byte_count <= max_bytes;
  });
  return byte_count > max_bytes;
}

}  // namespace

PackedAnswer PackAnswer(const std::vector<OutputColumn>& columns, const ClearColumn& output,
                        uint64_t max_bytes, const std::function<void(uint64_t)>& before_growth) {
  PackedAnswer answer;
  for (const OutputColumn& column : columns) {
    answer.rows.column_names.push_back(column.name);
    answer.rows.column_types.push_back(column.type);
  }
  if (ExceedsBytes(columns, output, max_bytes)) {
    answer.error = fmt::format(
        "the answer has more than {} MiB; add a LIMIT, select fewer columns, or shorten strings with left()",
        max_bytes >> 20);
    return answer;
  }
  std::vector<uint8_t>& bytes = answer.rows.bytes;
  answer.error = VisitAnswerRows(columns, output, [&](SqlRow row) {
    const std::vector<uint8_t> row_bytes = PackRow(std::move(row));
    before_growth(bytes.size() + row_bytes.size());
    bytes.insert(bytes.end(), row_bytes.begin(), row_bytes.end());
    return true;
  });
  return answer;
}

}  // namespace tercet
