#include "local/ingest/parquet/parquet_reader.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "catalog/schema.h"
#include "common/encoding.h"
#include "local/columnar/bit_packing.h"
#include "local/columnar/thrift_compact.h"

namespace tercet {
namespace {

using testing::HasSubstr;

class ParquetSourceReaderTest : public testing::Test {
 protected:
  // The first value of column v as text, or the message of the UserError.
  std::string ReadValue(const std::string& type, const std::string& original_path = "") {
    const TableDefinition table = ParseSchema(fmt::format("CREATE TABLE t (v {})", type)).at("t");
    try {
      const SourceFile file = InspectSourceFile(table, path_, {}, {original_path});
      const std::string sql =
          "SELECT coalesce(column_0::VARCHAR, 'NULL') FROM " + FormatSourceRows(database_, table, file);
      return std::get<std::string>(database_.GetConnection().QueryRows(sql).rows.at(0)[0]);
    } catch (const UserError& error) {
      return error.what();
    }
  }

  void WriteRow(const std::string& select_list, const std::string& options = "FORMAT parquet") {
    database_.GetConnection().Execute(
        fmt::format("COPY (SELECT {}) TO {} ({})", select_list, QuoteString(path_.string()), options));
  }

  void WriteUtcNanoseconds(int64_t nanoseconds) {
    constexpr int kInt64 = 2;
    const ThriftStruct unit = ThriftStruct().AddStruct(3, ThriftStruct());
    const ThriftStruct type =
        ThriftStruct().AddStruct(8, ThriftStruct().AddBoolean(1, true).AddStruct(2, unit));
    std::string value;
    AppendInteger(value, nanoseconds);
    WritePlainValue(kInt64, ThriftStruct().AddStruct(10, type), value);
  }

  void ReplaceBytes(const std::string& old_bytes, const std::string& new_bytes) {
    std::string bytes = ReadFile(path_);
    for (size_t index = 0; (index = bytes.find(old_bytes, index)) != std::string::npos;)
      bytes.replace(index, old_bytes.size(), new_bytes);
    WriteFileAtomically(path_, bytes);
  }

  // A value on 1970-01-01.
  void WriteInt96(int64_t nanoseconds) {
    constexpr int kInt96 = 3;
    std::string value;
    AppendInteger(value, nanoseconds);
    AppendInteger<int32_t>(value, 2'440'588);
    WritePlainValue(kInt96, ThriftStruct(), value);
  }

  // A file with one required value, for the types that DuckDB cannot write. `element` has the optional fields
  // of the column's SchemaElement.
  void WritePlainValue(int physical_type, ThriftStruct element, const std::string& value) {
    const std::string page =
        ThriftStruct()
            .AddInt32(1, 0)
            .AddInt32(2, std::ssize(value))
            .AddInt32(3, std::ssize(value))
            .AddStruct(5, ThriftStruct().AddInt32(1, 1).AddInt32(2, 0).AddInt32(3, 3).AddInt32(4, 3))
            .GetBytes() +
        value;
    ThriftStruct metadata;
    metadata.AddInt32(1, physical_type)
        .AddList(2, ThriftType::kInt32, {})
        .AddList(3, ThriftType::kBinary, {"v"})
        .AddInt32(4, 0);
    metadata.AddInt64(5, 1).AddInt64(6, page.size()).AddInt64(7, page.size()).AddInt64(9, 4);
    const std::string chunk = ThriftStruct().AddInt64(2, 0).AddStruct(3, metadata).GetBytes();
    const std::string row_group =
        ThriftStruct().AddList(1, ThriftType::kStruct, {chunk}).AddInt64(2, 0).AddInt64(3, 1).GetBytes();
    const std::vector<std::string> schema = {
        ThriftStruct().AddBinary(4, "schema").AddInt32(5, 1).GetBytes(),
        element.AddInt32(1, physical_type).AddInt32(3, 0).AddBinary(4, "v").GetBytes()};
    std::string footer = ThriftStruct()
                             .AddInt32(1, 1)
                             .AddList(2, ThriftType::kStruct, schema)
                             .AddInt64(3, 1)
                             .AddList(4, ThriftType::kStruct, {row_group})
                             .GetBytes();
    AppendBits(footer, std::vector<int64_t>{std::ssize(footer)}, 0, 32);
    WriteFileAtomically(path_, "PAR1" + page + footer + "PAR1");
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.GetPath() / "t.parquet";
  TaskDatabase database_{directory_.GetPath(), {}};
};

TEST_F(ParquetSourceReaderTest, ConvertsAWideDecimalToADoubleThatKeepsItsDigits) {
  for (const char* text : {"1234567.0", "-98765432.21", "0.1"}) {
    WriteRow(fmt::format("'{}'::DECIMAL(38,18) AS v", text));
    EXPECT_EQ(ReadValue("DOUBLE"), text);
  }
  WriteRow("'1234567.000000000000000001'::DECIMAL(38,18) AS v");
  EXPECT_THAT(ReadValue("DOUBLE"), HasSubstr("without loss"));
}

TEST_F(ParquetSourceReaderTest, RefusesAnIntegerTextThatAFloatingPointTypeWouldRound) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"9007199254740993", "DOUBLE", "without loss"},
      {"-12345678901234567890", "DOUBLE", "without loss"},
      {"16777217", "FLOAT", "without loss"},
      {"9007199254740994", "DOUBLE", "9007199254740994.0"},
      {"-12345678901234567168", "DOUBLE", "-1.2345678901234567e+19"},
      {"12345678901234567000", "DOUBLE", "1.2345678901234567e+19"},
      {"+0100000000000000000000000", "DOUBLE", "1e+23"},
      {"0.10000000000000001", "DOUBLE", "0.1"},
      {"16777218", "FLOAT", "16777218.0"}};
  for (const auto& [text, type, expected] : cases) {
    WriteRow(fmt::format("'{}' AS v", text));
    EXPECT_THAT(ReadValue(type), testing::EndsWith(expected)) << text;
  }
}

TEST_F(ParquetSourceReaderTest, AcceptsOnlyMidnightInADateText) {
  WriteRow("1 AS other");
  EXPECT_EQ(ReadValue("DATE", "v=2026-01-02T00:00:00/part.parquet"), "2026-01-02");
  EXPECT_THAT(ReadValue("DATE", "v=2026-01-02T00:00:00.5/part.parquet"), HasSubstr("without loss"));
}

TEST_F(ParquetSourceReaderTest, IgnoresAMalformedArrowSchema) {
  for (const char* value : {"", "not base64", "/////wgAAAAEAAAA/////w==", "AAAAAAAAAAAAAAAA"}) {
    WriteRow("7 AS v", fmt::format("FORMAT parquet, KV_METADATA {{'ARROW:schema': '{}'}}", value));
    EXPECT_EQ(ReadValue("INTEGER"), "7") << value;
  }
}

TEST_F(ParquetSourceReaderTest, AcceptsAnotherTypeIfEachValueConvertsExactly) {
  database_.GetConnection().Execute("SET TimeZone = 'Asia/Tokyo'");
  const std::vector<std::array<std::string, 3>> cases = {
      {"NULL", "DATE", "NULL"},
      {"2147483647::BIGINT", "INTEGER", "2147483647"},
      {"1.10::DECIMAL(38,18)", "DECIMAL(5,2)", "1.10"},
      {"1.15::DOUBLE", "DECIMAL(18,2)", "1.15"},
      {"7::DOUBLE", "BIGINT", "7"},
      {"1", "BOOLEAN", "true"},
      {"'2026-02-03 00:00:00'::TIMESTAMP_NS", "DATE", "2026-02-03"},
      {"'2026-02-03 04:05:06+01'::TIMESTAMPTZ", "TIMESTAMP", "2026-02-03 03:05:06"},
      {"'abc'::BLOB", "VARCHAR", "abc"},
      {"''::BLOB", "BLOB", ""},
      {"'2026-02-03'", "DATE", "2026-02-03"}};
  for (const auto& [value, type, expected] : cases) {
    WriteRow(value + " AS v");
    EXPECT_EQ(ReadValue(type), expected);
  }
}

TEST_F(ParquetSourceReaderTest, RefusesAValueThatWouldChange) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"2147483648", "INTEGER"},
      {"1.005", "DECIMAL(5,2)"},
      {"1e16", "BIGINT"},
      {"'nan'::DOUBLE", "INTEGER"},
      {"9007199254740993", "DOUBLE"},
      {"2", "BOOLEAN"},
      {"7", "VARCHAR"},
      {"'1.5'", "INTEGER"},
      {R"('\xFF'::BLOB)", "VARCHAR"},
      {"TIMESTAMP '2026-02-03 00:00:01'", "DATE"},
      {"'2026-02-03 04:05:06.000000001'::TIMESTAMP_NS", "TIMESTAMP"}};
  for (const auto& [value, type] : cases) {
    WriteRow(value + " AS v");
    EXPECT_THAT(ReadValue(type), HasSubstr("in row 1 does not convert")) << value;
  }
}

TEST_F(ParquetSourceReaderTest, RefusesAnInt96OnlyIfItHasNanoseconds) {
  WriteInt96(3'600'000'001'000);
  EXPECT_EQ(ReadValue("TIMESTAMP"), "1970-01-01 01:00:00.000001");
  WriteInt96(3'600'000'001'001);
  EXPECT_THAT(ReadValue("TIMESTAMP"), HasSubstr("row 1 has nanoseconds"));
}

TEST_F(ParquetSourceReaderTest, RefusesAUtcTimestampOnlyIfItHasNanoseconds) {
  WriteUtcNanoseconds(-1000);
  EXPECT_EQ(ReadValue("TIMESTAMP"), "1969-12-31 23:59:59.999999");
  WriteUtcNanoseconds(5);
  EXPECT_THAT(ReadValue("DATE"), HasSubstr("row 1 has nanoseconds"));
  WriteUtcNanoseconds(INT64_MIN);
  EXPECT_THAT(ReadValue("TIMESTAMP"), HasSubstr("NaT"));
}

TEST_F(ParquetSourceReaderTest, RefusesTheMissingTimeOfFastparquet) {
  for (const char* type : {"TIMESTAMP", "TIMESTAMP_NS"}) {
    WriteRow(fmt::format("'2026-01-02 03:04:05'::{} AS v", type), "COMPRESSION uncompressed");
    ReplaceBytes("DuckDB vers", "fastparquet");
    EXPECT_EQ(ReadValue("TIMESTAMP"), "2026-01-02 03:04:05");
    const int64_t units = 1'767'323'045LL * (type == std::string("TIMESTAMP") ? 1'000'000 : 1'000'000'000);
    const int64_t missing_time = INT64_MIN;
    std::string bytes = ReadFile(path_);  // its statistics stay, since those of pandas omit NaT
    WriteFileAtomically(path_,
                        bytes.replace(bytes.find(ViewBytes(units)), sizeof(units), ViewBytes(missing_time)));
    EXPECT_THAT(ReadValue("TIMESTAMP"), HasSubstr("NaT")) << type;
  }
}

TEST_F(ParquetSourceReaderTest, ValidatesEachStringAmongNulls) {
  for (const char* type : {"VARCHAR", "BLOB"}) {
    WriteRow(fmt::format("if(range % 3 = 1, NULL, 'value number ' || range || '.')::{} AS v FROM range(5000)",
                         type),
             "PARQUET_VERSION v2, COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0");
    EXPECT_EQ(ReadValue("VARCHAR"), "value number 0.");
    ReplaceBytes("3002.v", "3002\xC3\xA9");
    EXPECT_THAT(ReadValue("VARCHAR"), HasSubstr("in row 3003")) << type;
  }
}

TEST_F(ParquetSourceReaderTest, RefusesAnyChangedRowCountThatWouldDropRows) {
  WriteRow("range AS v FROM range(33)", "COMPRESSION uncompressed");
  const std::string bytes = ReadFile(path_);
  const std::string count_field = "\x16\x42";  // an i64 field of 33
  size_t refusal_count = 0;
  for (size_t index = 0; (index = bytes.find(count_field, index)) != std::string::npos; ++index) {
    WriteFileAtomically(path_, std::string(bytes).replace(index + 1, 1, 1, 0x40));
    try {
      EXPECT_EQ(InspectSourceFile(ParseSchema("CREATE TABLE t (v BIGINT)").at("t"), path_).row_count, 33);
    } catch (const UserError&) {
      ++refusal_count;
    }
  }
  EXPECT_EQ(refusal_count, 2);  // of the column chunk and of the row group
}

TEST_F(ParquetSourceReaderTest, MatchesColumnsByTheirNamesInTheFile) {
  WriteRow("{v: [1], w: 2} AS nested, 3 AS xyz1, 4 AS xyz2, 5 AS v");
  ReplaceBytes("xyz2", "XYZ1");
  EXPECT_EQ(ReadValue("INTEGER"), "5");
  WriteRow("1 AS v, 2 AS w");
  ReplaceBytes("\x01w", "\x01V");
  EXPECT_THAT(ReadValue("INTEGER"), HasSubstr("column v is repeated"));
}

TEST_F(ParquetSourceReaderTest, RefusesAnAncientValueOfTheLegacyCalendar) {
  const auto read_value = [&](const std::string& value, const std::string& metadata) {
    WriteRow(value + " AS v", "KV_METADATA {" + metadata + "}");
    return ReadValue("TIMESTAMP");
  };
  for (const char* metadata : {"'org.apache.spark.version': '2.4.8'", "'org.apache.spark.legacyDateTime': ''",
                               "'writer.date.proleptic': 'false'"}) {
    EXPECT_THAT(read_value("TIMESTAMP '1000-01-01'", metadata), HasSubstr("legacy calendar"));
    EXPECT_EQ(read_value("DATE '1582-10-15'", metadata), "1582-10-15 00:00:00");
  }
  EXPECT_EQ(read_value("DATE '0001-01-01'", "'org.apache.spark.version': '3.5.1'"), "0001-01-01 00:00:00");
}

TEST_F(ParquetSourceReaderTest, ReadsAMissingColumnFromThePartitionDirectory) {
  WriteRow("1 AS other");
  EXPECT_EQ(ReadValue("VARCHAR", "export/V=a%2Fb/x=1/t.parquet"), "a/b");
  EXPECT_EQ(ReadValue("INTEGER", "v=01/t.parquet"), "1");
  EXPECT_EQ(ReadValue("DATE", "v=__HIVE_DEFAULT_PARTITION__/t.parquet"), "NULL");
  EXPECT_THAT(ReadValue("DATE", "v=2026-02-30/t.parquet"), HasSubstr("does not convert"));
}

TEST_F(ParquetSourceReaderTest, DoesNotDecodeAPartitionValueOfFastparquet) {
  WriteRow("1 AS other", R"(KV_METADATA {pandas: '{"partition_columns": [{"name": "V"}]}'})");
  EXPECT_EQ(ReadValue("VARCHAR", "V=A%41/t.parquet"), "AA");
  ReplaceBytes("DuckDB vers", "fastparquet");
  EXPECT_EQ(ReadValue("VARCHAR", "V=A%41/t.parquet"), "A%41");
  WriteRow("1 AS other", R"(KV_METADATA {pandas: '{"partition_columns": []}'})");
  ReplaceBytes("DuckDB vers", "fastparquet");
  EXPECT_EQ(ReadValue("VARCHAR", "V=A%41/t.parquet"), "AA");
}

TEST_F(ParquetSourceReaderTest, ConvertsTrueOnlyToADecimalThatHoldsOne) {
  WriteRow("TRUE AS v");
  EXPECT_EQ(ReadValue("DECIMAL(3,2)"), "1.00");
  EXPECT_THAT(ReadValue("DECIMAL(2,2)"), HasSubstr("does not convert"));
}

TEST_F(ParquetSourceReaderTest, RefusesAConcatenationOfFiles) {
  WriteRow("'PAR1PAR1' AS v");
  EXPECT_EQ(ReadValue("VARCHAR"), "PAR1PAR1");
  const std::string first_part = ReadFile(path_);
  for (const char* select_list : {"'PAR1PAR2' AS v", "'x' AS v LIMIT 0"}) {
    WriteRow(select_list);
    WriteFileAtomically(path_, first_part + ReadFile(path_));
    EXPECT_THAT(ReadValue("VARCHAR"), HasSubstr("concatenation"));
  }
}

TEST_F(ParquetSourceReaderTest, RefusesADecimalOfMoreThan38Digits) {
  constexpr int kFixedLength = 7;
  constexpr int kDecimal = 5;
  const auto write_decimal = [&](int precision, int byte_count) {
    WritePlainValue(
        kFixedLength,
        ThriftStruct().AddInt32(2, byte_count).AddInt32(6, kDecimal).AddInt32(7, 2).AddInt32(8, precision),
        std::string(byte_count - 1, '\0') + "\x96");
  };
  write_decimal(38, 16);
  EXPECT_EQ(ReadValue("DECIMAL(18,2)"), "1.50");
  write_decimal(55, 23);
  EXPECT_THAT(ReadValue("DECIMAL(18,2)"), HasSubstr("column v is a DECIMAL of 55 digits"));
}

}  // namespace
}  // namespace tercet
