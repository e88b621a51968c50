// A row with the sum of other rows refuses the file wherever it stands, and ordinary rows do not.
#include "local/ingest/csv/csv_totals.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "tests/local/support/csv_reading.h"

namespace tercet {
namespace {

using ::testing::HasSubstr;

const std::string kColumns = "name VARCHAR, amount DECIMAL(14,2)";
const std::string kHeader = "region,name,amount\n";

std::string FormatCents(int64_t cents) {
  return fmt::format("{}{}.{:02}", cents < 0 ? "-" : "", std::abs(cents) / 100, std::abs(cents) % 100);
}

struct Group {
  Group(const std::string& region, int row_count, bool has_negatives = false) {
    for (int64_t row = 0; row < row_count; ++row) {
      const int64_t amount =
          (10'011 + (row + row_count) * 37'917 % 81'101) * (has_negatives && row % 3 == 1 ? -1 : 1);
      rows += fmt::format("{},Branch {},{}\n", region, row, FormatCents(amount));
      cents += amount;
    }
  }

  std::string rows;
  int64_t cents = 0;
};

std::string FormatTotal(const std::string& labels, int64_t cents) {
  return labels + "," + FormatCents(cents) + "\n";
}

// `total` is the only row between `above` and `below`.
void ExpectRefusedTotal(const std::string& above, const std::string& total, const std::string& below,
                        const std::string& columns = kColumns) {
  SCOPED_TRACE(total);
  const std::string content = kHeader + above + total + below;
  EXPECT_THAT(ReadCsv(columns, content).substr(0, 500),
              HasSubstr(fmt::format("line {} looks like a total", std::ranges::count(above, '\n') + 2)));
  EXPECT_EQ(std::ranges::count(ReadCsv(columns, content, {.total_row = "keep"}), '\n') + 1,
            std::ranges::count(content, '\n'));
}

TEST(CsvTotalsTest, RefusesATotalOrSubtotalWithAnyLabel) {
  const Group north("North", 12);
  const Group south("South", 15);
  EXPECT_THAT(ReadCsv(kColumns, kHeader + north.rows + south.rows), HasRowCount(27));
  for (const std::string labels : {"Total,Total", "Bank,Yhteens\u00E4", "North,", ",", "All,All"}) {
    for (const int rounding_error : {0, 2}) {
      const std::string total = FormatTotal(labels, north.cents + south.cents + rounding_error);
      ExpectRefusedTotal("", total, north.rows + south.rows);
      ExpectRefusedTotal(north.rows, total, south.rows);
      ExpectRefusedTotal(north.rows + south.rows, total, "");
      ExpectRefusedTotal(north.rows, FormatTotal(labels, north.cents + rounding_error), south.rows);
    }
  }
  ExpectRefusedTotal("", FormatTotal("North,Nord", north.cents), north.rows + south.rows);
  for (const std::string type : {"DOUBLE", "FLOAT"})
    ExpectRefusedTotal(north.rows, FormatTotal("North,Nord", north.cents), south.rows, "amount " + type);
}

TEST(CsvTotalsTest, RefusesMarkedSubtotalsOfSignedAmountsAboveOrBelowTheirGroups) {
  const Group north("North", 12, true);
  const Group south("South", 15, true);
  for (const std::string name : {"", "Total EUR"}) {
    const std::string first = FormatTotal("North," + name, north.cents);
    const std::string second = FormatTotal("South," + name, south.cents);
    ExpectRefusedTotal("", first, north.rows + second + south.rows);
    ExpectRefusedTotal(north.rows, first, south.rows + second + Group("East", 10).rows);
  }
  ExpectRefusedTotal("", FormatTotal("Bank,Book", north.cents + south.cents), north.rows + south.rows);
}

TEST(CsvTotalsTest, RefusesTheTotalOfAnUnorderedRollup) {
  const Group north("North", 12);
  const Group south("South", 15);
  ExpectRefusedTotal("", FormatTotal("ALL,ALL", north.cents + south.cents),
                     north.rows + south.rows + FormatTotal("South,ALL", south.cents) +
                         FormatTotal("North,ALL", north.cents));
}

TEST(CsvTotalsTest, RefusesASubtotalInALaterPartOfALargeFile) {
  const Group north("North", 300'000);
  ExpectRefusedTotal(north.rows, FormatTotal("North,Nord", north.cents), Group("South", 200'000).rows);
}

TEST(CsvTotalsTest, RefusesASubtotalWhoseGroupSpansSeveralParts) {
  const Group north("North", 300'000);
  const std::string total = FormatTotal("North,Nord", north.cents);
  const std::string south_rows = Group("South", 200'000).rows;
  ExpectRefusedTotal("", total, north.rows + south_rows);
  ExpectRefusedTotal("East,a,9000000.01\nEast,Ost,9000000.01\n" + north.rows, total, south_rows);
}

TEST(CsvTotalsTest, RefusesAMarkedMeanOfAnAdjacentGroup) {
  const Group north("North", 12);
  const Group south("South", 15);
  const std::string east_rows = Group("East", 10).rows;
  for (const std::string labels : {"North,North Average", "North,Mean", "Mittelwert Nord,x"}) {
    const std::string mean = FormatTotal(labels, (north.cents + 6) / 12);
    ExpectRefusedTotal(north.rows, mean, south.rows);
    ExpectRefusedTotal("", mean, north.rows + FormatTotal("South,Average", south.cents / 15) + south.rows);
  }
  ExpectRefusedTotal(north.rows + "North,a,0\nNorth,b,0\n", FormatTotal("North,Average", north.cents / 14),
                     south.rows);
  ExpectRefusedTotal(north.rows, FormatTotal("North,", north.cents / 12),
                     south.rows + FormatTotal("South,", south.cents / 15) + east_rows);
}

TEST(CsvTotalsTest, StoresANameWithAverageThatHasTheMeanOfSimilarNumbers) {
  const std::string rows = Group("South", 10).rows;
  for (const std::string first_rows : {"a,SOFR,5.31\na,SONIA,5.33\na,30-Day SOFR Average,5.32\n",
                                       "a,a,123456.78\na,b,123456.78\na,Above Average,123456.78\n",
                                       "a,Small,100\na,Large,300\na,Average,200\n"})
    EXPECT_THAT(ReadCsv(kColumns, fmt::format("{}{}{}", kHeader, first_rows, rows)), HasRowCount(13))
        << first_rows;
}

TEST(CsvTotalsTest, StoresARowOfTheSectorMediaThatHasTheMeanOfTheRowsAbove) {
  const Group north("North", 12);
  const std::string rows = north.rows + FormatTotal("Acme,Media", north.cents / 12) + Group("South", 15).rows;
  EXPECT_THAT(ReadCsv(kColumns, fmt::format("{}{}", kHeader, rows)), HasRowCount(28));
}

TEST(CsvTotalsTest, StoresARoundedMultipleOfAPriceThatIsTheMeanOfTheRowsAbove) {
  const auto format_invoices = [](const std::string& labels, const std::vector<double>& quantities) {
    std::string rows;
    for (const double quantity : quantities)
      rows += fmt::format("{},{:.2f}\n", labels, quantity * 249.99 * 1.19);
    return rows;
  };
  const std::string last_rows = format_invoices("b,Retail", {3, 12, 5, 20, 3, 9, 14, 1, 6, 25});
  const std::string rows =
      format_invoices("a,Retail", {2, 10, 1, 15}) + format_invoices("a,Above Average", {7}) + last_rows;
  EXPECT_THAT(ReadCsv(kColumns, fmt::format("{}{}", kHeader, rows)), HasRowCount(15));
  ExpectRefusedTotal(format_invoices("a,Retail", {2, 10, 1, 15, 4, 8, 11}),
                     format_invoices("a,Average", {51.0 / 7}), last_rows);
}

TEST(CsvTotalsTest, StoresASmallPostingThatIsTheMeanOfCancellingOnes) {
  const std::string rows = "a,a,48211.37\na,b,-48211.37\na,c,9.03\na,Above Average,3.01\n";
  EXPECT_THAT(ReadCsv(kColumns, fmt::format("{}{}{}", kHeader, rows, Group("South", 10).rows)),
              HasRowCount(14));
}

TEST(CsvTotalsTest, RefusesATotalOfSmallNumbers) {
  ExpectRefusedTotal("", "Bank,Book,220\n", "a,a,10\na,b,20\na,c,30\na,d,40\na,e,50\na,f,70\n");
  ExpectRefusedTotal("", "All,,9\n", "North,a,4\nNorth,b,5\nNorth,c,0\n");
  ExpectRefusedTotal("North,a,4\nNorth,b,5\n", "Subtotal,x,77\n", Group("South", 10).rows);
  EXPECT_THAT(ReadCsv(kColumns, "name,amount\nbank,17.55\nretail,1200.11\nAll,608.83\n"),
              HasSubstr("line 4 looks like a total"));
}

TEST(CsvTotalsTest, RefusesAGroupTotalLabelInAStoredColumnWhateverItsNumber) {
  const std::string rows = Group("East", 12).rows;
  for (const std::string total :
       {"x,North Total,31234.11\n", "x,Nord Ergebnis,9\n", "x,Seguro Total,12.50\n"}) {
    ExpectRefusedTotal("", total, rows);
    ExpectRefusedTotal(rows, total, rows);
    ExpectRefusedTotal(rows, total, "x,South Total,6\n");
  }
}

TEST(CsvTotalsTest, RefusesSubtotalsAfterSmallGroups) {
  const Group north("North", 12);
  const std::string total = FormatTotal("North,ALL", north.cents);
  for (const int row_count : {1, 2}) {
    const Group east("East", row_count);
    const std::string first_total = FormatTotal("East,ALL", east.cents);
    ExpectRefusedTotal(east.rows + first_total + north.rows, total, Group("South", 15).rows);
    ExpectRefusedTotal(first_total + east.rows, total, north.rows + Group("South", 15).rows);
  }
  ExpectRefusedTotal("East,a,5.01\nEast,ALL,5.01\nNorth,a,7.00\nNorth,b,7.00\n" + north.rows,
                     FormatTotal("North,ALL", north.cents + 1400), Group("South", 15).rows);
  const Group signed_group("North", 12, true);
  ExpectRefusedTotal(signed_group.rows, FormatTotal("North,Sub Total North", signed_group.cents), north.rows);
}

TEST(CsvTotalsTest, RefusesTheSubtotalsOfIdenticalGroups) {
  const Group north("North", 5);
  const std::string total = FormatTotal("North,ALL", north.cents);
  std::string later_groups;
  for (int count = 0; count < 11; ++count) later_groups += north.rows + total;
  ExpectRefusedTotal(north.rows, total, later_groups + north.rows);
}

TEST(CsvTotalsTest, RefusesAnUnlabelledSubtotalOfSignedAmounts) {
  const Group north("North", 12, true);
  const std::string total = FormatTotal("North,Nord", north.cents);
  ExpectRefusedTotal(north.rows, total, Group("South", 15, true).rows);
  ExpectRefusedTotal("", total, north.rows + Group("South", 15, true).rows);
}

TEST(CsvTotalsTest, StoresAPostingThatIsSplitIntoHalvesOfAnOddAmount) {
  std::string rows;
  for (const int64_t cents : {1'203'417, -1'203'417, 771'903, -771'903, 4'567'891, 4'567'892, -9'135'783})
    rows += FormatTotal("North,Entry", cents);
  EXPECT_THAT(ReadCsv(kColumns, kHeader + rows + Group("South", 15, true).rows), HasRowCount(22));
  const Group north("North", 12, true);
  ExpectRefusedTotal(north.rows, FormatTotal("North,Nord", north.cents + 1), Group("South", 15, true).rows);
}

TEST(CsvTotalsTest, RefusesARoundedSubtotalAboveItsGroupOrAfterASmallOne) {
  const Group north("North", 12);
  const std::string total = FormatTotal("North,Nord", north.cents - 1);
  ExpectRefusedTotal("", total, north.rows + Group("South", 15).rows);
  ExpectRefusedTotal("East,a,5.01\nEast,Ost,5.01\n" + north.rows, total, Group("South", 15).rows);
}

TEST(CsvTotalsTest, StoresNamesThatEndInAverage) {
  const std::string rows = Group("North", 12).rows;
  const std::string names =
      "x,30-Day SOFR Average,5\nx,Above Average,7\nWeighted Average,a,2\nWeighted Average,b,3\n";
  EXPECT_THAT(ReadCsv(kColumns, kHeader + names + rows), HasRowCount(16));
}

TEST(CsvTotalsTest, RefusesAGrandTotalInAFieldThatTheTableLacks) {
  const std::string columns = "region VARCHAR, name VARCHAR";
  const Group north("North", 12);
  const Group south("South", 200'000);
  ExpectRefusedTotal("", FormatTotal("North,Nord", north.cents), north.rows, columns);
  ExpectRefusedTotal(south.rows, FormatTotal("Bank,Book", south.cents), "", columns);
  EXPECT_THAT(ReadCsv(columns, kHeader + north.rows + south.rows), HasRowCount(200'012));
}

TEST(CsvTotalsTest, StoresAJournalWithAnIgnoredUnsignedAmount) {
  std::mt19937_64 random(1);
  std::string content = "name,amount,gross\n";
  for (int entry = 0; entry < 30; ++entry) {
    int64_t credit = 0;
    for (int posting = 0; posting <= entry % 3; ++posting) {
      const auto debit = static_cast<int64_t>(1000 + random() % 900'000);
      content += fmt::format("a,{0},{0}\n", FormatCents(debit));
      credit += debit;
    }
    content += fmt::format("a,-{0},{0}\n", FormatCents(credit));
  }
  EXPECT_THAT(ReadCsv(kColumns, content), HasRowCount(90));
}

TEST(CsvTotalsTest, RefusesSmallOrRoundSubtotalsWhoseNameHasAll) {
  ExpectRefusedTotal("", "a,All Risks,7\n", "a,Fire,3\na,Theft,4\n");
  ExpectRefusedTotal("a,Car,250000\na,Home,400000\n", "a,All products,650000\n",
                     "b,Car,120000\nb,Home,310000\nb,All products,430000\n");
}

TEST(CsvTotalsTest, RefusesASubtotalOfRepeatedFeesBesideALargerAmount) {
  constexpr std::array kFees = {1250, 2999, 4575, 8999, 12'345};
  std::string rows;
  int64_t cents = 0;
  for (size_t row = 0; row < 12; ++row) {
    rows += FormatTotal("a,Fee", kFees[row % kFees.size()]);
    cents += kFees[row % kFees.size()];
  }
  ExpectRefusedTotal(rows, FormatTotal("a,North", cents), rows + "b,Refund,-2500.17\n" + rows);
}

TEST(CsvTotalsTest, RefusesAFinalMeanAlsoIfAnotherRowHasIt) {
  std::string rows;
  for (const int cents : {998, 5000, 1997, 4001, 499, 5499, 2499, 3499}) rows += FormatTotal("a,a", cents);
  ExpectRefusedTotal("a,a,29.99\n" + rows, "a,Typical,29.99\n", "");
  ExpectRefusedTotal(rows, "a,a,29.99\n", "");
}

TEST(CsvTotalsTest, StoresRepeatedPricesAndLargeIntegers) {
  std::string orders = kHeader + "a,a,4.99\na,b,9.99\na,c,14.99\na,d,29.97\n";
  for (int row = 0; row < 100; ++row) orders += FormatTotal("a,e", (499 + row % 4 * 500) * (1 + row % 3));
  EXPECT_THAT(ReadCsv(kColumns, orders), HasRowCount(104));
  std::string keys = "name,id\n";
  for (int copy = 0; copy < 3; ++copy) {
    keys += "a,\na,4404373456501179915\n";
    for (int id = 0; id < 255; ++id) keys += fmt::format("a,{}\n", id);
    EXPECT_THAT(ReadCsv("name VARCHAR, id BIGINT", keys), HasRowCount(257 * (copy + 1))) << copy;
  }
}

TEST(CsvTotalsTest, StoresRowsThatOnlyResembleATotal) {
  const std::string rows = Group("South", 10).rows;
  for (const std::string first_rows :
       {"North,a,100\nNorth,b,200\nNorth,c,300\nNorth,d,600\n", "Seguro Total,Spain,12.50\n",
        "North,a,9.99\nNorth,b,9.99\nNorth,c,9.99\nNorth,d,29.97\n",

        "North,a,149.97\nNorth,b,49.99\nNorth,c,49.99\nNorth,d,49.99\n",
        "North,a,7.13\nNorth,b,-7.13\nNorth,c,2.57\nNorth,,2.57\nNorth,e,-5.14\n"})
    EXPECT_THAT(ReadCsv(kColumns, fmt::format("{}{}{}", kHeader, first_rows, rows)),
                HasRowCount(CountLines(first_rows) + 10))
        << first_rows;
  std::string content = "id,name,year\n";
  for (int id = 1; id <= 20; ++id)
    content += fmt::format("{},{},2026\n", id, id == 3 ? "Total Energies" : "a");
  EXPECT_THAT(ReadCsv("id INTEGER, name VARCHAR, year INTEGER", content), HasRowCount(20));
}

// A tenth of the rows have an empty field, and in every tenth file a tenth also have a word such as Total.
TEST(CsvTotalsTest, RarelyFindsATotalAmongRandomNumbers) {
  constexpr int kFileCount = 10'000;
  std::mt19937_64 random(1);
  const auto draw = [&](int64_t count) { return static_cast<int64_t>(random() % count); };
  const auto draw_skewed = [&](int64_t count) {
    const int64_t number = draw(count);
    return number >> draw(10);
  };
  for (const auto& [name, draw_number] : std::vector<std::pair<std::string, std::function<int64_t()>>>{
           {"ratings", [&] { return 1 + draw(5); }},
           {"percentages", [&] { return 1 + draw(100); }},
           {"counts", [&] { return draw_skewed(1000); }},
           {"round amounts", [&] { return 500 * (1 + draw_skewed(100)); }},
           {"amounts", [&] { return draw_skewed(10'000'000); }},
           {"changes", [&] { return draw(41) - 20; }}}) {
    for (const uint64_t row_count : {5, 10, 20, 200}) {
      int refusal_count = 0;
      for (int file = 0; file < kFileCount; ++file) {
        MarkedRows marked_rows;
        SumProfile profile;
        for (uint64_t line_number = 1; line_number <= row_count; ++line_number) {
          const int64_t kind = draw(10);
          const std::string_view text = kind == 0 ? "" : kind == 1 && file % 10 == 0 ? "Total Energies" : "a";
          const bool is_marked = marked_rows.AddRow({}, {.line_number = line_number, .fields = {{text}}});
          profile.AddNumber(draw_number(), line_number, is_marked);
        }
        refusal_count += FindTotalRow(profile, marked_rows, kBigintType, /*needs_label=*/false) != 0 ? 1 : 0;
      }
      EXPECT_LE(refusal_count, kFileCount / 200) << name << " in " << row_count << " rows";
    }
  }
}

TEST(CsvTotalsTest, NeverSkipsATrailerThatRepeatsTheOnlyOtherNumber) {
  EXPECT_THAT(ReadCsv(kColumns, "name,amount\nTruck,7\nTrailer,7\n", {.total_row = "skip"}),
              HasSubstr("line 3 may be data"));
}

TEST(CsvTotalsTest, ReadsAControlValueInOneSpelling) {
  const std::string columns = "name VARCHAR, amount DECIMAL(9,3)";
  CsvFormat format{.decimal_separator = ".", .footer_line_count = 1, .control_total = "amount=^TRL (.*)"};
  EXPECT_EQ(ReadCsv(columns, "name;amount\na;1.5\nTRL 1.500\n", format), "a|1.500\n");
  EXPECT_THAT(ReadCsv(columns, "name;amount\na;1500\nTRL 1.500\n", format), HasSubstr("control total 1.500"));
  format = {.footer_line_count = 1, .control_count = R"(^\((\S+))"};
  EXPECT_THAT(ReadCsv(columns, "name;amount\na;1\nb;5\n(2,000 rows)\n", format),
              HasSubstr("control count 2,000"));
}

}  // namespace
}  // namespace tercet
