#include "local/snapshot/source_csv_totals.h"

#include <fmt/format.h>

#include "common/error.h"
#include "local/snapshot/source_csv_spelling.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

// Each matches one line of CsvReader's column `labels`.
constexpr std::string_view kCertainLabel =
    R"((?im)^[ *]*((grand|sub)[ -]?totals?|total g[eé]n[eé]ral|sous-total|totale (generale|complessivo)|(gesamt|zwischen|end)(summe|ergebnis)|(eind|sub)totaal)[ :*]*$)";
constexpr std::string_view kPossibleLabel =
    R"((?im)(^|[ *-])(sub|eind|gesamt|zwischen|end)?(total[se]?|totaal|sum|sum+[ae]|somme|(ins)?gesamt|ergebnis|all)($|[ :*]))";
// With fewer, the last of some numbers is too often their sum by chance.
constexpr uint64_t kMinRowsOfUnlabeledTotal = 4;

std::string FormatMatch(std::string_view pattern) {
  return fmt::format("regexp_matches(labels, {})", QuoteString(pattern));
}

// Returns the number of the last total among the first `row_count` rows, or zero.
uint64_t FindTotalRow(TaskDatabase& database, const TableDefinition& table, const CsvFormat& format,
                      const std::string& rows, uint64_t row_count) {
  std::vector<std::string> numbers;
  std::string has_sum = "FALSE";
  for (size_t column = 0; column < table.columns.size(); ++column) {
    if (!IsNumberType(table.columns[column].type)) continue;
    for (const Spelling& spelling : ListSpellings(GetPositionalName(column), kDoubleType, format)) {
      const std::string name = fmt::format("number_{}", numbers.size());
      numbers.push_back(fmt::format(", TRY_CAST({} AS DOUBLE) AS {}", spelling.canonical_text, name));
      const std::string data_sum = fmt::format("sum({}) FILTER (NOT is_candidate)", name);
      const std::string last_value = fmt::format("arg_max_null({}, position) FILTER (is_candidate)", name);
      // One total, subtotals, or both.
      for (const auto& [total, sum] :
           {std::pair("2 * " + last_value, fmt::format("sum({})", name)),
            std::pair(fmt::format("sum({}) FILTER (is_candidate)", name), data_sum),
            std::pair(last_value, data_sum)}) {
        has_sum += fmt::format(" OR abs({0} - {1}) < 1e-9 * abs({1})", total, sum);
      }
    }
  }
  const RowSet result = database.GetConnection().QueryRows(
      fmt::format("SELECT coalesce(if({0}, max(position) FILTER (is_candidate), max(position) FILTER ({1})), "
                  "0) FROM (SELECT *, "
                  "{2} OR (has_only_numbers AND position = {3} AND position >= {4}) AS is_candidate{5} FROM "
                  "{6} WHERE position <= {3})",
                  has_sum, FormatMatch(kCertainLabel), FormatMatch(kPossibleLabel), row_count,
                  kMinRowsOfUnlabeledTotal, JoinSql(numbers, ""), rows));
  return std::get<BigInt>(result.rows[0][0]).get_ui();
}

}  // namespace

void CountCsvRows(TaskDatabase& database, const TableDefinition& table, const CsvReader& reader,
                  SourceFile& file) {
  const std::string rows =
      fmt::format("(SELECT *, row_number() OVER () AS position FROM {})", reader.FormatTextRows());
  const SqlRow counts =
      database.GetConnection()
          .QueryRows(fmt::format("SELECT count(*), min(position) FILTER (is_header), bool_or({}) OR "
                                 "max(position) FILTER (has_only_numbers) = count(*) FROM {}",
                                 FormatMatch(kPossibleLabel), rows))
          .rows[0];
  file.row_count = std::get<BigInt>(counts[0]).get_ui();
  if (!IsNull(counts[1])) {
    throw UserError(fmt::format("{}: line {} repeats the column names; remove it{}", file.path,
                                reader.FindLineNumber(std::get<BigInt>(counts[1]).get_ui()),
                                file.csv_format.has_no_header ? ", or omit --no-header" : ""));
  }
  if (counts[2] != SqlValue(BigInt(1)) || file.csv_format.total_row == "keep") return;
  uint64_t total_row = FindTotalRow(database, table, file.csv_format, rows, file.row_count);
  if (total_row == file.row_count && file.csv_format.total_row == "skip") {
    file.has_total_row = true;
    total_row = FindTotalRow(database, table, file.csv_format, rows, --file.row_count);
  }
  if (total_row == 0) return;
  throw UserError(fmt::format(
      "{}: line {} looks like a total of other rows; {}, or state --total-row keep if it is data", file.path,
      reader.FindLineNumber(total_row),
      total_row == file.row_count && !file.has_total_row ? "state --total-row skip" : "remove it"));
}

}  // namespace tercet
