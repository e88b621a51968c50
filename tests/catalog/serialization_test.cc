#include "catalog/serialization.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "common/error.h"

namespace tercet {
namespace {

TEST(SerializationTest, RoundTripsRows) {
  const std::vector<SqlRow> rows = {{SqlValue(), BigInt(-GetPowerOfTwo(127)), std::string("12")},
                                    {0.1, 5e-324, -std::numeric_limits<double>::infinity()},
                                    {}};
  EXPECT_EQ(nlohmann::json::parse(nlohmann::json(rows).dump()).get<std::vector<SqlRow>>(), rows);
}

TEST(SerializationTest, KeepsTheTextOnWhichDomainHashesDepend) {
  const std::vector<SqlRow> rows = {{100000.0, 0.25, BigInt(7), std::string("a")}};
  EXPECT_EQ(nlohmann::json(rows).dump(), R"([[{"double":"1e+05"},{"double":"0.25"},{"integer":"7"},"a"]])");
}

TEST(SerializationTest, RoundTripsAManifest) {
  const Manifest manifest{.row_bound = 288, .key_bounds = {256}, .columns = {{20, false}, {0, true}}};
  const auto copy = nlohmann::json(manifest).get<Manifest>();
  EXPECT_EQ(copy.row_bound, 288);
  EXPECT_EQ(copy.key_bounds, manifest.key_bounds);
  EXPECT_EQ(copy.columns.at(0).max_length, 20);
  EXPECT_TRUE(copy.columns.at(1).has_few_values);
}

TEST(SerializationTest, RefusesMalformedValues) {
  for (const char* text : {"{}", "[1]", "1", R"({"integer": "1x"})", R"({"double": ""})"}) {
    EXPECT_THROW(DeserializeValue(nlohmann::json::parse(text)), UserError) << text;
  }
}

}  // namespace
}  // namespace tercet
