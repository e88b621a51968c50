// Counts the seeded ordinary files that a sign of a footer refuses (journal/csv_input.md).
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "tests/local/support/csv_reading.h"

namespace tercet {
namespace {

constexpr int kFileCount = 1;  // per table and row count
constexpr std::array kRowCounts = {20, 200};

struct Table {
  const char* columns;
  const char* header;
  const char* row_format;  // of the arguments in GenerateFile
};

constexpr auto kTables = std::to_array<Table>({
    {"name VARCHAR, amount DECIMAL(12,2)", "name,amount", "A{1},1{2}"},
    {"name VARCHAR, percentage INTEGER", "name,percentage", "A{1},{3}"},
    {"name VARCHAR, rating INTEGER", "name,rating", "{1},{4}"},
    {"id INTEGER, name VARCHAR, amount DECIMAL(12,2)", "id,name,amount", "{0},{1},{2}"},
    {"id VARCHAR, name VARCHAR, rating INTEGER, amount DECIMAL(12,2)", "id,name,rating,amount",
     "L{0},{1},{4},{2}"},
});

// A tenth of the names and amounts are empty.
std::string GenerateFile(const Table& table, int row_count, std::mt19937_64& random) {
  constexpr std::array kNames = {"Ann", "Bo",    "Carla Diaz", "Dmitri",    "Acme Ltd",
                                 "Eve", "Farid", "Gita",       "Studio 54", ""};
  std::string text = table.header;
  for (int row = 0; row < row_count; ++row) {
    const std::array draws = {random(), random(), random(), random(), random()};
    const uint64_t cents = (draws[0] % 10'000'000) >> (draws[1] % 10);
    const std::string amount = draws[1] % 10 == 0 ? "" : fmt::format("{}.{:02}", cents / 100, cents % 100);
    text += "\n" + fmt::format(fmt::runtime(table.row_format), row, kNames[draws[2] % kNames.size()], amount,
                               1 + draws[3] % 100, 1 + draws[4] % 5);
  }
  return text;
}

TEST(CsvFalseRefusalTest, LoadsOrdinaryFilesWithoutADeclaration) {
  std::mt19937_64 random(1);
  for (const Table& table : kTables) {
    for (const int row_count : kRowCounts) {
      for (int file = 0; file < kFileCount; ++file)
        EXPECT_THAT(ReadCsv(table.columns, GenerateFile(table, row_count, random)), HasRowCount(row_count))
            << table.header;
    }
  }
}

}  // namespace
}  // namespace tercet
