// A line that may be a row, a title, a total or padding is neither skipped nor stored without a declaration.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/local/support/csv_reading.h"

namespace tercet {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

// A valid file, and lines that a test adds to it, one entry at a time.
struct Sample {
  std::string columns;
  std::string content;
  std::vector<std::string> additions;
};

std::string RepeatRow(const std::string& row_format, int count) {
  std::string rows;
  for (int row = 1; row <= count; ++row) rows += fmt::format(fmt::runtime(row_format), row);
  return rows;
}

const std::string kAmount = "name VARCHAR, amount DECIMAL(9,2)";
const std::string kNumbered = "id INTEGER, name VARCHAR, amount INTEGER";
const std::string kMemo = "name VARCHAR, memo VARCHAR, year INTEGER, amount INTEGER";
const std::string kMemoLedger = "name,memo,year,amount\na,,2026,5\n,x,2026,-5\nb,y,,7\nc,z,2026,-7\n";
const std::string kDated = kAmount + ", n INTEGER, day DATE";
const std::string kDatedRows = "name,amount,n,day\n" + RepeatRow("A{0},{0}.25,{0}00,2026-01-05\n", 10);
const std::string kJournal = "employee VARCHAR, account VARCHAR, amount DECIMAL(9,2)";
const std::string kJournalRows = "employee,account,amount\n" + RepeatRow("E{0},Wages,{0}.25\n", 10);
const std::string kRates = "id INTEGER NOT NULL, amount INTEGER, rate INTEGER";
const std::string kRateRows = "id,amount,rate\n11,500,2\n12,70,4\n13,30,6\n";

TEST(CsvAmbiguityTest, SkipsATitleThatMayBeARowOnlyIfItIsDeclared) {
  for (const auto& [columns, content, titles] : std::vector<Sample>{
           {"a VARCHAR, d DATE, n INTEGER",
            "a,d,n\nx,,1\n",
            {"As of,2026-12-31,\n", "As of,2026-12-31,\n\n", "Loans,,\nBalances as at,31/12/2026,\n",
             "Report Date,2026-12-31,\nGenerated on,2027-01-02,\n", "Acme,2026-12-31,\n",
             "Created,2026-12-31,\n", "As of,2026-12-31,7\n"}},
           {"a VARCHAR, b VARCHAR", "a,b\nx,y\n", {"As of,2026-12-31\n", "Bank,Acme\n\n"}},
           {"a VARCHAR, d DATE", "a,d\nDate,2025-01-02\n", {"Date,2025-01-01\n"}},
           {"id INTEGER NOT NULL, name VARCHAR, amount INTEGER",
            "id,name,amount\n1,a,2\n",
            {"Name,Amount\nAcme,100\n\n", "name,amount\nTotal,2\n", "name,amount\nAs of,2026-12-31\n",
             "Sorted by,name,amount\nOrder,asc,desc\n", "Amount\n100\n\n"}},
           {"a VARCHAR, n INTEGER, b VARCHAR",
            "a,n,b\nx,1,y\n",
            {"Year,2025,\n", "Loans,,\nFiscal Year,1999,\n", "Period,202512,\n", "Ann,2025,\n", "Year,365,\n",
             "Year,2025,z\n", "Year,2025.50,\n", "Loan report,,\nAcme,,\n"}},
           {"a VARCHAR, d DATE, b VARCHAR, c VARCHAR",
            "a,d,b,c\nL1,2025-01-13,a,b\n",
            {"Period,2025-01-01,2025-01-31,\n", "Statement period,2025-01-01,to,2025-01-31\n",
             "L0,2025-01-01,2025-01-31,\n", "Period,2025-01-01,a,\n"}},
           {kAmount,
            "name,amount\nBo,5\n",
            {"Ann,\n", "Ann Li,\nDi,\n", "Loans,\n,\n", "Loan report,\n", "Amounts,\n", "Loans 2026,\n",
             "Loans by customer,\nAcme,\n", "Year,2025\n", "\nBranch,12\nYear,2026\n", "amount\n100\n200\n"}},
           {"a VARCHAR, n INTEGER, b VARCHAR, c VARCHAR",
            "a,n,b,c\nL1,5,x,y\n",
            {"Branch,12,,\n", "Ann,12,,\n"}}}) {
    const std::string expected = ReadCsv(columns, content);
    EXPECT_THAT(expected, HasRowCount(1));
    for (const std::string& title : titles) {
      EXPECT_THAT(ReadCsv(columns, title + content), HasSubstr("state --title-lines")) << title;
      EXPECT_EQ(ReadCsv(columns, title + content, {.title_line_count = CountLines(title)}), expected);
    }
  }
  EXPECT_THAT(ReadCsv(kAmount, "Acme,\nAnn,7\nname,amount\n", {.title_line_count = 1}),
              AllOf(HasSubstr("line 2 looks like a row"), HasSubstr("state --title-lines 2\n")));
  EXPECT_EQ(ReadCsv(kAmount, "Loans\nname,amount\nBo,5\n"), "Bo|5.00\n");
  EXPECT_EQ(ReadCsv(kNumbered, "Name,Amount,\n,,\nid,name,amount\n1,a,2\n"), "1|a|2\n");
}

TEST(CsvAmbiguityTest, ReadsAPossibleTotalOnlyAsDeclared) {
  for (const auto& [columns, content, footers] : std::vector<Sample>{
           {kAmount, "name;amount\nx;1,5\nTotal;2\nz;4\n", {"Grand Total;99\n", ";7,5\n"}},
           {kAmount, "name,amount\nx,1\nx,2\n", {"x Total,3\n"}},
           {kAmount,
            "name,amount\na,10\nb,25\nc,25\n",
            {"Average,20\n", "Anzahl,3\n", "Mean amount,20.00\n", "Fair,3\n", "Customers,3\nEnd,1\n",
             "Max,25\n", "Median,25\n"}},
           {kAmount, "name,amount\na,110.10\nb,25\nc,270.35\n", {"Per head,135.15\n", "Kunden,3\n"}},
           {kAmount,
            "name,amount\nL1,2\nL2,9\nL3,4\n",
            {"Loans,3\n", "Typical,5\n", "Peak,9\n", "Floor,2\n"}},
           {kNumbered, "id,name,amount\n1,a,2\n2,b,9\n3,c,4\n", {",Loans,3\n", ",Peak,9\n", "3,loans,\n"}},
           {kAmount, "name;amount\na;10\nb;25\nc;27\n", {"Mittelwert:;20,67\n", "Anzahl;3,00\n"}},
           {kAmount, "name,amount\na,1.11\nb,2.22\nc,3.33\n", {",6.67\n", "Total Amount,6.65\n"}},
           {kAmount,
            "name,amount\na,5\nb,7\n",
            {"Total (SEK),12\n", "Total EUR,12\n", "Total Exposure,12\n"}},
           {kAmount, "name,amount\na,5\nb,-5\n", {"Total (SEK),0\n", "Total Energies,0\n"}},
           {kAmount,
            "name;amount\n" + RepeatRow("A{};150,25\n", 10),
            {"Portfolio;1502,50\n", "Book;1.502,50\n"}},
           {kAmount, "name;amount\n" + RepeatRow("A{};(150.25)\n", 10), {"Portfolio;(1,502.50)\n"}},
           {kNumbered, "id,name,amount\n1,a,123\n", {",,123\n", ",,124\n"}},
           {kNumbered, "id,name,amount\n1,a,5\n2,b,-5\n", {",,0\n"}},
           {kNumbered,
            "id,name,amount\n1,a,5\n2,b,7\n",
            {",,12\n", ",Total Energies,12\n", "3,Total Energies,40\n", "3,total return,40\n",
             "7,Total,40\n"}},
           {kMemo,
            kMemoLedger,
            {"Report Total,EUR,2026,0\n", "All Accounts,,,0\n", ",,,0\n", "Total Energies,,,0\n",
             "Total Energies,,2027,0\n", ",,9999,0\n"}},
           {"amount INTEGER", "name,amount\na,5\nb,-5\nc,7\nd,-7\n", {",0\n"}},
           {kDated,
            kDatedRows,
            {"Total Exposure,57.50,10,2026-01-05\n", "Overall,57.50,7,\n", "TRAILER,57.50,10,\n",
             "Bank,57.50,10,2026-01-05\n"}},
           {kJournal, kJournalRows, {",Bank,57.50\n", "E11,,57.50\n"}},
           {"name VARCHAR, year INTEGER, amount INTEGER, rate DOUBLE",
            "name,year,amount,rate\na,2026,100,2\nb,2026,250,4\nc,2026,400,4\n",
            {",,750,3.33\nEnd,,,\n", ",2026,750,3.33333333333333\nEnd,,,\n", ",,750,10\nEnd,,,\n",
             ",,250,10\nEnd,,,\n", ",2027,750,4\n", ",2026,,10\n"}}}) {
    const std::string expected = ReadCsv(columns, content);
    EXPECT_THAT(expected, HasRowCount(CountLines(content) - 1));
    for (const std::string& footer : footers) {
      SCOPED_TRACE(content + footer);
      const auto read_file = [&](const CsvFormat& format) {
        return ReadCsv(columns, content + footer, format);
      };
      EXPECT_THAT(read_file({.footer_line_count = 0}),
                  HasSubstr(fmt::format(
                      "line {} looks like a total of other rows; state --total-row keep or --footer-lines {}",
                      CountLines(content) + 1, CountLines(footer))));
      EXPECT_THAT(read_file({.total_row = "skip"}), HasSubstr("may be data"));
      EXPECT_THAT(read_file({.footer_line_count = CountLines(footer)}),
                  HasSubstr("state --skipped-line-pattern"));
      const std::string pattern = fmt::format(R"(^End,|^\Q{}\E$)", footer.substr(0, footer.find('\n')));
      EXPECT_EQ(read_file({.footer_line_count = CountLines(footer), .skipped_line_pattern = pattern}),
                expected);
      EXPECT_THAT(read_file({.footer_line_count = 0, .total_row = "keep"}),
                  HasRowCount(CountLines(content + footer) - 1));
    }
  }
}

TEST(CsvAmbiguityTest, SkipsADeclaredTotalThatHasOnlySumsOrIsNoValidRow) {
  for (const auto& [columns, content, totals] : std::vector<Sample>{
           {kAmount + " NOT NULL",
            "name;amount\nx;1,5\nTotal;2\nz;4\n",
            {"Summe:;7,5\n", ";\nGrand Total;7,5\n;\n"}},
           {kAmount, "name,amount\na,33\nb,33\nc,33\n", {"Sum,100\n"}},
           {kAmount, "name,amount\na,0.1\nb,0.2\nc,-0.3\n", {"TOTAL\u00A0:,0\n", "Report Total,0\n"}},
           {kAmount, "name,amount\na,0\nb,0\nc,0\n", {"Total,0\n"}},
           {kAmount, "name,amount\n", {"Total,0\n"}},
           {kAmount, "name;amount\n" + RepeatRow("A{};150\n", 10), {"Razem;1.500,00\n"}},
           {kMemo, kMemoLedger, {"Report Total,,,0\n"}},
           {kRates, kRateRows, {"Report Total,600,\n", "Total EUR,600,5\n", ",600,4\n"}},
           {kDated,
            kDatedRows,
            {"\u5408\u8A08,57.50,,\n", "Razem,57.50,,2026-01-05\n", "Total (EUR),57.50,,\n"}}}) {
    for (const std::string& total : totals) {
      SCOPED_TRACE(content + total);
      EXPECT_THAT(ReadCsv(columns, content + total), HasSubstr("; state --"));
      EXPECT_THAT(ReadCsv(columns, content + total, {.total_row = "skip"}),
                  AllOf(ReadCsv(columns, content), HasRowCount(CountLines(content) - 1)));
    }
  }
}

TEST(CsvAmbiguityTest, RefusesASubtotalAboveADeclaredTotal) {
  const CsvFormat format{.total_row = "skip"};
  for (const std::string posting : {",Bank,57.50\n", "E11,,57.50\n"}) {
    EXPECT_THAT(ReadCsv(kJournal, kJournalRows + posting + "Total,,115.00\n", format), HasRowCount(11));
    EXPECT_THAT(ReadCsv(kJournal, kJournalRows + posting + "Grand Total,,57.50\n", format),
                HasSubstr("may be data"));
  }
  EXPECT_THAT(ReadCsv(kJournal, kJournalRows + "Subtotal,,57.50\nTotal,,115.00\n", format),
              HasSubstr("line 12 looks like a total"));
  const std::string groups = "name,amount\nx,1\nx,2\nx Total,3\ny,5\ny Total,5\nTotal,8\n";
  EXPECT_THAT(ReadCsv(kAmount, groups, format), HasSubstr("line 7 may be data"));
  EXPECT_THAT(ReadCsv(kAmount, groups, {.footer_line_count = 1, .skipped_line_pattern = "^Total,"}),
              HasSubstr("line 4 looks like a total"));
}

TEST(CsvAmbiguityTest, StoresALastRowWithoutASignOfATotal) {
  for (const auto& [columns, content, rows] : std::vector<Sample>{
           {"id INTEGER, amount INTEGER, account INTEGER",
            "id,amount,account\n1,5,7\n2,-5,8\n3,2,7\n4,-2,8\n",
            {"5,0,\n"}},
           {kAmount,
            "name,amount\nTotal Energies,0\n" + RepeatRow("x,50\nx,-50\n", 100),
            {",7\n", "x,0\n", "ALL,0\n", "All Saints,3\n", "ALL,1\nALL,-1\nEUR,2\nEUR,-2\n"}},
           {kAmount,
            "name,amount\nGood,10\nPoor,25\nBad,25\n",
            {"Average,7\n", "Fair,20\n", "Fair,4\n", "Max,30\n"}},
           {kAmount, "name,amount\nL1,2\nL2,9\nL3,4\n", {"L4a,5\n", "L4b,9\n"}},
           {"a INTEGER", "a\n5\n", {"5\n", "-5\n2\n-2\n0\n"}},
           {"a INTEGER, b INTEGER", "a,b\n1,10\n2,20\n", {"3,30\n", "3,30\n6,5\n"}},
           {kNumbered, "id,name,amount\n", {",,5\n", "1,a,5\n2,,5\n", "1,a,0\n2,b,5\n3,,5\n"}},
           {kNumbered, "id,name,amount\n1,a,5\n2,b,7\n", {"3,,9\n", "3,ALL,12\n"}},
           {kMemo, kMemoLedger, {"ALL,,,0\n", "d,,,0\n"}},
           {kRates, kRateRows, {",90,5\n"}}}) {
    for (const std::string& row : rows) {
      SCOPED_TRACE(row);
      EXPECT_THAT(ReadCsv(columns, content + row), HasRowCount(CountLines(content + row) - 1));
      EXPECT_THAT(ReadCsv(columns, content + row, {.total_row = "skip"}), HasSubstr("may be data"));
    }
  }
  EXPECT_THAT(ReadCsv(kRates, kRateRows + "Total Energies,90,5\n", {.total_row = "skip"}),
              HasSubstr("line 5"));
}

TEST(CsvAmbiguityTest, IgnoresASurplusFieldThatMayBeAValueOnlyIfItIsDeclared) {
  for (const auto& [columns, content, expected] : std::vector<std::array<std::string, 3>>{
           {"a VARCHAR, b VARCHAR", "a|b\nx|y|\nv|w|\n", "x|y\nv|w\n"},
           {"a VARCHAR, b VARCHAR", "a,b\nx,y,\nv,,\n", "x|y\nv|NULL\n"},
           {"a VARCHAR, b VARCHAR", "a\tb\nAnn\tOslo\t\n", "Ann|Oslo\n"},
           {"a VARCHAR, b VARCHAR", "a,b\n" + RepeatRow("EUR,OPEN,\n", 100), RepeatRow("EUR|OPEN\n", 100)},
           {"a VARCHAR, b INTEGER", "a,b\nMain St,12,\nElm St,7,\n", "Main St|12\nElm St|7\n"},
           {"a VARCHAR, b VARCHAR, c INTEGER", "a,b,c\nx,y,1,\nv,w,,\n", "x|y|1\nv|w|NULL\n"}}) {
    SCOPED_TRACE(content);
    EXPECT_THAT(ReadCsv(columns, content), HasSubstr("state --trailing-separator"));
    // The first field may also be an index, which no escape excludes.
    EXPECT_THAT(ReadCsv(columns, content, {.escape = "\""}), HasSubstr("state --trailing-separator"));
    for (const CsvFormat& format :
         {CsvFormat{.has_trailing_separator = true}, {.escape = "\"", .has_trailing_separator = true}}) {
      EXPECT_EQ(ReadCsv(columns, content, format), expected);
      EXPECT_THAT(ReadCsv("a VARCHAR, b VARCHAR", "a,b\nLee,Ann,\nBo,Oslo\n", format),
                  HasSubstr("line 3 has 2 fields"));
    }
  }
}

}  // namespace
}  // namespace tercet
