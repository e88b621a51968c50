#include "catalog/catalog.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(CatalogTest, RoundsCountsUpToFourSignificantBits) {
  EXPECT_EQ(RoundCountBound(0), 256);
  EXPECT_EQ(RoundCountBound(256), 256);
  EXPECT_EQ(RoundCountBound(257), 288);
  EXPECT_EQ(RoundCountBound(288), 288);
  EXPECT_EQ(RoundCountBound(1'000'000), 1'048'576);
  EXPECT_EQ(RoundCountBound(UINT64_MAX - 1), UINT64_MAX);
}

TEST(CatalogTest, ResolvesADomainFromPublicRows) {
  Catalog catalog;
  catalog.federation.tables["t"].columns = {
      {.type = ParseType("TINYINT"), .domain_source = ColumnReference{"codes", 0}}, {.type = kBigintType}};
  EXPECT_EQ(catalog.GetDomain({"t", 0}), std::nullopt);
  catalog.public_rows["codes"] = {{BigInt(7)}, {SqlValue()}, {BigInt(-1)}, {BigInt(7)}, {BigInt(1000)}};
  EXPECT_EQ(catalog.GetDomain({"t", 0}), (std::vector<SqlValue>{BigInt(-1), BigInt(7)}));
  EXPECT_EQ(catalog.GetDomain({"t", 1}), std::nullopt);
}

}  // namespace
}  // namespace tercet
