#include "local/query/sparse_column.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tercet {
namespace {

TEST(SparseColumnTest, KeepsTheLastValueOfEachRow) {
  std::mt19937 generator(1);
  for (const uint32_t row_count : {uint32_t{300}, UINT32_MAX}) {
    std::string column;
    std::map<uint32_t, std::string> expected;
    for (int record = 0; record < 500; ++record) {
      const uint32_t row = generator() % row_count;
      std::string value(200, '\0');
      value[generator() % 3 * 99] = '\xFF';
      AppendSparseValue(column, row, expected[row] = value);
    }
    std::map<uint32_t, std::string> actual;
    VisitSparseValues(PackSparseColumn(column, 200), 200,
                      [&](uint32_t row, std::string_view value) { actual[row] = value; });
    EXPECT_EQ(actual, expected);
  }
}

TEST(SparseColumnTest, PacksAnIndicatorIntoOneBytePerRow) {
  std::string column;
  for (uint32_t row = 1000; row-- > 0;) AppendSparseValue(column, 3 * row, "\1");
  EXPECT_EQ(PackSparseColumn(column, 1).size(), 1002);
}

}  // namespace
}  // namespace tercet
