// No line that may be a row is skipped, or merged into a value, without a declaration that covers it.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/local/support/csv_reading.h"

namespace tercet {
namespace {

using ::testing::HasSubstr;

const std::string kAmount = "name VARCHAR, amount DECIMAL(12,2)";
const std::string kTexts = "code VARCHAR, name VARCHAR";

std::string RepeatRow(const std::string& row_format, int count) {
  std::string rows;
  for (int row = 1; row <= count; ++row) rows += fmt::format(fmt::runtime(row_format), row);
  return rows;
}

TEST(CsvLostRowsTest, RefusesStrayQuotesAroundRowsOfWhichSomeAreIrregular) {
  for (const std::string columns :
       {"id INTEGER, name VARCHAR, quantity INTEGER", "id VARCHAR, name VARCHAR, quantity VARCHAR"}) {
    for (const std::string irregular_row :
         {"7, Washer,5\n", "7,Washer,n/a\n", "7,Washer,5\r\n", "7,Nut, M8,5\n"}) {
      const std::string content = "id,name,quantity\n1,\"Atlas,3\n" + RepeatRow("{0},Item,{0}\n", 3) +
                                  irregular_row + "9,Pipe 12\",4\n10,\"Two\nlines\",8\n";
      EXPECT_THAT(ReadCsv(columns, content), HasSubstr("line 2 opens a quote")) << irregular_row;
    }
    EXPECT_THAT(ReadCsv(columns, "id,name,quantity\n1,\"Atlas,3\n2, Pipe 12\",4\n"),
                HasSubstr("line 2 opens a quote"));
  }
  EXPECT_THAT(ReadCsv("id INTEGER, name VARCHAR",
                      "id,name\n1, \"Atlas\n" + RepeatRow("{0}, Item \"\"\n", 9) + "9, Pipe 12\"\n"),
              HasSubstr("line 2 opens a quote"));
}

TEST(CsvLostRowsTest, RefusesAStrayQuoteInARowWithASurplusField) {
  EXPECT_THAT(ReadCsv("id INTEGER, name VARCHAR",
                      "id,name\n1,\"Lee, Ann\n" + RepeatRow("{},Item\n", 9) + "9,Pipe 12\"\n"),
              HasSubstr("line 2 opens a quote"));
}

TEST(CsvLostRowsTest, RefusesTwoPairsOfStrayQuotesAroundTypedRows) {
  const std::string rows = RepeatRow("Town,{}.25\n", 9);
  const std::string quoted_rows = "\"Alder, Inc,1.50\n" + rows + "Birch\",2.50\n";
  EXPECT_THAT(ReadCsv(kAmount, "name,amount\n" + quoted_rows + quoted_rows + rows),
              HasSubstr("line 2 opens a quote"));
}

TEST(CsvLostRowsTest, RefusesStrayQuotesAroundAnyNumberOfRows) {
  for (const std::string& columns : {kAmount, std::string("name VARCHAR, amount VARCHAR")}) {
    for (const int row_count : {0, 1, 2, 4}) {
      const std::string quoted_rows =
          "\"Alder, Inc,1.50\n" + RepeatRow("Town,{}.25\n", row_count) + "Birch\",2.50\n";
      for (const std::string& other_rows : {std::string(), quoted_rows, quoted_rows + "Elm,1\n"})
        EXPECT_THAT(ReadCsv(columns, fmt::format("name,amount\n{}{}", quoted_rows, other_rows)),
                    HasSubstr("line 2 opens a quote"))
            << quoted_rows << other_rows;
    }
  }
}

TEST(CsvLostRowsTest, RefusesStrayQuotesAroundFiveTypedRowsBesideProperQuotes) {
  EXPECT_THAT(ReadCsv(kAmount, "name,amount\n\"Alder, Inc,1.50\n" + RepeatRow("Town,{}.25\n", 4) +
                                   "Birch\",2.50\n\"5\"\" pipe\",1\n\"a\nb\",2\n"),
              HasSubstr("line 2 opens a quote"));
}

TEST(CsvLostRowsTest, StoresNotesAndAddressesBesideOtherValuesOfSeveralLines) {
  const std::string note = "Dear Sir,\nLimit raised to 15,000, see file";
  EXPECT_EQ(ReadCsv("id INTEGER, note VARCHAR, amount INTEGER",
                    "id,note,amount\n1,\"" + note + "\",5\n2,\"a\nb\",7\n"),
            "1|" + note + "|5\n2|a\nb|7\n");
  EXPECT_EQ(
      ReadCsv("id VARCHAR, address VARCHAR, country VARCHAR",
              "id,address,country\nC1,\"6 High St\nLeeds\",UK\nC2,\"5 Via Roma, Apt 4\nRome, 00184\",IT\n"),
      "C1|6 High St\nLeeds|UK\nC2|5 Via Roma, Apt 4\nRome, 00184|IT\n");
  const std::string cell = "Paid 1,200\nAnn,Bob,Cy\nAnn,Bob,Di\nAnn,Bob,Ed";
  EXPECT_EQ(ReadCsv("id VARCHAR, note VARCHAR, code VARCHAR",
                    "id,note,code\r\n1,\"" + cell + "\nAnn,Bob\",A\r\n2,\"a\nb\",B\r\n"),
            "1|" + cell + "\nAnn,Bob|A\n2|a\nb|B\n");
}

TEST(CsvLostRowsTest, StoresQuotedListsAndSpreadsheetCells) {
  for (const std::string& text : {"Basket\n" + RepeatRow("Part {0}, {0}\n", 60) + "End",
                                  "Basket\n" + RepeatRow("Part {0},{0}\n", 6) + "5\"\""}) {
    std::string value = text;
    if (value.ends_with('"')) value.pop_back();
    EXPECT_EQ(ReadCsv(kAmount, "name,amount\n\"" + text + "\",1\nElm,2\n"), value + "|1.00\nElm|2.00\n");
  }
  EXPECT_EQ(ReadCsv(kAmount, "name,amount\r\n\"Via Roma,4\nRoma\",5\r\n"), "Via Roma,4\nRoma|5.00\n");
  const std::string columns = "id INTEGER, note VARCHAR, amount INTEGER";
  const std::string content = "id,note,amount\n1,\"Paid 1,200 on Monday\nDear Sir,\",5\n";
  EXPECT_THAT(ReadCsv(columns, content), HasSubstr("line 2 opens a quote"));
  EXPECT_EQ(ReadCsv(columns, content + "2,\"a\nb\",7\n"), "1|Paid 1,200 on Monday\nDear Sir,|5\n2|a\nb|7\n");
}

TEST(CsvLostRowsTest, RefusesAHeaderlessFileThatMayHaveThePartitionColumn) {
  const std::string columns = "id INTEGER, day DATE, currency VARCHAR, reason VARCHAR";
  const std::string path = "day=2027-01-08/t.csv";
  CsvFormat format{.escape = "\"", .has_no_header = true};
  for (const std::string row : {"17,2027-01-08,EUR,\n", "17,08JAN27,,\n"})
    EXPECT_THAT(ReadCsv(columns, row, format, path), HasSubstr("state --trailing-separator")) << row;
  EXPECT_EQ(ReadCsv(columns, "17,EUR,late\n", format, path), "17|2027-01-08|EUR|late\n");
  EXPECT_EQ(ReadCsv("id INTEGER, currency VARCHAR, day DATE", "17,EUR,\n", format, path),
            "17|EUR|2027-01-08\n");
  format.has_trailing_separator = true;
  EXPECT_EQ(ReadCsv(columns, "17,EUR,late,\n", format, path), "17|2027-01-08|EUR|late\n");
}

TEST(CsvLostRowsTest, RefusesAnEarlierExportOfAnyLength) {
  for (const std::string first_export :
       {"Kunde;Betrag\nAlder;1,5\n", "Kunde,Ort\nAlder,York\n", "Kunde|Betrag\nAlder|\n",
        "Kunde\tNr\tOrt\nBo\tA\tYork\n", "Loans\n\nClient, City\n\nAlder, York\n\n",
        "Date;Sum\n2026-01-05;7\n", "Type;Code\nAccount;A\nAccount;B\n",
        "\"Kunde\";\"Ort\"\n\"Al\nder\";\"York\"\n", "Alder;1.5\n", "Account;Balance\n4711;\n",
        "Nr\n17\n18\n", "Report:;Loans\nUser:;Ann\nAccount;Ort\nAlder;York\n"}) {
    for (const CsvFormat& format : {CsvFormat{}, {.separator = ","}}) {
      EXPECT_THAT(ReadCsv(kAmount, first_export + "name,amount\nElm,5\n", format),
                  HasSubstr("state --title-lines"))
          << first_export;
    }
  }
}

TEST(CsvLostRowsTest, SkipsATitleOfTextsCommentsAndProperties) {
  for (const std::string title :
       {"Acme, Inc.\nLoans of 2026\n31.12.2026\n", "# Exported: 1 May, 2026\n# Source: Leeds, UK\n",
        "Kontoinhaber;Acme\nAnfangssaldo;1.200,50 EUR\nEndsaldo;7,25 EUR\n\n",
        "\"Acme, Inc.\"\nCost centre:;A7\nApproved by:;Lee, Ann\n",
        "Acme Bank, N.A.\nAs of December 31, 2026\n", "Report;Loans\nPortfolio;Corporate\nCurrency;EUR\n",
        "#loans, all\n#Leeds, UK\n",
        "\"Girokonto\";\"DE12\"\n\"\"\n\"Kontostand vom 31.01.2026:\";\"1.200,50 EUR\"\n"})
    EXPECT_EQ(ReadCsv(kAmount, title + "name;amount\nElm;5\n"), "Elm|5.00\n") << title;
}

TEST(CsvLostRowsTest, TellsDatesInATitleFromThoseOfAnEarlierExport) {
  for (const std::string line :
       {"Report date: 2026-12-31, 10:00", "Thursday, December 31, 2026", "Thursday, 31 December 2026",
        "January 1, 2026 - December 31, 2026", "Printed: Dec 31, 2026 10:00, Page 1", "# 31.12.2026, 23:59"})
    EXPECT_EQ(ReadCsv(kAmount, "Acme Bank, N.A.\n" + line + "\nname,amount\nElm,5\n"), "Elm|5.00\n") << line;
  for (const std::string rows : {"2026-12-31,York", "\"December 31, 2026\",York", "Jan 1, 2026,Dec 31, 2026",
                                 "Loan: 7 2026-12-31,York", "Day: 2026-12-30,York\nDay: 2026-12-31,Bath"}) {
    EXPECT_THAT(ReadCsv(kAmount, "Tag,Ort\n" + rows + "\nname,amount\nElm,5\n"),
                HasSubstr("state --title-lines"))
        << rows;
  }
}

TEST(CsvLostRowsTest, RefusesAnEarlierExportWhoseRowsStartLikePropertiesOrComments) {
  for (const std::string& first_export :
       {"Account;Ort;Wert\n" + RepeatRow("Loan: {0};York;x\n", 2),
        "Account;Ort\n" + RepeatRow("Loan: {};York\n", 11),
        "Account;Wert\n" + RepeatRow("Loan: {0};{0}\n", 5), "No.;Ort\n" + RepeatRow("# {};York\n", 1),
        std::string("No.;Ort\n#A7;York\n"), std::string("Kunde;Ort\nLoan: 7;York\n")}) {
    EXPECT_THAT(ReadCsv("name VARCHAR, day DATE", first_export + "name,day\nAlder,2026-01-13\n"),
                HasSubstr("line 1 starts a table above the header"))
        << first_export;
  }
}

TEST(CsvLostRowsTest, RefusesAnEarlierExportOfTwoColumnsWithoutPlainNumbers) {
  for (const std::string& rows : {RepeatRow("Bo;{},5 EUR\n", 5), RepeatRow("K{};York\n", 11)}) {
    EXPECT_THAT(ReadCsv(kAmount, "Kunde;Wert\n" + rows + "name,amount\nAlder,5\n"),
                HasSubstr("line 1 starts a table above the header"));
  }
}

TEST(CsvLostRowsTest, RefusesAnEarlierExportAboveTheHeader) {
  const std::string columns = "id INTEGER, name VARCHAR, rating VARCHAR";
  const std::string last_export = "branch,id,name,city,segment,rating\nNorth,41,Ann,York,retail,B\n";
  for (const std::string& first_export :
       {std::string("branch,id,name,city,segment\nNorth,1,Bo,Leeds,retail\n"),
        std::string("branch;key;customer;city;kind\nNorth;1;Bo;Leeds;retail\n"),
        "Filiale;Nr;Kunde\n" + RepeatRow("Nord;{};Bo\n", 2), "Kunde,Betrag\n" + RepeatRow("Bo,{}.50\n", 5),
        std::string("North,1,Bo,Leeds,retail\n")}) {
    EXPECT_THAT(ReadCsv(columns, first_export + last_export), HasSubstr("state --title-lines"))
        << first_export;
  }
  EXPECT_EQ(ReadCsv(columns, "Bank,Acme\nDate,2026-12-31\nUser,Ann\nUnit,EUR\nScope,all\n" + last_export),
            "41|Ann|B\n");
}

TEST(CsvLostRowsTest, NeverSkipsAnInvalidRowInPlaceOfADeclaredFooter) {
  for (const std::string row :
       {"Birch,$310.25\n", "Birch,NA\n", "\"Birch\" Fund,5\n", "Birch, Inc,310.25\n", ",x\n"}) {
    EXPECT_THAT(ReadCsv(kAmount, "name,amount\nAlder,5\n" + row, {.footer_line_count = 1}),
                HasSubstr("line 3 is declared to be skipped"))
        << row;
  }
  EXPECT_THAT(
      ReadCsv(kTexts, "code\tname\nA\tMill Lane\\\nYork\n", {.escape = "sequences", .footer_line_count = 1}),
      HasSubstr("continues the row above"));
}

TEST(CsvLostRowsTest, NeverSkipsTheStartOfARowInPlaceOfADeclaredTitle) {
  CsvFormat format{.has_no_header = true, .title_line_count = 1};
  EXPECT_THAT(ReadCsv(kAmount, "\"12 Mill Lane\nYork\",120.50\nQuay Road,3\n", format),
              HasSubstr("line 1 is declared to be skipped"));
  EXPECT_EQ(ReadCsv(kAmount, "\"Loans\" of 2026\nQuay Road,3\n", format), "Quay Road|3.00\n");
  format.escape = "sequences";
  EXPECT_THAT(ReadCsv(kAmount, "12 Mill Lane\\\nYork\t120.50\n", format),
              HasSubstr("line 1 is declared to be skipped"));
}

TEST(CsvLostRowsTest, RefusesAnEmptyRowThatADeclaredExporterMayHaveWrittenForEmptyTexts) {
  const std::string columns = "code VARCHAR NOT NULL, note VARCHAR";
  const std::string content = "code,note\nA1,secured\n,\n";
  CsvFormat format{.quote = "\"", .escape = "\"", .null_text = ""};
  EXPECT_THAT(ReadCsv(columns, content, format), HasSubstr("line 3: the empty row is ambiguous"));
  EXPECT_EQ(ReadCsv("code VARCHAR, id INTEGER NOT NULL", "code,id\nA1,1\n,\n", format), "A1|1\n");
  format.unquoted_empty = "text";
  EXPECT_EQ(ReadCsv(columns, content, format), "A1|secured\n|\n");
}

TEST(CsvLostRowsTest, StoresNeitherTheLineThatNamesTheSeparatorNorAnEndOfFileMarker) {
  for (const std::string line : {"sep=;\n", "\uFEFF\"sep=;\"\r\n"})
    EXPECT_EQ(ReadCsv(kTexts, line + "A1;Lee, Ann\n", {.has_no_header = true}), "A1|Lee, Ann\n");
  for (const std::string rows : {"A,x\x1A\r\n",
                                 "A,x\n\x1A"
                                 "B,y\n"})
    EXPECT_THAT(ReadCsv(kTexts, "code,name\n" + rows), HasSubstr("Ctrl-Z"));
}

}  // namespace
}  // namespace tercet
