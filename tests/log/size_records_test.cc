#include "log/size_records.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

TEST(SizeRecordsTest, BoundEndsOnceItsOwnerHasAPartOfAnotherTable) {
  SizeRecord record;
  record.versions = {{"loans", 3}};
  record.sizes = {{"union/rows", {"loans"}, 65'536}};
  LogEntry entry;
  entry.statement.author = "north";
  entry.position.index = 5;
  SizeRecords records;
  records.ApplyRecord(entry, record);

  const SizeBounds expected = {{"union/rows", {{"north", 65'536}}}};
  EXPECT_EQ(records.SelectBounds({{"loans", {{"north", 3}}}, {"bonds", {{"south", 4}}}}, 9), expected);
  EXPECT_THAT(records.SelectBounds({{"loans", {{"north", 3}}}, {"bonds", {{"north", 8}, {"south", 4}}}}, 9),
              testing::IsEmpty());
}

}  // namespace
}  // namespace tercet
