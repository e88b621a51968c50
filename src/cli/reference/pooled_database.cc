#include "cli/reference/pooled_database.h"

#include <fmt/ranges.h>

#include <thread>

#include "catalog/schema.h"
#include "cli/dev/data_directory.h"
#include "common/elementary_registration.h"
#include "common/error.h"
#include "common/reference/defined_aggregates.h"
#include "common/system_memory.h"
#include "local/ingest/csv/csv_delivery.h"
#include "local/ingest/source_reader.h"

namespace tercet::reference {
namespace {

void LoadFiles(TaskDatabase& database, const TableDefinition& table, const TablePartFiles& part) {
  std::vector<SourceFile> files;
  files.reserve(part.files.size());
  for (const std::string& path : part.files) files.push_back(InspectSourceFile(table, path, part.csv_format));
  CheckSharedSpellings(table, files);
  for (size_t index = 0; index < files.size(); ++index) {
    ReportReadErrors(part.files[index], [&] {
      database.GetConnection().Execute(fmt::format("INSERT INTO main.{} FROM {}", QuoteIdentifier(table.name),
                                                   FormatSourceRows(database, table, files[index])));
    });
  }
}

// No optimizer changes an expression. The first three turn a filtered cross product into a join.
void SelectOptimizers(DuckDbConnection& connection, bool optimizes_joins) {
  const RowSet names = connection.QueryRows(
      fmt::format("SELECT string_agg(name) FROM duckdb_optimizers() WHERE NOT ({} AND name IN "
                  "('filter_pushdown', 'join_order', 'build_side_probe_side', 'unused_columns'))",
                  optimizes_joins));
  connection.Execute("SET disabled_optimizers = " + QuoteString(std::get<std::string>(names.rows[0][0])));
}

bool TryStatement(DuckDbConnection& connection, const std::string& sql) {
  try {
    connection.Execute(sql);
    return true;
  } catch (const DuckDbError& error) {
    if (error.GetKind() != DuckDbErrorKind::kStatement) throw;
    return false;
  }
}

std::string FormatRows(DuckDbConnection& connection, const std::string& sql, const std::string& file_sql) {
  const auto format_query = [](const std::string& text) {
    return fmt::format("FROM query({})", QuoteString(text));
  };
  const std::string rows = SubstituteDefinedAggregates(connection, sql);
  const bool is_native = sql != file_sql && rows == format_query(sql) &&
                         TryStatement(connection, "DESCRIBE " + format_query(file_sql));
  return is_native ? format_query(file_sql) : rows;
}

// As in a released answer, a value of TypeKind::kOther is text, and the column names are distinct.
RowSet ComputeAnswer(DuckDbConnection& connection, const std::string& sql, const std::string& file_sql) {
  std::vector<std::string> outputs;
  for (const SqlRow& column :
       connection.QueryRows(fmt::format("DESCRIBE FROM query({})", QuoteString(sql))).rows) {
    const bool is_text = ParseType(std::get<std::string>(column[1])).kind == TypeKind::kOther;
    outputs.push_back(fmt::format("#{}{} AS {}", outputs.size() + 1, is_text ? "::VARCHAR" : "",
                                  QuoteIdentifier(std::get<std::string>(column[0]))));
  }
  return connection.QueryRows(
      fmt::format("SELECT {} {}", fmt::join(outputs, ", "), FormatRows(connection, sql, file_sql)));
}

}  // namespace

PooledDatabase::PooledDatabase(const Federation& federation, const std::filesystem::path& data_directory,
                               bool optimizes_joins)
    : database_(std::filesystem::temp_directory_path(), {}, {.memory_bytes = GetMemoryLimitBytes() / 2}) {
  DuckDbConnection& connection = database_.GetConnection();
  // A query may also name a table as PostgreSQL clients see it.
  connection.Execute("CREATE SCHEMA public; USE main");
  for (const auto& [name, table] : federation.tables) {
    connection.CreateTable(name, MakeEmptyRowSet(table));
    connection.Execute(fmt::format("CREATE VIEW public.{0} AS FROM main.{0}", QuoteIdentifier(name)));
  }
  for (const bool is_public : {true, false}) {
    for (const TablePartFiles& part : ListDataDirectory(federation, data_directory, is_public))
      LoadFiles(database_, federation.tables.at(part.table), part);
  }
  database_.RunFileChecks();
  connection.Execute(FormatElementaryGuardMacros());
  SelectOptimizers(connection, optimizes_joins);
  connection.Execute(fmt::format("SET threads = {}; SET enable_external_access = false",
                                 std::max(1U, std::thread::hardware_concurrency())));
}

void PooledDatabase::CreateDefinitions(Definitions definitions) {
  // A definition binds only after those that it uses.
  const auto create_definition = [&](const auto& entry) {
    return TryStatement(database_.GetConnection(), entry.second);
  };
  while (std::erase_if(definitions, create_definition) > 0) {
  }
}

RowSet PooledDatabase::RunQuery(const std::string& sql, const std::string& file_sql) {
  if (sql.find('\0') != std::string::npos) throw UserError("the text has a NUL byte; save the file as UTF-8");
  try {
    return ComputeAnswer(database_.GetConnection(), sql, file_sql);
  } catch (const DuckDbError& error) {
    using enum DuckDbErrorKind;
    if (error.GetKind() != kData && error.GetKind() != kStatement && error.GetKind() != kLimitExceeded) throw;
    std::string message = error.what();
    // json_execute_serialized_sql wraps the error of its statement.
    constexpr std::string_view kWrapper = "unsuccessful query result\nError: ";
    if (const size_t start = message.find(kWrapper); start != std::string::npos)
      message.erase(0, start + kWrapper.size());
    // The lines after the first quote generated SQL.
    throw UserError(message.substr(0, message.find('\n')));
  }
}

}  // namespace tercet::reference
