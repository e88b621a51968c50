#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/schema.h"
#include "common/error.h"
#include "local/ingest/source_reader.h"
#include "tests/local/support/csv_reading.h"

namespace tercet {
namespace {

using ::testing::HasSubstr;

// One column of a file with semicolons, whose values `values` separates by line breaks.
std::string ReadColumn(const std::string& type, const std::string& values, const CsvFormat& format = {}) {
  std::string content = "v;ignored\n";
  for (const char character : values + "\n") content += character == '\n' ? ";x\n" : std::string{character};
  return ReadCsv("v " + type + " NOT NULL", content, format);
}

const std::string kColumns = "id INTEGER NOT NULL, name VARCHAR";

TEST(CsvConversionTest, FindsTheHeaderAndTheSeparator) {
  for (const char* content :
       {"id,name\n1,007\n2,\"a,b\"\n",
        "\xEF\xBB\xBF\"NAME\";\" Id \"\r\n007;1\r\n\r\n;\r\n\"\";\"\"\r\na,b;2",
        "sep=|\nid|extra|name\n1||007\n2|x|a,b\n", "Report of id\n\nid\tname\t\n1\t007\t\n2\ta,b\t\n",
        "\"A title of\ntwo lines\",\n,\nid,name\n1,007\n2,\"a,b\"\n", "id,name\r1,007\r2,\"a,b\"\r"}) {
    EXPECT_EQ(ReadCsv(kColumns, content), "1|007\n2|a,b\n") << content;
  }
  EXPECT_EQ(ReadCsv(kColumns, "id~name\n1~a\n", {.separator = "~"}), "1|a\n");
}

TEST(CsvConversionTest, RefusesAMalformedFile) {
  EXPECT_THAT(ReadCsv(kColumns, "Title\nid,nom\n1,a\n"), HasSubstr("line 2: column name is missing"));
  EXPECT_THAT(ReadCsv(kColumns, "id,name,ID\n1,a,2\n"), HasSubstr("column id is repeated"));
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1,a\n2,b" + std::string(9, '\0')),
              HasSubstr("line 3 has a NUL byte"));
  EXPECT_THAT(ReadCsv("a VARCHAR, b VARCHAR", "a,b\nx,y\nA,b\n"),
              HasSubstr("line 3 repeats the column names"));
  EXPECT_THAT(ReadCsv(kColumns, "id,name" + std::string(16'000, ',') + "\n"), HasSubstr("at most 4096"));
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1,\"a\n2,b\n"), HasSubstr("quote"));
  EXPECT_THAT(ReadCsv(kColumns, "1,a\n"), HasSubstr("add a header"));
  EXPECT_THAT(ReadCsv(kColumns, ""), HasSubstr("add a header"));
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1,a\n2\n"), HasSubstr("line 3 has 1 field "));
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1,a\n2,b,c\n"), HasSubstr("line 3 has 3 fields"));
}

TEST(CsvConversionTest, ReadsTheDialectsOfCommonExporters) {
  for (const char* content :
       {"\xEF\xBB\xBF\"sep=;\"\r\nid;name\r\n1;5\" x\r\n2;\"a\r\nb\"\r\n",
        "id,name\r\n1,5\" x\n2,\"a\r\nb\"\r", "id,\"free\ntext\",name\n1,,\"5\"\" x\"\n2,,\"a\r\nb\"\n",
        "id,name\n1,\"5\\\" x\"\n2,\"a\r\nb\"\n"}) {
    EXPECT_EQ(ReadCsv(kColumns, content), "1|5\" x\n2|a\r\nb\n") << content;
  }
  EXPECT_EQ(ReadCsv(kColumns, "name,id\na,1\n  \n b,2\n "), "1|a\n2| b\n");
  EXPECT_EQ(ReadCsv("a INTEGER, b VARCHAR", "a,b,ignored\n,,x\n"), "NULL|NULL\n");
  EXPECT_EQ(
      ReadCsv("a VARCHAR", std::string("\xFF\xFE\x61\0\n\0\x42\xD8\xB7\xDF", 10), {.encoding = "utf-16"}),
      "\U00020BB7\n");
  EXPECT_EQ(ReadCsv(kColumns, "1;a\n2;b\n", {.has_no_header = true}), "1|a\n2|b\n");
  EXPECT_EQ(ReadCsv(kColumns, "", {.has_no_header = true}), "");
  EXPECT_EQ(ReadCsv(kColumns, "id,name\n1,\x80\n", {.encoding = "windows-1252"}), "1|\u20ac\n");
  EXPECT_EQ(ReadColumn("TIMESTAMP", "2026-01-02T03:04:05.600Z"), "2026-01-02 03:04:05.6\n");
  const std::string dates = "d,t\n01/02/26,01/02/26 10:11\n";
  for (const CsvFormat& format : {CsvFormat{.date_format = "%d/%m/%y %H:%M"},
                                  {.date_format = "%d/%m/%y", .timestamp_format = "%d/%m/%y %H:%M"}})
    EXPECT_EQ(ReadCsv("d DATE, t TIMESTAMP", dates, format), "2026-02-01|2026-02-01 10:11:00\n");
}

TEST(CsvConversionTest, CountsTheRowsOfALargeFileWithQuotedLineBreaks) {
  constexpr size_t kRowCount = 40'000;
  std::string record = "1,\"";
  for (size_t line = 0; line < 100; ++line) record += "2,street\n";
  std::string content = "id,name\n";
  for (size_t row = 0; row < kRowCount; ++row) content.append(record).append("3,town\"\n");
  const TemporaryDirectory directory;
  WriteFileAtomically(directory.GetPath() / "t.csv", content);
  EXPECT_EQ(InspectSourceFile(ParseSchema("CREATE TABLE t (" + kColumns + ")").at("t"),
                              directory.GetPath() / "t.csv", {.quote = "\""})
                .row_count,
            kRowCount);
}

TEST(CsvConversionTest, ReadsAnExponentUnlessItMayHideRounding) {
  EXPECT_EQ(ReadColumn("DECIMAL(18,2)", "1e+05\n1.2345E2\n-5.0E-2\n0E-8\n1.23456789012E11"),
            "100000.00\n123.45\n-0.05\n0.00\n123456789012.00\n");
  EXPECT_EQ(ReadColumn("BIGINT", "1,5E3\n1,234567890123456789E18"), "1500\n1234567890123456789\n");
  EXPECT_THAT(ReadColumn("BIGINT", "1.23457E+11"), HasSubstr("may hide rounding"));
}

TEST(CsvConversionTest, CountsLinesAsAnEditorDoes) {
  EXPECT_THAT(ReadCsv(kColumns, "Title\n\nid,name\n1,\"a\n\nb\"\n\n,\n2,\nx,c\n"),
              HasSubstr("t.csv: line 10, column id: the value x is not a valid INTEGER"));
}

TEST(CsvConversionTest, ReadsNumbersWhoseSpellingTheColumnSettles) {
  EXPECT_EQ(ReadColumn("DECIMAL(9,2)", "1.500\n10,5\n-1.234.567,89"), "1500.00\n10.50\n-1234567.89\n");
  EXPECT_EQ(ReadColumn("DECIMAL(9,2)", "1,500\n1'000.25\n1 000"), "1500.00\n1000.25\n1000.00\n");
  EXPECT_EQ(ReadColumn("DECIMAL(9,2)", "1.500\n10.25"), "1.50\n10.25\n");
  EXPECT_EQ(ReadColumn("DECIMAL(9,2)", "(1,000.5)\n2.5-\n\u22123"), "-1000.50\n-2.50\n-3.00\n");
  EXPECT_EQ(ReadColumn("DOUBLE", "1,5E3\n0,125"), "1500.0\n0.125\n");
  EXPECT_EQ(ReadColumn("DECIMAL(38,10)", "1234567890123456789012345678,0123456789"),
            "1234567890123456789012345678.0123456789\n");
  EXPECT_EQ(ReadCsv("a DECIMAL(6,3) NOT NULL, b DOUBLE", "a,b\n1.085,1.125\n"), "1.085|1.125\n");
}

TEST(CsvConversionTest, RefusesAmbiguousNumbersUntilTheSeparatorIsStated) {
  for (const char* type : {"BIGINT", "DECIMAL(9,2)", "DECIMAL(9,4)", "DOUBLE"}) {
    EXPECT_THAT(ReadColumn(type, "7\n2.000"),
                HasSubstr("line 3, column v: the value 2.000 is ambiguous; state --decimal-separator"));
    EXPECT_THAT(ReadColumn(type, "2,000"), HasSubstr("is ambiguous"));
  }
  EXPECT_EQ(ReadColumn("BIGINT", "2.000", {.decimal_separator = ","}), "2000\n");
  EXPECT_EQ(ReadColumn("BIGINT", "2.000", {.decimal_separator = "."}), "2\n");
  EXPECT_THAT(ReadColumn("DOUBLE", "2.5", {.decimal_separator = ","}), HasSubstr("not a valid DOUBLE"));
}

TEST(CsvConversionTest, NeverDropsDigits) {
  for (const char* value : {"0.005", "0,005", "1.23E-2", "12345678", "1,23,4", "(-5)", ".", "1_0"}) {
    EXPECT_THAT(ReadColumn("DECIMAL(9,2)", fmt::format("1\n{}", value)), HasSubstr("line 3, column v"))
        << value;
  }
  EXPECT_THAT(ReadColumn("DECIMAL(9,2)", "1.005", {.decimal_separator = "."}),
              HasSubstr("at most 2 decimal digits"));
  EXPECT_THAT(ReadColumn("DECIMAL(9,2)", "1.5\n2.5\n1,5"), HasSubstr("line 4, column v: the value 1,5"));
}

TEST(CsvConversionTest, ReadsDatesWhoseSpellingTheColumnSettles) {
  for (const char* values :
       {"01/02/2026\n31/12/2026", "2/1/2026\n12/31/2026", "01.02.2026\n31.12.2026", "20260201\n20261231",
        "01-FEB-2026\n31-Dec-2026", "2026-02-01 00:00:00\n2026/12/31"}) {
    EXPECT_EQ(ReadColumn("DATE", values), "2026-02-01\n2026-12-31\n") << values;
  }
  EXPECT_EQ(ReadColumn("TIMESTAMP", "12/31/2026 1:05 PM\n1/2/2026 03:04:05.5"),
            "2026-12-31 13:05:00\n2026-01-02 03:04:05.5\n");
}

TEST(CsvConversionTest, RefusesAmbiguousDatesUntilTheFormatIsStated) {
  EXPECT_THAT(
      ReadColumn("DATE", "01/01/2026\n01/02/2026"),
      HasSubstr("line 3, column v: the value 01/02/2026 is ambiguous; state --date-format '%d/%m/%Y' or "
                "--date-format '%m/%d/%Y'"));
  EXPECT_EQ(ReadColumn("DATE", "01/02/2026\n2026-03-04", {.date_format = "%m/%d/%Y"}),
            "2026-01-02\n2026-03-04\n");
  EXPECT_EQ(ReadColumn("DATE", "01/02/03", {.date_format = "%d/%m/%y"}), "2003-02-01\n");
  EXPECT_EQ(ReadColumn("DATE", "2026-01-02", {.date_format = "%Y-%d-%m"}), "2026-02-01\n");
  for (const char* value : {"31/12/03", "2026-02-30", "2026111", "epoch", "2026-02-01 10:00", "46000"}) {
    EXPECT_THAT(ReadColumn("DATE", value), HasSubstr("not a valid DATE")) << value;
  }
  EXPECT_THAT(ReadColumn("DATE", "31/12/2026\n12/31/2026"), HasSubstr("line 3"));
  EXPECT_THAT(ReadColumn("TIMESTAMP", "2026-02-01 10:00:00+02"), HasSubstr("without a time zone"));
  for (const char* date_format : {"%d/%m", "%Y %z", "%Y%Q"}) {
    EXPECT_THAT(ReadColumn("DATE", "1", {.date_format = date_format}),
                ::testing::StartsWith("--date-format"));
  }
}

TEST(CsvConversionTest, ReadsInfiniteDates) {
  EXPECT_EQ(ReadColumn("DATE", "infinity\n31.12.2026\n-infinity"), "infinity\n2026-12-31\n-infinity\n");
  EXPECT_EQ(ReadColumn("TIMESTAMP", "-infinity\ninfinity"), "-infinity\ninfinity\n");
}

TEST(CsvConversionTest, AppliesTheMeridiemToEverySpecifierOfTheHour) {
  for (const std::string time_format : {"%T %p", "%-H:%M:%S %p", "%-I:%M:%S %-p", "%H:%M:%S %p"}) {
    EXPECT_EQ(ReadColumn("TIMESTAMP", "17/04/2026 01:02:03 PM\n18/04/2026 12:40:00 AM\n19/04/2026",
                         {.timestamp_format = "%d/%m/%Y " + time_format}),
              "2026-04-17 13:02:03\n2026-04-18 00:40:00\n2026-04-19 00:00:00\n");
    EXPECT_EQ(ReadColumn("TIME", "01:02:03 PM", {.time_format = time_format}), "13:02:03\n");
  }
  EXPECT_EQ(ReadColumn("TIME", "12.40", {.time_format = "%-I.%M"}), "12:40:00\n");
  EXPECT_THAT(ReadColumn("TIME", "1", {.time_format = "%T %I"}), HasSubstr("more than one specifier"));
}

TEST(CsvConversionTest, AppliesADeclaredSpellingToEveryType) {
  const CsvFormat format{.decimal_separator = ",", .date_format = "%Y-%d-%m", .time_format = "%M:%S"};
  EXPECT_EQ(ReadColumn("FLOAT", "1.500\n0,1\ninf", format), "1500.0\n0.1\ninf\n");
  EXPECT_THAT(ReadColumn("FLOAT", "1.500"), HasSubstr("is ambiguous"));
  EXPECT_EQ(ReadColumn("TIMESTAMP_MS", "2026-01-02 03:04:05.678", format), "2026-02-01 03:04:05.678\n");
  EXPECT_EQ(ReadColumn("TIME_NS", "10:20", format), "00:10:20\n");
  EXPECT_EQ(ReadColumn("INTEGER[]", "[1, 500]", format), "[1, 500]\n");
  for (const auto& [type, text] :
       CsvSettings{{"DOUBLE[]", "[1.500]"}, {"DATE[]", "[2026-01-02]"}, {"TIMESTAMP_S", "2026/01/02"}})
    EXPECT_THAT(ReadColumn(type, text, format), HasSubstr("may have the declared one")) << type;
  EXPECT_THAT(ReadCsv("a DOUBLE", "a\tignored\n1.500\t7,5\n"), HasSubstr("1.500 is ambiguous"));
}

TEST(CsvConversionTest, SplitsATextExportOnlyAtTabs) {
  const CsvFormat format{.escape = "sequences", .null_text = "\\N", .has_no_header = true};
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR", "Alder\tMill Lane\\nAlton, IL\\nUSA\n", format),
            "Alder|Mill Lane\nAlton, IL\nUSA\n");
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR", "Alder\tAlton, IL\n", format), "Alder|Alton, IL\n");
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR", "Alder,Alton\\, IL\n", format), "Alder|Alton, IL\n");
  EXPECT_EQ(ReadCsv("a VARCHAR", "Alder,\nBirch, Inc.\n", format), "Alder,\nBirch, Inc.\n");
}

TEST(CsvConversionTest, KeepsTheCommasOfAFileOfOneColumn) {
  EXPECT_EQ(ReadCsv("a VARCHAR", "a\nAlder, Inc.\n", {.quote = "none", .escape = "none"}), "Alder, Inc.\n");
  EXPECT_EQ(ReadCsv("a DOUBLE", "a\n1,5\n2,25\n", {.decimal_separator = ","}), "1.5\n2.25\n");
  EXPECT_THAT(ReadCsv("a VARCHAR", "a\nAlder,\nBirch,\n"), HasSubstr("state --trailing-separator"));
}

TEST(CsvConversionTest, RefusesAnEmptyRowThatMayBeData) {
  const std::string columns = "a INTEGER, b VARCHAR";
  const std::string content = "a,b\n1,x\n\n,\n";
  EXPECT_THAT(ReadCsv(columns, content), HasSubstr("line 4: the empty row is ambiguous"));
  EXPECT_EQ(ReadCsv(columns, content, {.empty_rows = "skip"}), "1|x\n");
  EXPECT_EQ(ReadCsv(columns, content, {.empty_rows = "keep"}), "1|x\nNULL|NULL\n");
}

TEST(CsvConversionTest, RefusesAnEmptyStringIfEveryFieldIsQuoted) {
  const std::string content = "\"id\",\"name\"\n\"1\",\"\"\n";
  EXPECT_THAT(ReadCsv(kColumns, content), HasSubstr(R"(line 2 has "" in a file that quotes every field)"));
  EXPECT_EQ(ReadCsv(kColumns, content, {.quoted_empty = "null"}), "1|NULL\n");
  EXPECT_EQ(ReadCsv(kColumns, content, {.quoted_empty = "text"}), "1|\n");
  EXPECT_EQ(ReadCsv(kColumns, content + "\"2\",\n"), "1|\n2|NULL\n");
}

TEST(CsvConversionTest, AppliesTheStatedTextFormat) {
  EXPECT_THAT(ReadCsv(kColumns, "id, name\n1,a\n2, b\n"), HasSubstr("line 3 has spaces around a text"));
  EXPECT_THAT(ReadCsv(kColumns, "id, name\n1, a\n"), HasSubstr("state --trim-spaces"));
  EXPECT_EQ(ReadCsv(kColumns, "id, name\n1, a \n2, \n3,\"\"\n", {.trims_spaces = true}), "1|a\n2|NULL\n3|\n");
  EXPECT_EQ(ReadCsv(kColumns, "id,name\n1,NA\n2,\"NA\"\n3,\n", {.null_text = "NA"}),
            "1|NULL\n2|NA\n3|NULL\n");
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1,\xE9\n"), HasSubstr("--encoding"));
  EXPECT_EQ(ReadCsv(kColumns, "id,name\n1,\xE9\n", {.encoding = "latin-1"}), "1|\xC3\xA9\n");
  std::string utf16 = "\xFF\xFE";
  for (const char character : std::string("id\tname\r\n1\ta\r\n")) utf16 += {character, '\0'};
  EXPECT_THAT(ReadCsv(kColumns, utf16), HasSubstr("--encoding"));
  EXPECT_EQ(ReadCsv(kColumns, utf16, {.encoding = "utf-16"}), "1|a\n");
}

TEST(CsvConversionTest, ReadsABlankLineOfASingleColumnAsOneRow) {
  EXPECT_EQ(ReadCsv("a INTEGER", "a\n1\n\n2\n", {.empty_rows = "keep"}), "1\nNULL\n2\n");
  EXPECT_EQ(ReadCsv("a INTEGER", "a\n\nNA\n", {.null_text = "NA", .empty_rows = "keep"}), "NULL\nNULL\n");
}

TEST(CsvConversionTest, KeepsALastCharacterThatCouldTakeACombiningMark) {
  EXPECT_EQ(ReadCsv(kColumns, "id,name\n1,VND", {.encoding = "windows-1258"}), "1|VND\n");
  EXPECT_EQ(ReadCsv(kColumns, "id,name\n1,\xE0\xE1", {.encoding = "windows-1255"}), "1|\u05d0\u05d1\n");
}

TEST(CsvConversionTest, ReadsASeparatorOfSeveralBytes) {
  const CsvFormat format{.separator = "||"};
  EXPECT_EQ(ReadCsv(kColumns, "id||name\n1||\"a||b\"\n2|||c|\n3||", format), "1|a||b\n2||c|\n3|NULL\n");
  EXPECT_EQ(ReadCsv(kColumns, "id||name\n1||a\x1F\n", format), "1|a\x1F\n");
}

TEST(CsvConversionTest, RefusesASurplusFieldThatMayHaveShiftedValues) {
  const std::string columns = "id INTEGER, amount DECIMAL(9,2), note VARCHAR";
  for (const char* rows : {"1,5.00,x\n2,1,234.50,\n", "2,1,234.50,\n1,5.00,x\n", "1,1,234.50,\n2,2,000.00,\n",
                           "1,12,5,\n2,13,25,\n", "1,5,x,\n2,6,y,,\n", "1,5,x\n2,6,y,NA\n"}) {
    EXPECT_THAT(ReadCsv(columns, std::string("id,amount,note\n") + rows, {.null_text = "NA"}),
                testing::ContainsRegex("but the header has 3.*; quote each value"))
        << rows;
  }
  EXPECT_THAT(ReadCsv("a VARCHAR, b VARCHAR", "a;b\nLee; Ann;\nLi; Bo;\n"), HasSubstr("line 2 has 3 fields"));
  EXPECT_EQ(ReadCsv(columns, "id,amount,note\n1,5.00,x,\n2,6.00,,\n"), "1|5.00|x\n2|6.00|NULL\n");
  EXPECT_EQ(ReadCsv("a INTEGER, b INTEGER NOT NULL", "1|234|\n", {.has_no_header = true}), "1|234\n");
}

TEST(CsvConversionTest, InfersTheSeparatorOfAFileWithoutHeaderOnlyIfItIsUnique) {
  const std::string columns = "code VARCHAR, rate DECIMAL(9,4)";
  EXPECT_THAT(ReadCsv(columns, "USD\t1,0850\n", {.has_no_header = true}), HasSubstr("state --separator"));
  EXPECT_EQ(ReadCsv(columns, "USD|1,0850\n", {.decimal_separator = ",", .has_no_header = true}),
            "USD|1.0850\n");
  EXPECT_EQ(ReadCsv(columns, "\nUSD;1,0850\nEUR;1\n", {.has_no_header = true}), "USD|1.0850\nEUR|1.0000\n");
  EXPECT_EQ(ReadCsv(kColumns, "1,\"a;b\"\n", {.has_no_header = true}), "1|a;b\n");
}

TEST(CsvConversionTest, RefusesASplitValueInEveryRow) {
  for (const auto& [columns, content] : std::vector<std::pair<std::string, std::string>>{
           {"a VARCHAR, b VARCHAR", "a,b\nLee,Ann,\nLi,Bo,\n"},
           {"a VARCHAR", "a;ignored\nx;y;\nv;w;\n"},
           {"a VARCHAR, b VARCHAR, c INTEGER, d INTEGER", "a,b,c,d\nLee,Ann,,5,\nLi,Bo,,6,\n"},
           {"a DOUBLE, b VARCHAR NOT NULL", "a,b\n1,234.50,\"\"\n2,000.00,\"\"\n"},
           {"a DOUBLE, b VARCHAR", "a,b\n1'234,50,\n1,5E3,\n12,5-,\n"},
           {"a INTEGER, b VARCHAR", "a,b\n12,0,\n13,00,\n"},
           {"a TIME, b VARCHAR", "a,b\n13:02:03,5,\n13:02:04,25,\n"}}) {
    EXPECT_THAT(ReadCsv(columns, content), HasSubstr("quote each value that contains the separator"))
        << content;
  }
}

TEST(CsvConversionTest, RefusesASurplusFieldThatMayBeARowName) {
  const std::string columns = "id VARCHAR, amount DECIMAL(9,2), note VARCHAR";
  for (const char* content :
       {"\"id\",\"amount\",\"note\"\n\"1\",17,1200.5,\n",
        "\"id\",\"amount\",\"note\"\n\"Alder\",17,1200.5,\n", "id,amount,note\n0,17,1200.5,\n"})
    EXPECT_THAT(ReadCsv(columns, content, {.escape = "\""}), HasSubstr("starts with its name or index"))
        << content;
  EXPECT_THAT(ReadCsv(columns, "0,17,1200.5,\n", {.escape = "\"", .has_no_header = true}),
              HasSubstr("starts with its name or index"));
  EXPECT_EQ(ReadCsv(columns, "id,amount,note\n0,17,5,\n", {.has_trailing_separator = true}), "0|17.00|5\n");
  EXPECT_EQ(ReadCsv(columns, "id,amount,note\n0,17,late,\n", {.escape = "\""}), "0|17.00|late\n");
}

TEST(CsvConversionTest, RefusesASurplusFieldThatMayBeAnIndexOfAnyType) {
  const std::string columns = "id VARCHAR, amount DECIMAL(9,2), note VARCHAR";
  for (const std::string rows :
       {"0,17,NA,\n", "0,17,late,\n1,18,5.50,\n2,19,6.50,\n", "0.5,17,1200.5,\n", "-1,17,1200.5,\n",
        "2026-12-31,17,1200.5,\n", "K1,17,1200.5,\n", "0,1,,,\n", "0,17,late,\n1,18,5,\n2,19,paid,\n",
        "0,17,1200.5,\n1,18,missing,\n2,19,missing,\n", "0,17,,\n1,18,--,\n"}) {
    EXPECT_THAT(ReadCsv(columns, "id,amount,note\n" + rows, {.escape = "\""}),
                HasSubstr("starts with its name or index"))
        << rows;
  }
  EXPECT_THAT(ReadCsv("a INTEGER, b DATE, c DATE", "a,b,c\n0,,,\n1,,,\n"), HasSubstr("line 2 has 4 fields"));
  EXPECT_THAT(ReadCsv("id INTEGER, amount DECIMAL(9,2) NOT NULL, note VARCHAR",
                      "id,amount,note\n0,17,,\n1,18,1200.5,\n2,19,,\n", {.escape = "\""}),
              HasSubstr("starts with its name or index"));
  EXPECT_EQ(ReadCsv(columns, "id,amount,note\n0,17,late,\n1,18,,\n2,19,paid,\n", {.escape = "\""}),
            "0|17.00|late\n1|18.00|NULL\n2|19.00|paid\n");
}

TEST(CsvConversionTest, AcceptsATrailingSeparatorIfARowNameWouldGiveAnInvalidInteger) {
  const std::string columns = "id INTEGER NOT NULL, amount DECIMAL(12,2), fee DOUBLE";
  for (const auto& [rows, expected] : std::vector<std::array<std::string, 2>>{
           {"17;1200.55;5.25;\n", "17|1200.55|5.25\n"},
           {"17;1200,55;5,25;\n", "17|1200.55|5.25\n"},
           {"17;9999999999;5.25;\n", "17|9999999999.00|5.25\n"},
           {"17;1200.00;5.25;\n18;17.31;5.5;\n", "17|1200.00|5.25\n18|17.31|5.5\n"}})
    EXPECT_EQ(ReadCsv(columns, "id;amount;fee\n" + rows), expected);
  for (const std::string rows : {"0;17.0;1200.5;\n", "0;17;0.30000000000000004;\n"})
    EXPECT_THAT(ReadCsv(columns, "id;amount;fee\n" + rows), HasSubstr("starts with its name or index"))
        << rows;
}

TEST(CsvConversionTest, ConvertsAFractionalIntervalUnitExactlyOrRefusesIt) {
  for (const auto& [text, expected] :
       std::vector<std::array<std::string, 2>>{{"1.5 years", "1 year 6 months"},
                                               {"0.025 decades 0.10 mons", "3 months 3 days"},
                                               {"1.234 ms 2.0 us", "00:00:00.001236"},
                                               {"0.25d 1.5m 0.000001s ago", "-06:01:30.000001"},
                                               {"1.234567", "00:00:01.234567"}})
    EXPECT_EQ(ReadColumn("INTERVAL", text), expected + "\n");
  for (const char* text : {"0.08 years", "1.16 years", "0.25 months", "0.25 quarters", "0.29 decades",
                           "0.001 centuries", "0.0001 millennia", "1 day 1.2345 ms", "1.5 microseconds"})
    EXPECT_THAT(ReadColumn("INTERVAL", text), HasSubstr("is not a valid INTERVAL")) << text;
}

TEST(CsvConversionTest, ConvertsAllOfAnIntervalOrRefusesIt) {
  for (const auto& [text, expected] : std::vector<std::array<std::string, 2>>{
           {"1 year 2 mons 3 days -04:05:06.5", "1 year 2 months 3 days -04:05:06.5"},
           {"@ 1 day 2 hours AGO", "-1 day -02:00:00"},
           {"1h30m", "01:30:00"},
           {"100:03", "100:03:00"}})
    EXPECT_EQ(ReadColumn("INTERVAL", text), expected + "\n");
  for (const char* text :
       {"1:02:03:04", "\"00:00:01,5\"", "3 days 04:05:06 ago", "02:00:00 3 days", "1:30:00 PM", "1 year 6"})
    EXPECT_THAT(ReadColumn("INTERVAL", text), HasSubstr("is not a valid INTERVAL")) << text;
}

TEST(CsvConversionTest, AcceptsATrailingSeparatorAfterTextsThatCannotBeSplit) {
  for (const char* content : {"a,b,\nx,y,\nv,w,\n", "a,b\n\"x\",y,\nv,w,\n"})
    EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR", content), "x|y\nv|w\n") << content;
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR NOT NULL", "a,b\nx,y,\nv,w,\n"), "x|y\nv|w\n");
  EXPECT_EQ(ReadCsv("a INTEGER, b DECIMAL(9,2), c VARCHAR", "a,b,c\n1,5,x,\n"), "1|5.00|x\n");
}

TEST(CsvConversionTest, ReadsIsoTimestampsUnderTheIsoDateFormat) {
  EXPECT_EQ(ReadColumn("TIMESTAMP", "2026-12-31T10:11:12\n2026-12-31 10:11+00:00\n0001-01-01",
                       {.date_format = "%Y-%m-%d"}),
            "2026-12-31 10:11:12\n2026-12-31 10:11:00\n0001-01-01 00:00:00\n");
  EXPECT_THAT(ReadColumn("TIMESTAMP", "2026-12-31T10:11+00:30"), HasSubstr("not a valid TIMESTAMP"));
}

TEST(CsvConversionTest, RefusesANarrowerExportAboveTheHeader) {
  for (const char* part : {"a,b\nx,y\n", "B;A\nx;y\n\n"})
    EXPECT_THAT(ReadCsv("a VARCHAR, b VARCHAR, c VARCHAR", part + std::string("a,b,c\nx,y,z\n")),
                HasSubstr("different headers"))
        << part;
  EXPECT_THAT(ReadCsv(kColumns, "id\n7\nid,name\n1,a\n"), HasSubstr("different headers"));
  EXPECT_THAT(ReadCsv("a INTEGER, b INTEGER, c VARCHAR", "1,10\na,b,c\n2,20,x\n"),
              HasSubstr("above the header"));
}

TEST(CsvConversionTest, RefusesAnEarlierExportWhoseFirstRowIsInvalid) {
  for (const char* part : {"name,amount\nZ,n/a\n", "name,amount\nZ,n/a\nY,5\n\n", "name;amount\nZ\nY;5\n",
                           "code,name,amount\nx,Z,n/a\ny,Y,5\n", "amount\nn/a\n5\n6\n",
                           "amount,code\n5,x\n6,y\n", "Name,Amount\nY,5\n"}) {
    EXPECT_THAT(ReadCsv(kColumns + ", amount INTEGER", part + std::string("id,name,amount\n1,a,2\n")),
                HasSubstr("different headers"))
        << part;
  }
}

TEST(CsvConversionTest, ReadsAQuotedAddressInAFileOfTwoColumns) {
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR", "a|b\nAnn|\"Main St\nAlton | IL\"\nBo|x\n"),
            "Ann|Main St\nAlton | IL\nBo|x\n");
  EXPECT_EQ(ReadCsv(kColumns, "id,name\n1,\"Flat 1\n12, Main St\n75001, Paris\"\n2,x\n"),
            "1|Flat 1\n12, Main St\n75001, Paris\n2|x\n");
  for (const char* content : {"id, name\n1, \"Big\n2, x\n3, pipe\"\n", "id,name\n1,\"Big\n2, x\n3,pipe\"\n"})
    EXPECT_THAT(ReadCsv(kColumns, content, {.trims_spaces = true}), HasSubstr("encloses further rows"));
}

TEST(CsvConversionTest, RefusesQuotesAroundManyValuesOfOtherColumns) {
  const std::string columns = "id INTEGER, day DATE, name VARCHAR, amount DOUBLE, units INTEGER";
  const std::string first_lines = "id,day,name,amount,units\r\n1,2026-01-01,\"Lee, Ann\",1.5,1\r\n";
  const std::string content = first_lines + "2,2026-01-02,\"Big,2.5,7\r\n3,2026-01-03,pipe 12\",3.5,2\r\n";
  EXPECT_THAT(ReadCsv(columns, content), HasSubstr("line 3 opens a quote that encloses further rows"));
  EXPECT_THAT(ReadCsv(columns, content, {.escape = "\""}), HasSubstr("pipe 12|3.5|2\n"));
  EXPECT_THAT(ReadCsv(columns, first_lines + "2,2026-01-02,\"1,2\n3,4\n5,6\n7,8\",3.5,2\n"),
              HasSubstr("7,8|3.5|2\n"));
}

TEST(CsvConversionTest, FailsATaskWhoseTemporaryCopyIsDamaged) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "t.csv";
  WriteFileAtomically(path, "id\n1\n");
  const TableDefinition table = ParseSchema("CREATE TABLE t (id INTEGER)").at("t");
  const SourceFile file = InspectSourceFile(table, path);
  const auto damage_copy = [&](TaskDatabase& database) {
    FormatSourceRows(database, table, file);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.GetPath() / "task")) {
      if (entry.is_regular_file()) std::filesystem::resize_file(entry.path(), 1);
    }
  };
  EXPECT_THROW(RunWithDatabase(directory.GetPath() / "task", {}, damage_copy), EnvironmentError);
}

TEST(CsvConversionTest, RefusesStrayQuotesAroundPaddedNumbers) {
  EXPECT_THAT(ReadCsv(kColumns, "name,id\n\"Big, 5\nx, 6\npipe\",17\n"), HasSubstr("encloses further rows"));
}

TEST(CsvConversionTest, FindsARoundedTotalOfRoundNumbers) {
  EXPECT_THAT(ReadCsv("a VARCHAR, b INTEGER", "a,b\nx,110\ny,220\nz,340\n,671\n"), HasSubstr("like a total"));
  EXPECT_THAT(ReadCsv("a VARCHAR, b DOUBLE", "a,b\nx,100\ny,200\nz,400\n,701\n"), HasSubstr("like a total"));
}

TEST(CsvConversionTest, FindsATotalWhoseLabelHasNoSpace) {
  const std::string columns = "name VARCHAR, amount INTEGER";
  for (const char* label : {"GrandTotal", "GRANDTOTAL:", "Grand_Total", "sub_total"}) {
    const std::string content = fmt::format("name,amount\na,5\nb,7\n{},12\n", label);
    EXPECT_THAT(ReadCsv(columns, content), HasSubstr("line 4 looks like a total")) << label;
    EXPECT_EQ(ReadCsv(columns, content, {.total_row = "skip"}), "a|5\nb|7\n") << label;
  }
}

TEST(CsvConversionTest, KeepsARowOfNullsInAPartitionOnRequest) {
  const std::string columns = "day DATE NOT NULL, a INTEGER";
  EXPECT_THAT(ReadCsv(columns, "a\n\n1\n", {}, "day=2027-01-08/t.csv"), HasSubstr("--empty-rows"));
  EXPECT_EQ(ReadCsv(columns, "a\n\n1\n", {.empty_rows = "keep"}, "day=2027-01-08/t.csv"),
            "2027-01-08|NULL\n2027-01-08|1\n");
}

TEST(CsvConversionTest, TellsRowsAboveTheHeaderFromATitle) {
  for (const char* title :
       {"Loans,\n", "Loans, 2026\n", "Created,by Ann\n", "Rows:,1\n", "\"Loans\" of 2026\n"})
    EXPECT_EQ(ReadCsv(kColumns, title + std::string("id,name\n1,a\n")), "1|a\n") << title;
  for (const char* rows : {"7,b\n", "Title\n7,\n\n", "7.5,\"b\nc\"\n"})
    EXPECT_THAT(ReadCsv(kColumns, rows + std::string("id,name\n1,a\n")), HasSubstr("above the header"))
        << rows;
  EXPECT_THAT(ReadCsv("a VARCHAR, b VARCHAR", "A,B1\na,b\nx,y\n"), HasSubstr("line 1 looks like a row"));
  EXPECT_THAT(ReadCsv("code VARCHAR", "A1\ncode\nx\n"), HasSubstr("line 1 looks like a row"));
}

TEST(CsvConversionTest, FindsTheStartsOfConcatenatedFiles) {
  const std::string columns = "a VARCHAR, b VARCHAR";
  for (const char* header : {"\uFEFF\"a\",\"b\"\n", "b,a\n"})
    EXPECT_THAT(ReadCsv(columns, std::string("a,b\nx,y\n") + header), HasSubstr("line 3 repeats"));
  EXPECT_THAT(ReadCsv("code VARCHAR", "\uFEFFcode\nx\n\uFEFFcode\ny\n"), HasSubstr("line 3 repeats"));
  EXPECT_EQ(ReadCsv(columns, "\uFEFFx,y\n\uFEFF\"z\",y\n\uFEFF", {.has_no_header = true}), "x|y\nz|y\n");
  EXPECT_EQ(ReadCsv(columns, "a,b\na,a\n"), "a|a\n");
}

TEST(CsvConversionTest, AppliesTheNullTextToUnquotedFieldsAfterTrimming) {
  EXPECT_EQ(ReadCsv("a INTEGER, b VARCHAR", "a,b\n -9, -9 \n\"-9\",\"-9\"\n",
                    {.null_text = "-9", .quoted_empty = "null", .trims_spaces = true}),
            "NULL|NULL\n-9|-9\n");
  EXPECT_EQ(
      ReadCsv("a INTEGER, b VARCHAR", "a,b\n\"NA\",\"NA\"\n", {.null_text = "NA", .quoted_empty = "null"}),
      "NULL|NA\n");
  EXPECT_EQ(ReadCsv(kColumns, "id,name\nNA,NA\n", {.null_text = "NA"}), "NULL|NULL\n");
}

TEST(CsvConversionTest, KeepsEveryCharacterOfAQuotedField) {
  EXPECT_EQ(ReadCsv(kColumns, "id,name\n1,\"C:\\x\"\n2,\"\\\"\"\n", {.escape = "\\"}), "1|C:\\x\n2|\"\n");
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1,\"\\\\host\\x\"\n2,\"\\\"\"\n"), HasSubstr("or --escape"));
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1,\"a\" \"b\"\n"), HasSubstr("line 2 has a misplaced quote"));
  EXPECT_EQ(ReadCsv("id INTEGER, v BLOB", "id,v\n1,\"\"\n2,\n3, x\n", {.trims_spaces = false}),
            "1|\n2|NULL\n3| x\n");
}

TEST(CsvConversionTest, SkipsMegabytesOfBlankLines) {
  const std::string blank_lines(5'000'000, '\n');
  EXPECT_EQ(ReadCsv(kColumns, blank_lines + "id,name\n1,a\n" + blank_lines + "2,b"), "1|a\n2|b\n");
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1," + std::string(5'000'000, 'x')), HasSubstr("longer than 2 MB"));
}

TEST(CsvConversionTest, ReadsACompactDateOnlyWithAllItsDigits) {
  for (const auto& [date_format, valid_text, invalid_text] : std::vector<std::array<std::string, 3>>{
           {"%y%m%d", "090112", "90112"},
           {"%d%m%Y", "12012009", "1212009"},
           {"%Y-%j", "2009-12", "2009-366"},
           {"%Y%m%d %H%M%S", "20090112 000000", "20090112 00000"},
           {"%d.%m.%Y %H:%M:%S.%n", "12.1.2009 0:00:00.000000000", "12.1.2009 0:00:00.000000001"}}) {
    EXPECT_EQ(ReadColumn("TIMESTAMP", valid_text, {.date_format = date_format}), "2009-01-12 00:00:00\n");
    EXPECT_THAT(ReadColumn("TIMESTAMP", invalid_text, {.date_format = date_format}),
                HasSubstr("not a valid"));
  }
  EXPECT_EQ(ReadColumn("DATE", "2024366", {.date_format = "%Y%j"}), "2024-12-31\n");
}

TEST(CsvConversionTest, ConvertsAValueExactlyOrRefusesIt) {
  for (const auto& [type, text, expected] : std::vector<std::array<std::string, 3>>{
           {"DECIMAL(6,6)", "7E-3", ".007000"},
           {"DECIMAL(10,2)", "1.234567891E7", "12345678.91"},
           {"TINYINT", "-1.28e2", "-128"},
           {"TINYINT", "12700E-2", "127"},
           {"INTERVAL", "1.5 seconds", "00:00:01.5"},
           {"STRUCT(a DECIMAL(3,1), d DATE)", "{a: 1.1, d: 2026-01-02}", "{'a': 1.1, 'd': 2026-01-02}"},
           {"MAP(VARCHAR, INTEGER)", "{k=1, l=NULL}", "{k=1, l=NULL}"},
           {"DOUBLE", "\"-infinity\"", "-inf"},
           {"DOUBLE", "0e9", "0.0"},
           {"TIME", "9:5:3", "09:05:03"},
           {"TIME", "1:02 pm", "13:02:00"},
           {"TIME", "12:00:01 AM", "00:00:01"},
           {"INTEGER[]", "[1, NULL]", "[1, NULL]"},
           {"TIMESTAMP_MS", "2026-01-02 03:04:05.678", "2026-01-02 03:04:05.678"}}) {
    EXPECT_EQ(ReadColumn(type, text), expected + "\n");
  }
  for (const auto& [type, text] :
       std::vector<std::array<std::string, 2>>{{"DECIMAL(12,2)", "9.87654321E10"},
                                               {"TINYINT", "1.28e2"},
                                               {"TINYINT", "12701E-3"},
                                               {"INTERVAL", "00:00:01.1234567"},
                                               {"STRUCT(a INTEGER)", "{a: 1.5}"},
                                               {"MAP(VARCHAR, DATE)", "{k=2026-01-02 10:00:00}"},
                                               {"DOUBLE", "-1e999"},
                                               {"DOUBLE", "1e-999"},
                                               {"FLOAT", "1e39"},
                                               {"TIME", "10:00:00+05"},
                                               {"TIME", "10:00:00.1234567"},
                                               {"INTEGER[]", "[1.5]"},
                                               {"TIMESTAMP_S", "2026-01-02 03:04:05.5"}}) {
    EXPECT_THAT(ReadColumn(type, text), HasSubstr("is not a valid")) << text;
  }
}

TEST(CsvConversionTest, ReadsAPartitionValueInItsOwnSpelling) {
  const CsvFormat format{.decimal_separator = ",", .date_format = "%Y%m%d"};
  const std::string columns = "id INTEGER, v DECIMAL(9,3), day DATE";
  for (const char* path : {"v=1.500/day=2026-01-02/t.csv", "v=1,5/day=20260102/t.csv"})
    EXPECT_EQ(ReadCsv(columns, "id\n1\n", format, path), "1|1.500|2026-01-02\n");
}

// The last two rows of a file with the columns a and b, in which DuckDB's first buffer ends between `prefix`
// and `suffix`. `row_start` is a row whose last value may be extended.
std::vector<SqlRow> ReadAcrossBuffers(std::string content, const std::string& row_start,
                                      const std::string& prefix, const std::string& suffix,
                                      const CsvFormat& format = {}) {
  constexpr size_t kBufferBytes = 32'000'000;
  constexpr size_t kRowBytes = 16'000;
  for (size_t end = kRowBytes; end <= kBufferBytes; end += kRowBytes)
    content.append(row_start).resize(end - prefix.size(), 'x');
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "t.csv";
  WriteFileAtomically(path, content + prefix + suffix);
  const TableDefinition table = ParseSchema("CREATE TABLE t (a VARCHAR NOT NULL, b VARCHAR)").at("t");
  const SourceFile file = InspectSourceFile(table, path, format);
  TaskDatabase database(directory.GetPath(), {});
  const std::string source = FormatSourceRows(database, table, file);
  return database.GetConnection()
      .QueryRows(fmt::format("SELECT #1, #2 FROM {} OFFSET {}", source, file.row_count - 2))
      .rows;
}

TEST(CsvConversionTest, KeepsTheValuesAtTheEndOfABuffer) {
  const std::vector<SqlRow> expected = {{"c\"d", "e"}, {"f", "g"}};
  EXPECT_EQ(ReadAcrossBuffers("a||b", "\nx||", "\n\"c\"\"", "d\"||e\nf||g\n", {.separator = "||"}), expected);
  EXPECT_EQ(ReadAcrossBuffers("a,b\r\nx,\"\r\n\"", "\r\nx,", "\r\n\"c\"\"d\",e\r\n", "\r\nf,g\r\n"),
            expected);
}

TEST(CsvConversionTest, RefusesQuotesAroundValuesThatContinueTheirColumns) {
  for (const auto& [columns, content] : std::vector<std::pair<std::string, std::string>>{
           {kColumns, "id,name\n8,\"Big\n9,pipe 12\"\n10,x\n"},
           {kColumns, "id,name\r\n10,\"Lee, Ann\"\r\n20,x\r\n25,y\r\n30,\"Big\r\n40,pipe\"\r\n"},
           {"id VARCHAR, name VARCHAR, n INTEGER", "id;name;n\nL1;\"Big;5\nL2;pipe\";7\nL3;x;1\n"},
           {"name VARCHAR, amount DOUBLE", "name,amount\n\"Big,-5.25\npipe 12\",17.50\nx,1\n"},
           {"day DATE, name VARCHAR", "day,name\n2026-01-02,\"Big\n2026-01-02,pipe\"\n"}}) {
    EXPECT_THAT(ReadCsv(columns, content), HasSubstr("encloses further rows")) << content;
    EXPECT_THAT(ReadCsv(columns, content, {.escape = "\""}), testing::ContainsRegex("Big[^|]*\n[^|]*pipe"))
        << content;
  }
  for (const char* rows : {"1,\"Via Roma\n00184,Roma\"\n2,x\n", "1,x\n2,\"Via Roma\n20121,Milano\"\n"})
    EXPECT_THAT(ReadCsv(kColumns, std::string("id,name\n") + rows), HasSubstr("encloses further rows"))
        << rows;
  for (const char* last_row : {"3,\"a\nb\"\n", "3,\"5\"\" pipe\"\n"})
    EXPECT_THAT(ReadCsv(kColumns, std::string("id,name\n1,\"Steps\n2,mix\"\n") + last_row),
                HasSubstr("1|Steps\n2,mix\n3|"))
        << last_row;
}

TEST(CsvConversionTest, RefusesAnEscapeThatTheCastOfANestedValueWouldDrop) {
  const CsvFormat format{.separator = "|", .quote = "none", .escape = "none"};
  for (const auto& [type, text] : CsvSettings{{"VARCHAR[]", R"(["x", "M\u00fcller"])"},
                                              {"VARCHAR[][]", R"([['a\nb']])"},
                                              {"STRUCT(a VARCHAR)", R"({"a": "\\\t"})"}})
    EXPECT_THAT(ReadCsv("v " + type, "v\n" + text, format), HasSubstr("is not a valid")) << text;
  EXPECT_EQ(ReadCsv("v VARCHAR[]", "v\n" + std::string(R"(['a\\n,', 'x\'y', c\n])"), format),
            std::string(R"(['a\\n,', 'x\'y', c\n])") + "\n");
}

TEST(CsvConversionTest, NeverRemovesALeadingCharacterOfAValueSilently) {
  const std::string columns = "a VARCHAR, b INTEGER";
  EXPECT_THAT(ReadCsv(columns, "a,b\nx,1\n\uFEFFy,2\n"), HasSubstr("line 3 starts with U+FEFF"));
  EXPECT_THAT(ReadCsv(columns, "x,1\n\uFEFFy,2\n", {.has_no_header = true}),
              HasSubstr("line 2 starts with U+FEFF"));
  EXPECT_THAT(ReadCsv(columns, "\uFEFFa,b\nx,1\n\uFEFFy,2\n"), HasSubstr("line 3 starts with U+FEFF"));
  EXPECT_EQ(ReadCsv(columns, "\uFEFFx,1\n", {.has_no_header = true}), "x|1\n");
  EXPECT_EQ(ReadCsv(columns, "a,b\n\"\uFEFFx\",1\n\uFEFF\"y\",2\n"), "\uFEFFx|1\ny|2\n");
  EXPECT_EQ(ReadCsv(columns, "b,a\n\uFEFF1,\uFEFFx\n"), "\uFEFFx|1\n");
}

}  // namespace
}  // namespace tercet
