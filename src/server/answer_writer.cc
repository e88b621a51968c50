#include "server/answer_writer.h"

#include <algorithm>
#include <format>

#include "common/duckdb.h"
#include "common/error.h"
#include "common/files.h"
#include "common/text_table.h"

namespace tercet {
namespace {

// Loads `answer` as the table "answer", with unique column names, and returns a query that restores the names
// and appends `cast` to each column.
std::string LoadAnswer(DuckDbConnection& connection, RowSet answer, std::string_view cast) {
  std::string select_list;
  for (size_t column = 0; column < answer.column_names.size(); ++column) {
    select_list += std::format("{}c{}{} AS {}", column == 0 ? "" : ", ", column, cast,
                               QuoteIdentifier(answer.column_names[column]));
    answer.column_names[column] = std::format("c{}", column);
  }
  connection.CreateTable("answer", answer);
  return std::format("SELECT {} FROM answer", select_list);
}

std::string CopyAnswer(const RowSet& answer, std::string_view copy_options) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "answer";
  DuckDbConnection connection(DuckDbDatabase({.enable_external_access = true}));
  const std::string query = LoadAnswer(connection, answer, "");
  connection.Execute(std::format("COPY ({}) TO {} ({})", query, QuoteString(path.string()), copy_options));
  return ReadFile(path);
}

std::string FormatAnswerTable(const RowSet& answer) {
  DuckDbConnection connection{DuckDbDatabase()};
  TextTable table;
  for (size_t column = 0; column < answer.column_names.size(); ++column) {
    const TypeKind kind = answer.column_types[column].kind;
    table.columns.push_back({answer.column_names[column], kind == TypeKind::kInteger ||
                                                              kind == TypeKind::kDecimal ||
                                                              kind == TypeKind::kDouble});
  }
  for (const SqlRow& row : connection.QueryRows(LoadAnswer(connection, answer, "::VARCHAR")).rows) {
    std::vector<std::string>& cells = table.rows.emplace_back();
    for (const SqlValue& value : row) cells.push_back(IsNull(value) ? "NULL" : std::get<std::string>(value));
  }
  return FormatTextTable(table);
}

}  // namespace

std::string FormatAnswer(const RowSet& answer, AnswerFormat format) {
  switch (format) {
    case AnswerFormat::kTable:
      return FormatAnswerTable(answer);
    case AnswerFormat::kCsv:
      return CopyAnswer(answer, "FORMAT csv, HEADER");
    case AnswerFormat::kJson:
      return CopyAnswer(answer, "FORMAT json, ARRAY");
    case AnswerFormat::kParquet:
      return CopyAnswer(answer, "FORMAT parquet");
  }
  FailCheck("unknown AnswerFormat");
}

void WriteAnswer(const RowSet& answer, AnswerFormat format, const std::filesystem::path& path) {
  WriteFileAtomically(std::filesystem::absolute(path), FormatAnswer(answer, format));
}

}  // namespace tercet
