#include "server/answer_writer.h"

#include <algorithm>
#include <format>

#include "common/duckdb.h"
#include "common/error.h"
#include "common/files.h"
#include "common/text_table.h"

namespace tercet {
namespace {

// The type in which a column of `type` is written.
std::string GetWrittenType(const SqlType& type, AnswerFormat format) {
  if (format == AnswerFormat::kTable) return "VARCHAR";
  // DuckDB would write these to Parquet as DOUBLE, and lose digits.
  if (format == AnswerFormat::kParquet && type.name.ends_with("HUGEINT")) return "DECIMAL(38,0)";
  return type.name;
}

// Loads `answer` under unique column names, and returns the query that reads it for `format`.
std::string LoadAnswer(DuckDbConnection& connection, RowSet answer, AnswerFormat format) {
  std::string select_list;
  for (size_t column = 0; column < answer.column_names.size(); ++column) {
    select_list += std::format("{}c{}::{} AS {}", column == 0 ? "" : ", ", column,
                               GetWrittenType(answer.column_types[column], format),
                               QuoteIdentifier(answer.column_names[column]));
    answer.column_names[column] = std::format("c{}", column);
  }
  connection.CreateTable("answer", answer);
  return std::format("SELECT {} FROM answer", select_list);
}

std::string CopyAnswer(const RowSet& answer, AnswerFormat format, std::string_view copy_options) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "answer";
  DuckDbConnection connection(DuckDbDatabase({.enable_external_access = true}));
  const std::string query = LoadAnswer(connection, answer, format);
  try {
    connection.Execute(std::format("COPY ({}) TO {} ({})", query, QuoteString(path.string()), copy_options));
  } catch (const DuckDbError& error) {
    if (error.GetKind() != DuckDbErrorKind::kData) throw EnvironmentError(error.what());
    throw UserError(std::format("the answer does not fit this format; fetch it as CSV ({})", error.what()));
  }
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
  for (const SqlRow& row : connection.QueryRows(LoadAnswer(connection, answer, AnswerFormat::kTable)).rows) {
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
      return CopyAnswer(answer, format, "FORMAT csv, HEADER");
    case AnswerFormat::kJson:
      return CopyAnswer(answer, format, "FORMAT json, ARRAY");
    case AnswerFormat::kParquet:
      return CopyAnswer(answer, format, "FORMAT parquet");
  }
  FailCheck("unknown AnswerFormat");
}

void WriteAnswer(const RowSet& answer, AnswerFormat format, const std::filesystem::path& path) {
  WriteFileAtomically(std::filesystem::absolute(path), FormatAnswer(answer, format));
}

}  // namespace tercet
