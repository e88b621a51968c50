#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/schema.h"
#include "common/error.h"
#include "local/snapshot/source_csv_reader.h"
#include "local/snapshot/source_reader.h"

namespace tercet {
namespace {

using ::testing::HasSubstr;

// The rows as "a|b" lines, or the message of the UserError.
std::string ReadCsv(const std::string& columns, const std::string& content, const CsvFormat& format = {},
                    const std::string& original_path = "") {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "t.csv";
  WriteFileAtomically(path, content);
  const TableDefinition table = ParseSchema(fmt::format("CREATE TABLE t ({})", columns)).at("t");
  TaskDatabase database(directory.GetPath(), {});
  std::string text;
  try {
    const SourceFile file = InspectSourceFile(table, path, format, {original_path});
    const RowSet rows = database.GetConnection().QueryRows(
        "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT coalesce(COLUMNS(*)::VARCHAR, 'NULL') FROM " +
        FormatSourceRows(database, table, file) + ")");
    EXPECT_EQ(rows.rows.size(), file.row_count);
    for (const SqlRow& row : rows.rows) text += std::get<std::string>(row[0]) + "\n";
  } catch (const UserError& error) {
    return error.what();
  }
  return text;
}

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
                              directory.GetPath() / "t.csv")
                .row_count,
            kRowCount);
}

TEST(CsvConversionTest, ReadsAnExponentUnlessItMayHideRounding) {
  EXPECT_EQ(ReadColumn("DECIMAL(18,2)", "1e+05\n1.2345E2\n-5.0E-2\n0E-8\n1.23456789012E11"),
            "100000.00\n123.45\n-0.05\n0.00\n123456789012.00\n");
  EXPECT_EQ(ReadColumn("BIGINT", "1,5E3\n1,234567890123456789E18"), "1500\n1234567890123456789\n");
  EXPECT_THAT(ReadColumn("BIGINT", "1.23457E+11"), HasSubstr("may hide rounding"));
}

TEST(CsvConversionTest, RefusesATotalRowUntilItsMeaningIsStated) {
  const std::string columns = "name VARCHAR, amount DECIMAL(9,1) NOT NULL";
  const std::string rows = "name;amount\nx;1,5\nTotal;2\nz;4\n";
  const std::string expected = "x|1.5\nTotal|2.0\nz|4.0\n";
  EXPECT_EQ(ReadCsv(columns, rows), expected);
  for (const char* total : {";\nGrand Total;99\n", "Summe:;7,5\n", ";7,5\n"}) {
    EXPECT_THAT(ReadCsv(columns, rows + total),
                HasSubstr("looks like a total of other rows; state --total-row skip"));
    EXPECT_EQ(ReadCsv(columns, rows + total, {.total_row = "skip"}), expected);
  }
  EXPECT_EQ(ReadCsv(columns, rows + "Sum;7,5\n", {.total_row = "keep"}), expected + "Sum|7.5\n");
  EXPECT_THAT(
      ReadCsv(columns, "name,amount\nx,1\nx,2\nx Total,3\ny,5\ny Total,5\nTotal,8\n", {.total_row = "skip"}),
      HasSubstr("line 6 looks like a total of other rows; remove it"));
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
  for (const char* value : {"31/12/03", "2026-02-30", "2026111", "infinity", "2026-02-01 10:00", "46000"}) {
    EXPECT_THAT(ReadColumn("DATE", value), HasSubstr("not a valid DATE")) << value;
  }
  EXPECT_THAT(ReadColumn("DATE", "31/12/2026\n12/31/2026"), HasSubstr("line 3"));
  EXPECT_THAT(ReadColumn("TIMESTAMP", "2026-02-01 10:00:00+02"), HasSubstr("without a time zone"));
  for (const char* date_format : {"%d/%m", "%Y %z", "%Y%Q"}) {
    EXPECT_THAT(ReadColumn("DATE", "1", {.date_format = date_format}),
                ::testing::StartsWith("--date-format"));
  }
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
  EXPECT_THAT(ReadCsv(kColumns, content), HasSubstr(R"(line 2, column name: the value "" is ambiguous)"));
  EXPECT_EQ(ReadCsv(kColumns, content, {.quoted_empty = "null"}), "1|NULL\n");
  EXPECT_EQ(ReadCsv(kColumns, content, {.quoted_empty = "text"}), "1|\n");
  EXPECT_EQ(ReadCsv(kColumns, content + "\"2\",\n"), "1|\n2|NULL\n");
}

TEST(CsvConversionTest, AppliesTheStatedTextFormat) {
  EXPECT_THAT(ReadCsv(kColumns, "id, name\n1,a\n2, b\n"), HasSubstr("line 3, column name"));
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
                           "1,12,5,\n2,13,25,\n", "1,5,x,\n", "1,5,x,\n2,6,y,,\n", "1,5,x\n2,6,y,NA\n"}) {
    EXPECT_THAT(ReadCsv(columns, std::string("id,amount,note\n") + rows, {.null_text = "NA"}),
                HasSubstr("but the header has 3; quote each value"))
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

TEST(CsvConversionTest, AcceptsATrailingSeparatorAfterTextsThatCannotBeSplit) {
  for (const char* content : {"a,b,\nx,y,\nv,w,\n", "a|b\nx|y|\nv|w|\n", "a,b\n\"x\",y,\nv,w,\n"})
    EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR", content), "x|y\nv|w\n") << content;
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR NOT NULL", "a,b\nx,y,\nv,w,\n"), "x|y\nv|w\n");
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR", "a,b\nx,y,\nv,,\n"), "x|y\nv|NULL\n");
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR, c INTEGER", "a,b,c\nx,y,1,\nv,w,,\n"), "x|y|1\nv|w|NULL\n");
}

TEST(CsvConversionTest, SkipsAReportDateDirectlyAboveTheHeader) {
  const std::string columns = "a VARCHAR, d DATE, n INTEGER";
  for (const char* title : {"As of,2026-12-31,\n", "Loans,,\nBalances as at,31/12/2026,\n",
                            "Report Date,2026-12-31,\nGenerated on,2027-01-02,\n"})
    EXPECT_EQ(ReadCsv(columns, title + std::string("a,d,n\nx,,1\n")), "x|NULL|1\n") << title;
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR", "As of,2026-12-31\na,b\nx,y\n"), "x|y\n");
  for (const char* row : {"Acme,2026-12-31,\n", "Created,2026-12-31,\n", "As of,2026-12-31,7\n"})
    EXPECT_THAT(ReadCsv(columns, row + std::string("a,d,n\nx,,1\n")), HasSubstr("above the header")) << row;
}

TEST(CsvConversionTest, KeepsALastRowOfZeroThatHasItsOwnNumber) {
  const std::string columns = "id INTEGER, amount INTEGER, account INTEGER";
  const std::string ledger = "id,amount,account\n1,5,7\n2,-5,8\n3,2,7\n4,-2,8\n";
  for (const char* total_row : {"", "skip"})
    EXPECT_THAT(ReadCsv(columns, ledger + "5,0,\n", {.total_row = total_row}), HasSubstr("8\n5|0|NULL\n"));
  EXPECT_THAT(ReadCsv(columns, ledger + ",0,\n"), HasSubstr("line 6 looks like a total"));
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

TEST(CsvConversionTest, SkipsASummaryBlockThatNamesColumns) {
  for (const char* title :
       {"Name,Amount,\n,,\n", "Name,Amount\nAcme,100\n\n", "name,amount\nTotal,2\n",
        "name,amount\nAs of,2026-12-31\n", "Sorted by,name,amount\nOrder,asc,desc\n", "Amount\n100\n\n"}) {
    EXPECT_EQ(ReadCsv(kColumns + ", amount INTEGER", title + std::string("id,name,amount\n1,a,2\n")),
              "1|a|2\n")
        << title;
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

TEST(CsvConversionTest, KeepsAnUnnamedAccountAtTheEndOfALedger) {
  for (const char* rows :
       {"A,1100,5\nB,1200,-5\nC,4711,7\nD,4712,-7\n", "A,1000,5\nB,2000,-5\nC,3000,7\nD,4000,-7\n"}) {
    for (const char* total_row : {"", "skip"}) {
      EXPECT_THAT(ReadCsv("name VARCHAR, account INTEGER, amount DECIMAL(9,2)",
                          fmt::format("name,account,amount\n{},9999,0.00\n", rows), {.total_row = total_row}),
                  HasSubstr("\nNULL|9999|0.00\n"));
    }
  }
}

TEST(CsvConversionTest, FindsAFooterOfSumsAndAverages) {
  const auto read_footer = [](const char* footer) {
    return ReadCsv(
        "name VARCHAR, year INTEGER, amount INTEGER, rate DOUBLE",
        fmt::format("name,year,amount,rate\na,2026,100,2\nb,2026,250,4\nc,2026,400,4\n{}\nEnd,,,\n", footer));
  };
  for (const char* footer : {",,750,3.33", ",2026,750,3.33333333333333", ",,750,10", ",,250,10"})
    EXPECT_THAT(read_footer(footer), HasSubstr("line 5 looks like a total")) << footer;
  for (const char* row : {",2026,750,4", ",2027,750,3.33", ",2026,250,3.33", ",2026,,10"})
    EXPECT_THAT(read_footer(row), HasSubstr("\nEnd|NULL")) << row;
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
  EXPECT_EQ(ReadCsv("a VARCHAR, b VARCHAR", "Bank,Acme\n\na,b\nx,y\n"), "x|y\n");
}

TEST(CsvConversionTest, FindsTheStartsOfConcatenatedFiles) {
  const std::string columns = "a VARCHAR, b VARCHAR";
  for (const char* header : {"\uFEFF\"a\",\"b\"\n", "b,a\n"})
    EXPECT_THAT(ReadCsv(columns, std::string("a,b\nx,y\n") + header), HasSubstr("line 3 repeats"));
  EXPECT_THAT(ReadCsv("code VARCHAR", "\uFEFFcode\nx\n\uFEFFcode\ny\n"), HasSubstr("line 3 repeats"));
  EXPECT_EQ(ReadCsv(columns, "\uFEFFx,y\n\uFEFFz,y\n\uFEFF", {.has_no_header = true}), "x|y\nz|y\n");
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
  EXPECT_EQ(ReadCsv(kColumns, "id,name\n1,\"C:\\x\"\n2,\"\\\"\"\n"), "1|C:\\x\n2|\"\n");
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1,\"\\\\host\\x\"\n2,\"\\\"\"\n"), HasSubstr("state --escape"));
  EXPECT_THAT(ReadCsv(kColumns, "id,name\n1,\"a\" \"b\"\n"), HasSubstr("line 2 has a misplaced quote"));
  EXPECT_EQ(ReadCsv("id INTEGER, v BLOB", "id,v\n1,\"\"\n2,\n3, x\n"), "1|\n2|NULL\n3| x\n");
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

TEST(CsvConversionTest, FindsATotalThatIsRoundedOrZero) {
  const std::string columns = "name VARCHAR, amount DECIMAL(9,2)";
  for (const char* rows : {"a,33\nb,33\nc,33\nSum,100\n", "a,0.1\nb,0.2\nc,-0.3\nTOTAL\u00A0:,0\n",
                           "a,1.11\nb,2.22\nc,3.33\n,6.67\n", "a,1.11\nb,2.22\nc,3.33\nTotal Amount,6.65\n",
                           "a,0\nb,0\nc,0\nTotal,0\n"}) {
    const std::string content = std::string("name,amount\n") + rows;
    EXPECT_THAT(ReadCsv(columns, content), HasSubstr("line 5 looks like a total of other rows; state"))
        << rows;
    EXPECT_EQ(std::ranges::count(ReadCsv(columns, content, {.total_row = "skip"}), '\n'), 3) << rows;
  }
  EXPECT_EQ(ReadCsv(kColumns, "id,name\n1,a\n5,b\nTotal,\n", {.total_row = "skip"}), "1|a\n5|b\n");
  EXPECT_EQ(ReadCsv(columns, "name,amount\nALL,1\nALL,-1\nEUR,2\nEUR,-2\n"),
            "ALL|1.00\nALL|-1.00\nEUR|2.00\nEUR|-2.00\n");
}

TEST(CsvConversionTest, NeverSkipsALastRowThatMayBeData) {
  const std::string columns = "id INTEGER, name VARCHAR, amount INTEGER";
  for (const char* row : {"3,Total Energies,40\n", "3,ALL,12\n", "3,total return,40\n", "7,Total,40\n"}) {
    EXPECT_THAT(ReadCsv(columns, std::string("id,name,amount\n1,a,5\n2,b,7\n") + row, {.total_row = "skip"}),
                HasSubstr("line 4 looks like a total of other rows; remove it"))
        << row;
  }
  EXPECT_THAT(ReadCsv("a INTEGER, b INTEGER", "a,b\n1,10\n2,20\n3,30\n6,5\n", {.total_row = "skip"}),
              HasSubstr("remove it"));
}

TEST(CsvConversionTest, FindsNoTotalInAColumnThatAboutBalances) {
  std::string content = "name,amount\n";
  for (int row = 0; row < 200; ++row)
    content += fmt::format("{},{}\n", row == 7 ? "Total Energies" : "x", row % 2 * 100 - 50);
  for (const char* last_row : {",7\n", "x,0\n", "ALL,0\n", "All Saints,3\n"}) {
    const std::string stored =
        ReadCsv("name VARCHAR, amount INTEGER", content + last_row, {.total_row = "skip"});
    EXPECT_EQ(std::ranges::count(stored, '\n'), 201) << last_row;
  }
  EXPECT_EQ(ReadCsv("a INTEGER", "a\n5\n-5\n2\n-2\n0\n", {.total_row = "skip"}), "5\n-5\n2\n-2\n0\n");
}

TEST(CsvConversionTest, SkipsALabeledValueAboveABlankLine) {
  EXPECT_EQ(ReadCsv("a VARCHAR, d DATE, t TIME", "As of,2026-12-31,\n\na,d,t\nx,,9:5:3\n"),
            "x|NULL|09:05:03\n");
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
  const std::string source = CsvReader(database, table, file).FormatTextRows();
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

TEST(CsvConversionTest, SkipsAnUnlabeledTotalOfFewRows) {
  const std::string columns = "id INTEGER, name VARCHAR, amount INTEGER";
  const auto read_rows = [&](const std::string& rows) {
    return ReadCsv(columns, "id,name,amount\n" + rows, {.total_row = "skip"});
  };
  EXPECT_EQ(read_rows(",,0\n"), read_rows(""));
  EXPECT_EQ(read_rows("1,a,5\n,,5\n"), "1|a|5\n");
  EXPECT_EQ(read_rows("1,a,5\n2,b,7\n,,12\n"), "1|a|5\n2|b|7\n");
  EXPECT_EQ(read_rows("1,a,5\n2,b,-5\n,,0\n"), "1|a|5\n2|b|-5\n");
  EXPECT_EQ(read_rows(",,5\n"), "NULL|NULL|5\n");
  EXPECT_EQ(read_rows("1,a,5\n2,,5\n"), "1|a|5\n2|NULL|5\n");
  EXPECT_EQ(read_rows("1,a,5\n2,b,7\n3,,9\n"), "1|a|5\n2|b|7\n3|NULL|9\n");
  EXPECT_THAT(read_rows("1,a,0\n2,b,5\n3,,5\n"), HasSubstr("remove it"));
  EXPECT_THAT(read_rows("1,a,123\n,,124\n"), HasSubstr("remove it"));
  EXPECT_THAT(ReadCsv("a INTEGER", "a\n5\n5\n", {.total_row = "skip"}), HasSubstr("remove it"));
  EXPECT_EQ(ReadCsv(columns, "id,name,amount\n1,a,5\n,,5\n"), "1|a|5\nNULL|NULL|5\n");
}

TEST(CsvConversionTest, SkipsATotalThatViolatesTheSchema) {
  const std::string columns = "id INTEGER NOT NULL, amount INTEGER, rate INTEGER";
  const std::string rows = "id,amount,rate\n11,500,2\n12,70,4\n13,30,6\n";
  for (const char* total : {"Report Total,600,\n", "Total EUR,600,5\n", ",600,4\n"})
    EXPECT_EQ(ReadCsv(columns, rows + total, {.total_row = "skip"}), "11|500|2\n12|70|4\n13|30|6\n") << total;
  EXPECT_THAT(ReadCsv(columns, rows + "Total Energies,90,5\n", {.total_row = "skip"}), HasSubstr("line 5"));
  EXPECT_THAT(ReadCsv(columns, rows + ",90,5\n", {.total_row = "skip"}), HasSubstr("\nNULL|90|5\n"));
  EXPECT_EQ(ReadCsv(columns, "id,amount,rate\n11,5,2\n12,-5,4\nTotal EUR,0,\n", {.total_row = "skip"}),
            "11|5|2\n12|-5|4\n");
}

TEST(CsvConversionTest, SkipsAYearInATitle) {
  const std::string columns = "a VARCHAR, n INTEGER, b VARCHAR";
  const std::string rows = "a,n,b\nx,1,y\n";
  for (const char* title : {"Year,2025,\n", "Loans,,\nFiscal Year,1999,\n", "Period,202512,\n"})
    EXPECT_EQ(ReadCsv(columns, title + rows), "x|1|y\n") << title;
  for (const char* row : {"Ann,2025,\n", "Year,365,\n", "Year,2025,z\n", "Year,2025.50,\n"})
    EXPECT_THAT(ReadCsv(columns, row + rows), HasSubstr("looks like a row")) << row;
  EXPECT_THAT(ReadCsv("a VARCHAR, n INTEGER", "Year,2025\na,n\nx,1\n"), HasSubstr("looks like a row"));
}

TEST(CsvConversionTest, SkipsAPeriodInATitle) {
  const std::string columns = "loan VARCHAR, opened DATE, sector VARCHAR, note VARCHAR";
  const std::string rows = "loan,opened,sector,note\nL1,2025-01-13,a,b\n";
  for (const char* title : {"Period,2025-01-01,2025-01-31,\n", "Statement period,2025-01-01,to,2025-01-31\n"})
    EXPECT_EQ(ReadCsv(columns, title + rows), "L1|2025-01-13|a|b\n") << title;
  for (const char* row : {"L0,2025-01-01,2025-01-31,\n", "Period,2025-01-01,a,\n"})
    EXPECT_THAT(ReadCsv(columns, row + rows), HasSubstr("looks like a row")) << row;
}

// SourceFile::warnings, one per line.
std::string ReadWarnings(const std::string& columns, const std::string& content,
                         const CsvFormat& format = {}) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "t.csv";
  WriteFileAtomically(path, content);
  const TableDefinition table = ParseSchema(fmt::format("CREATE TABLE t ({})", columns)).at("t");
  std::string text;
  for (const std::string& warning : InspectSourceFile(table, path, format).warnings) text += warning + "\n";
  return text;
}

TEST(CsvConversionTest, FindsAZeroTotalWhateverTheOtherRowsLeaveEmpty) {
  const std::string columns = "name VARCHAR, memo VARCHAR, year INTEGER, amount INTEGER";
  const std::string ledger = "name,memo,year,amount\na,,2026,5\n,x,2026,-5\nb,y,,7\nc,z,2026,-7\n";
  for (const char* total :
       {"Report Total,,,0\n", "Report Total,EUR,2026,0\n", "All Accounts,,,0\n", ",,,0\n"})
    EXPECT_THAT(ReadCsv(columns, ledger + total), HasSubstr("line 6 looks like a total")) << total;
  EXPECT_THAT(ReadCsv(columns, ledger + "Total Energies,,,0\n", {.total_row = "skip"}),
              HasSubstr("remove it"));
  for (const char* row : {"Total Energies,,2027,0\n", "ALL,,,0\n", "d,,,0\n", ",,2027,0\n"})
    EXPECT_EQ(std::ranges::count(ReadCsv(columns, ledger + row, {.total_row = "skip"}), '\n'), 5) << row;
  const std::string rows = "name,memo,amount\na,x,5\nb,x,-5\nc,x,7\nd,x,-7\n";
  EXPECT_THAT(ReadCsv("amount INTEGER", rows + ",,0\n"), HasSubstr("line 6 looks like a total"));
  EXPECT_THAT(ReadCsv("name VARCHAR, memo VARCHAR, amount INTEGER", rows + "Report Total,,0\nEnd,,\n"),
              HasSubstr("line 6 looks like a total"));
}

TEST(CsvConversionTest, WarnsOfASkippedTotalThatMayBeACoincidence) {
  const auto read_warnings = [](const std::string& rows) {
    return ReadWarnings("id INTEGER, name VARCHAR, amount INTEGER", "id,name,amount\n" + rows,
                        {.total_row = "skip"});
  };
  for (const char* rows : {",,0\n", "1,a,5\n,,5\n", "1,a,5\n2,b,7\n,Total Energies,12\n"})
    EXPECT_THAT(read_warnings(rows), HasSubstr("was skipped as a total")) << rows;
  for (const char* rows : {"1,a,5\n,Grand Total,5\n", "1,a,5\n2,b,7\n3,c,8\n,,20\n"})
    EXPECT_EQ(read_warnings(rows), "") << rows;
}

TEST(CsvConversionTest, RefusesAPeriodAboveTheHeaderIfRowsHaveItsLabel) {
  const std::string columns = "a VARCHAR, n INTEGER, b VARCHAR";
  EXPECT_THAT(ReadCsv(columns, "Year,2025,\na,n,b\nYear,2026,y\n"), HasSubstr("line 1 looks like a row"));
  EXPECT_THAT(ReadCsv("a VARCHAR, d DATE", "Date,2025-01-01\na,d\nDate,2025-01-02\n"),
              HasSubstr("line 1 looks like a row"));
  EXPECT_THAT(ReadWarnings(columns, "Year,2025,\na,n,b\nx,1,y\n"),
              HasSubstr("line 1 was skipped as a title"));
  EXPECT_EQ(ReadWarnings(columns, "Loan report,,\nAcme,,\na,n,b\nx,1,y\n"), "");
}

TEST(CsvConversionTest, ComparesALineAboveTheHeaderWithTheRows) {
  const std::string columns = "name VARCHAR, amount INTEGER";
  const std::string rows = "name,amount\nBo,5\nCy Lee,6\n";
  for (const char* lines : {"Ann,\n", "Ann Li,\nDi,\n"})
    EXPECT_THAT(ReadCsv(columns, lines + rows), HasSubstr("line 1 looks like a row")) << lines;
  for (const char* title : {"Loans\n", "Loans,\n,\n", "Loan report,\n", "Amounts,\n", "Loans 2026,\n",
                            "Loans by customer,\nAcme,\n"})
    EXPECT_EQ(ReadCsv(columns, title + rows), "Bo|5\nCy Lee|6\n") << title;
  const std::string wide_columns = "a VARCHAR, n INTEGER, b VARCHAR, c VARCHAR";
  EXPECT_EQ(ReadCsv(wide_columns, "Branch,12,,\na,n,b,c\nL1,5,x,y\n"), "L1|5|x|y\n");
  for (const char* row : {"Bo,5,x,y\n", "L1,5,,y\n", ""})
    EXPECT_THAT(ReadCsv(wide_columns, std::string("Ann,12,,\na,n,b,c\n") + row),
                HasSubstr("looks like a row"))
        << row;
}

TEST(CsvConversionTest, SkipsTheStatedTitleLines) {
  const std::string columns = "name VARCHAR, amount INTEGER";
  const std::string rows = "name,amount\nBo,5\n";
  for (const char* title : {"Acme,\n", "\nBranch,12\nYear,2026\n", "amount\n100\n200\n"}) {
    const uint64_t line_count = std::ranges::count(std::string_view(title), '\n');
    const CsvFormat format{.title_line_count = line_count};
    EXPECT_THAT(ReadCsv(columns, title + rows),
                HasSubstr(fmt::format("state --title-lines {} ", line_count)));
    EXPECT_EQ(ReadCsv(columns, title + rows, format), "Bo|5\n");
    EXPECT_EQ(ReadWarnings(columns, title + rows, format), "");
    EXPECT_THAT(ReadCsv(columns, title + ("Ann,7\n" + rows), format), HasSubstr("looks like a row"));
    EXPECT_EQ(ReadCsv(columns, rows, format), "Bo|5\n");
  }
}

TEST(CsvConversionTest, RefusesQuotesAroundValuesThatContinueTheirColumns) {
  for (const auto& [columns, content] : std::vector<std::pair<std::string, std::string>>{
           {kColumns, "id,name\n8,\"Big\n9,pipe 12\"\n10,x\n"},
           {kColumns, "id,name\r\n10,\"Lee, Ann\"\r\n20,x\r\n25,y\r\n30,\"Big\r\n40,pipe\"\r\n"},
           {"id VARCHAR, name VARCHAR, n INTEGER", "id;name;n\nL1;\"Big;5\nL2;pipe\";7\nL3;x;1\n"},
           {"name VARCHAR, amount DOUBLE", "name,amount\n\"Big,-5.25\npipe 12\",17.50\nx,1\n"},
           {"day DATE, name VARCHAR", "day,name\n2026-01-02,\"Big\n2026-01-02,pipe\"\n"}}) {
    EXPECT_THAT(ReadCsv(columns, content), HasSubstr("encloses further rows")) << content;
    EXPECT_EQ(ReadWarnings(columns, content, {.escape = "\""}), "") << content;
  }
  for (const char* rows : {"1,\"Via Roma\n00184,Roma\"\n2,x\n", "1,x\n2,\"Via Roma\n20121,Milano\"\n"})
    EXPECT_THAT(ReadWarnings(kColumns, std::string("id,name\n") + rows), HasSubstr("read as one value"))
        << rows;
  for (const char* last_row : {"3,\"a\nb\"\n", "3,\"5\"\" pipe\"\n"})
    EXPECT_EQ(ReadWarnings(kColumns, std::string("id,name\n1,\"Steps\n2,mix\"\n") + last_row), "")
        << last_row;
}

TEST(CsvConversionTest, NeverRemovesALeadingCharacterOfAValueSilently) {
  const std::string columns = "a VARCHAR, b INTEGER";
  EXPECT_THAT(ReadCsv(columns, "a,b\nx,1\n\uFEFFy,2\n"), HasSubstr("line 3 starts with U+FEFF"));
  EXPECT_THAT(ReadCsv(columns, "x,1\n\uFEFFy,2\n", {.has_no_header = true}),
              HasSubstr("line 2 starts with U+FEFF"));
  EXPECT_THAT(ReadWarnings(columns, "\uFEFFa,b\nx,1\n\uFEFFy,2\n"), HasSubstr("line 3 was removed"));
  EXPECT_EQ(ReadWarnings(columns, "\uFEFFx,1\n", {.has_no_header = true}), "");
  EXPECT_EQ(ReadCsv(columns, "a,b\n\"\uFEFFx\",1\n\uFEFF\"y\",2\n"), "\uFEFFx|1\ny|2\n");
  EXPECT_EQ(ReadCsv(columns, "b,a\n\uFEFF1,\uFEFFx\n"), "\uFEFFx|1\n");
}

TEST(CsvConversionTest, AcceptsATrailingSeparatorAfterCodesInManyRows) {
  const std::string columns = kColumns + ", state VARCHAR";
  const CsvFormat format{.has_no_header = true};
  std::string rows;
  for (int row = 0; row < 100; ++row) rows += fmt::format("{},{},OPEN,\n", row, row % 2 == 0 ? "EUR" : "USD");
  EXPECT_THAT(ReadCsv(columns, rows, format), ::testing::EndsWith("99|USD|OPEN\n"));
  EXPECT_THAT(ReadWarnings(columns, rows, format), HasSubstr("surplus field of each row was ignored"));
  for (const std::string& content : {rows + "100,SMITH,ANN,\n", std::string("1,LEE,ANN,\n2,LI,BO,\n")})
    EXPECT_THAT(ReadCsv(columns, content, format), HasSubstr("state --escape"));
  EXPECT_THAT(ReadWarnings("a VARCHAR, b INTEGER", "a,b\nMain St,12,\nElm St,7,\n"),
              HasSubstr("may have shifted"));
}

TEST(CsvConversionTest, AcceptsATrailingSeparatorBelowAHeaderOnRequest) {
  const std::string columns = "a VARCHAR, b VARCHAR";
  EXPECT_THAT(ReadCsv(columns, "a,b\nAnn,Oslo,\n"), HasSubstr("state --escape"));
  EXPECT_EQ(ReadCsv(columns, "a,b\nAnn,Oslo,\n", {.escape = "\""}), "Ann|Oslo\n");
  EXPECT_EQ(ReadCsv(columns, "a\tb\nAnn\tOslo\t\n"), "Ann|Oslo\n");
  EXPECT_THAT(ReadCsv(columns, "a,b\nLee,Ann,\nBo,Oslo\n", {.escape = "\""}), HasSubstr("has 3 fields"));
}

TEST(CsvConversionTest, FindsAnExactSumUnderAnyLabel) {
  const std::string columns = "name VARCHAR, amount DECIMAL(9,2), n INTEGER, day DATE";
  std::string rows = "name,amount,n,day\n";
  for (int row = 1; row <= 10; ++row) rows += fmt::format("A{0},{0}.25,{0}00,2026-01-05\n", row);
  const std::string expected = ReadCsv(columns, rows);
  for (const char* total : {"TRAILER,57.50,10,\n", "\u5408\u8A08,57.50,,\n", "Razem,57.50,,2026-01-05\n",
                            "Total Exposure,57.50,10,2026-01-05\n"}) {
    EXPECT_THAT(ReadCsv(columns, rows + total), HasSubstr("state --total-row skip")) << total;
    EXPECT_EQ(ReadCsv(columns, rows + total, {.total_row = "skip"}), expected) << total;
  }
  EXPECT_THAT(ReadCsv(columns, rows + "Overall,57.50,7,\n"), HasSubstr("remove it"));
  const std::string posting = "Bank,57.50,10,2026-01-05\n";
  EXPECT_THAT(ReadCsv(columns, rows + posting), HasSubstr("\nBank|57.50"));
  EXPECT_THAT(ReadCsv(columns, rows + posting, {.total_row = "skip"}), HasSubstr("remove it"));
}

TEST(CsvConversionTest, NeverSkipsABalancingPosting) {
  const std::string columns = "employee VARCHAR, account VARCHAR, amount DECIMAL(9,2)";
  const CsvFormat skip_format{.total_row = "skip"};
  std::string rows = "employee,account,amount\n";
  for (int row = 1; row <= 10; ++row) rows += fmt::format("E{0},Wages,{0}.25\n", row);
  for (const char* posting : {",Bank,57.50\n", "E11,,57.50\n"}) {
    const std::string journal = rows + posting;
    EXPECT_THAT(ReadCsv(columns, journal), HasSubstr("remove it, or state --total-row keep"));
    EXPECT_THAT(ReadCsv(columns, journal, skip_format), HasSubstr("remove it, or state --total-row keep"));
    EXPECT_EQ(ReadCsv(columns, journal + "Total,,115.00\n", skip_format),
              ReadCsv(columns, journal, {.total_row = "keep"}));
    EXPECT_THAT(ReadCsv(columns, journal + "Grand Total,,57.50\n", skip_format),
                HasSubstr("looks like a total"));
  }
  EXPECT_THAT(ReadCsv(columns, rows + "Subtotal,,57.50\nTotal,,115.00\n", skip_format),
              HasSubstr("remove it"));
}

TEST(CsvConversionTest, FindsATrailerInAnySpelling) {
  for (const auto& [amount, total] : std::vector<std::pair<std::string, std::string>>{
           {"150,25", "1502,50"}, {"150,25", "1.502,50"}, {"150", "1.500"}, {"(150.25)", "(1,502.50)"}}) {
    std::string content = "name;amount\n";
    for (int row = 0; row < 10; ++row) content += fmt::format("A{};{}\n", row, amount);
    EXPECT_THAT(ReadCsv("name VARCHAR, amount DECIMAL(9,2)", content + fmt::format("Razem;{}\n", total)),
                HasSubstr("line 12 looks like a total"))
        << total;
  }
}

TEST(CsvConversionTest, SkipsATotalOfFewRowsWhoseLabelHasTwoWords) {
  const auto read_rows = [](const std::string& rows) {
    return ReadCsv("name VARCHAR, amount INTEGER", "name,amount\n" + rows, {.total_row = "skip"});
  };
  for (const char* label : {"Total (SEK)", "Total EUR", "Total Exposure"})
    EXPECT_EQ(read_rows(fmt::format("a,5\nb,7\n{},12\n", label)), "a|5\nb|7\n") << label;
  for (const char* label : {"Total (SEK)", "Report Total"})
    EXPECT_EQ(read_rows(fmt::format("a,5\nb,-5\n{},0\n", label)), "a|5\nb|-5\n") << label;
  EXPECT_THAT(read_rows("a,5\nb,-5\nTotal Energies,0\n"), HasSubstr("remove it"));
}

}  // namespace
}  // namespace tercet
