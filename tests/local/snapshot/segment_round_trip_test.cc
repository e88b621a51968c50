// Values pass through row streams and the Parquet writer, and DuckDB reads them back.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/error.h"
#include "local/columnar/key_fingerprints.h"
#include "tests/local/support/example_federation.h"
#include "tests/local/support/test_federation.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kOneOwner = "[tables.t]\nowners = [\"a\"]\n";

void ExpectRoundTrip(const std::string& columns, const std::string& declarations, const std::string& query) {
  const std::string schema = fmt::format("CREATE TABLE t ({});", columns);
  TestFederation federation(MakeFederation(schema, kOneOwner + declarations), 2);
  federation.AddQuery("t", "a", query);
  DuckDbConnection connection(DuckDbDatabase({.enable_external_access = true}));
  connection.Execute(schema + "INSERT INTO t " + query);
  const auto subtract_rows = [&](const std::string& left, const std::string& right) {
    return connection
        .QueryRows(fmt::format(
            "SELECT r::VARCHAR FROM {} AS r EXCEPT ALL SELECT r::VARCHAR FROM {} AS r ORDER BY 1 LIMIT 1",
            left, right))
        .rows;
  };
  EXPECT_THAT(subtract_rows(federation.FormatSnapshotRows("t", "a"), "t"), testing::IsEmpty());
  EXPECT_THAT(subtract_rows("t", federation.FormatSnapshotRows("t", "a")), testing::IsEmpty());
}

TEST(SegmentRoundTripTest, KeepsTheExtremeValuesOfEachType) {
  const std::map<std::string, std::string> values = {
      {"BOOLEAN", "'true', 'false'"},
      {"TINYINT", "'-128', '127'"},
      {"UTINYINT", "'0', '255'"},
      {"SMALLINT", "'-32768', '32767'"},
      {"USMALLINT", "'0', '65535'"},
      {"INTEGER", "'-2147483648', '2147483647', '0', '-1'"},
      {"UINTEGER", "'0', '4294967295', '2147483648'"},
      {"BIGINT", "'-9223372036854775808', '9223372036854775807', '0', '-1'"},
      {"UBIGINT", "'0', '18446744073709551615', '9223372036854775808'"},
      {"HUGEINT", "'-' || repeat('9', 38), '1'"},
      {"DECIMAL(4,1)", "'-999.9', '999.9'"},
      {"DECIMAL(9,9)", "'-0.999999999', '0.999999999'"},
      {"DECIMAL(10,0)", "'-9999999999', '9999999999'"},
      {"DECIMAL(18,2)", "'-9999999999999999.99', '9999999999999999.99'"},
      {"DECIMAL(38,0)", "'-' || repeat('9', 38), repeat('9', 38), '0', '-1', '127', '128', '-128', '-129'"},
      {"DATE", "'-infinity', 'infinity', '0001-01-01', '2026-02-28'"},
      {"TIMESTAMP", "'-infinity', 'infinity', '1969-12-31 23:59:59.999999'"},
      {"DOUBLE", "'nan', '-inf', '-0.0', '1e-320'"},
      {"FLOAT", "'0.1', 'nan'"},
      {"INTERVAL", "'1 month', '30 days 1 millisecond'"},
      {"VARCHAR", "'', 'a' || chr(0), repeat('\u20ac', 300)"}};
  std::vector<std::string> columns;
  std::vector<std::string> items;
  for (const auto& [type, list] : values) {
    columns.push_back(fmt::format("c{} {}", items.size(), type));
    items.push_back(fmt::format("[{}][1 + (hash(range, {}) % 9)::INTEGER]", list, items.size()));
  }
  for (const size_t row_count : {1, 2, 130, 5000})
    ExpectRoundTrip(JoinSql(columns), "", fmt::format("SELECT {} FROM range({})", JoinSql(items), row_count));
}

TEST(SegmentRoundTripTest, KeepsEveryBitWidthAndRunLengthAcrossRowGroups) {
  ExpectRoundTrip(
      "k VARCHAR, a BIGINT, b INTEGER, c VARCHAR, d DATE, e VARCHAR", "",
      "SELECT 'k' || range // (1 + range // 9000), (hash(range) >> (1 + range // 4000 % 63))::BIGINT, "
      "if(range % 97 < 40, NULL, hash(range) >> (33 + range // 4000 % 31)), range, NULL, NULL FROM "
      "range(260000)");
  ExpectRoundTrip("k VARCHAR, n BIGINT NOT NULL", "keys = [[\"k\"]]",
                  "SELECT nullif(hash(range) % 3000, 0), range FROM range(20000)");
}

TEST(SegmentRoundTripTest, KeepsOrRefusesADoubleThatDuckDbMisprints) {
  TestFederation federation(MakeFederation("CREATE TABLE t (v DOUBLE[][])", kOneOwner));
  const std::string value = "[[pow(2, 81), pow(2, 807), 0.1, NULL, 'nan'::DOUBLE], NULL, []]";
  federation.AddQuery("t", "a", "SELECT " + value);
  EXPECT_EQ(DuckDbConnection(DuckDbDatabase({.enable_external_access = true}))
                .QueryRows(fmt::format("SELECT v IS NOT DISTINCT FROM {} FROM {}", value,
                                       federation.FormatSnapshotRows("t", "a")))
                .rows,
            std::vector<SqlRow>{{BigInt(1)}});
  EXPECT_THAT([] { ExpectRoundTrip("v STRUCT(x DOUBLE)", "", "SELECT {x: pow(2, 81)}"); },
              ThrowsMessage<UserError>(HasSubstr("cannot be stored exactly")));
}

TEST(SegmentRoundTripTest, KeepsValuesThatAreStoredAsText) {
  ExpectRoundTrip(
      "a VARCHAR[], b BLOB, c MAP(VARCHAR, INTEGER), d TIME, e UUID", "",
      R"(SELECT ['', 'NULL', NULL, ' a, ''b'' ', '\', '[x]'], b::BLOB, MAP {'k=1': 2}, TIME '24:00', )"
      R"(uuid '00000000-0000-0000-0000-000000000001' FROM unnest(['', '\x00\xFF', NULL]) AS blobs(b))");
}

void AddUniqueRows(const std::string& columns, const std::string& query) {
  TestFederation(
      MakeFederation(fmt::format("CREATE TABLE t ({})", columns), kOneOwner + "unique = [[\"k\"]]"))
      .AddQuery("t", "a", query);
}

TEST(UniqueKeyTest, AcceptsDistinctValuesWithEqualFingerprints) {
  EXPECT_NO_THROW(AddUniqueRows("k BIGINT", fmt::format("VALUES (NULL), ({})", kNullFingerprint)));
}

TEST(UniqueKeyTest, RefusesEqualValuesWithDifferentRepresentations) {
  for (const auto& [type, rows] : std::map<std::string, std::string>{{"DOUBLE", "('0.0'), ('-0.0')"},
                                                                     {"INTERVAL", "('1 month'), ('30 days')"},
                                                                     {"VARCHAR", "(NULL), (''), (NULL)"}}) {
    EXPECT_THAT([&] { AddUniqueRows("k " + type, "VALUES " + rows); },
                ThrowsMessage<UserError>(HasSubstr("more than once")))
        << type;
  }
}

TEST(UniqueKeyTest, BoundsHashCollisions) {
  EXPECT_EQ(BoundHashCollisions(5000), 0);
  EXPECT_EQ(BoundHashCollisions(1'000'000), 1);
  EXPECT_EQ(BoundHashCollisions(1'000'000'000), 5);
}

}  // namespace
}  // namespace tercet
