#include "plan/public_database.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <mutex>
#include <unordered_map>

#include "catalog/publisher_copy.h"
#include "catalog/schema.h"
#include "common/duckdb.h"
#include "common/error.h"
#include "common/wide_integers.h"
#include "plan/constant_bytes.h"
#include "plan/plan_rewriting.h"
#include "plan/sql_printer.h"

namespace tercet {
namespace {

constexpr uint64_t kMemoryLimitBytes = uint64_t{2} << 30;
// The rows times the columns of a result of EvaluatePlan.
constexpr uint64_t kMaxPlanValueCount = 2'000'000;

DuckDbConnection CreateEmptyDatabase() {
  // One thread makes row order and floating-point sums the same at every organization.
  return DuckDbConnection{DuckDbDatabase(
      {.thread_count = 1, .memory_limit_bytes = kMemoryLimitBytes, .optimizers = ListAllowedOptimizers()})};
}

// Private and large public tables exist, so that queries bind, but are empty.
DuckDbConnection CreateDatabase(const Catalog& catalog) {
  DuckDbConnection connection = CreateEmptyDatabase();
  for (const auto& [name, table] : catalog.federation.tables) {
    if (name != GetSchemaTableName(name)) continue;
    const RowSet columns = MakeEmptyRowSet(table);
    connection.CreateTable(name, columns);
    if (const auto rows = catalog.public_rows.find(name); rows != catalog.public_rows.end()) {
      connection.InsertRows(name, columns.column_types, rows->second);
    }
  }
  // PostgreSQL clients see the tables in this schema. A plan refers to a table by its name alone.
  connection.Execute("CREATE SCHEMA public; USE public");
  for (const auto& [name, table] : catalog.federation.tables) {
    if (name == GetSchemaTableName(name)) connection.CreateTable(name, MakeEmptyRowSet(table));
  }
  connection.Execute("USE main");
  return connection;
}

// DuckDB drops the sign of a zero or a NaN in an output that is a sort key, so a DOUBLE is ordered by a copy.
std::string PrintOrderedPlan(const PlanPtr& plan) {
  std::vector<std::string> names;
  std::vector<std::string> keys;
  for (const PlanColumn& column : plan->columns) {
    const std::string& name = names.emplace_back(fmt::format("v{}", names.size()));
    keys.push_back(column.type == kDoubleType ? fmt::format("{0} + 0 NULLS FIRST, signbit({0})", name)
                                              : name + " NULLS FIRST");
  }
  return fmt::format("SELECT * FROM ({}) t({}) ORDER BY {}", PrintPlan(plan), fmt::join(names, ", "),
                     fmt::join(keys, ", "));
}

}  // namespace

bool ReadsLargePublicTable(const PlanPtr& plan, const Catalog& catalog) {
  return std::ranges::any_of(ListScannedColumns(plan), [&](const auto& table) {
    return catalog.public_statistics.contains(table.first);
  });
}

struct PublicDatabase::State {
  // Throws UserError if the statement or the data is at fault.
  std::vector<SqlRow> QueryRows(const std::string& sql) {
    const std::scoped_lock lock(mutex);
    try {
      return connection.QueryRows(sql).rows;
    } catch (const DuckDbError& error) {
      if (error.GetKind() == DuckDbErrorKind::kEnvironment ||
          error.GetKind() == DuckDbErrorKind::kOutOfMemory)
        throw EnvironmentError(error.what());
      // The lines after the first quote generated SQL, which the user has never seen.
      const std::string message = error.what();
      throw UserError(message.substr(0, message.find('\n')));
    }
  }

  std::string QueryString(const std::string& sql) {
    return std::get<std::string>(QueryRows(sql).at(0).at(0));
  }

  DuckDbConnection connection;
  std::recursive_mutex mutex;  // guards the connection and the results
  std::set<std::string> large_tables;
  std::set<std::string> loaded_tables;
  std::unordered_map<std::string, std::vector<SqlRow>> plan_results;                         // by SQL text
  std::unordered_map<std::string, std::optional<std::vector<SqlValue>>> expression_results;  // by SQL text
};

PublicDatabase::PublicDatabase(const Catalog& catalog) : state_(new State{CreateDatabase(catalog)}) {
  for (const auto& [table, statistics] : catalog.public_statistics) state_->large_tables.insert(table);
  for (const auto& [table, rows] : catalog.public_rows) state_->loaded_tables.insert(table);
}

PublicDatabase::PublicDatabase(const std::string& definitions) : state_(new State{CreateEmptyDatabase()}) {
  state_->connection.Execute(definitions);
}

PublicDatabase::~PublicDatabase() = default;

std::string PublicDatabase::SerializeSyntaxTree(const std::string& sql) {
  return state_->QueryString(fmt::format("SELECT json_serialize_sql({})::VARCHAR", QuoteString(sql)));
}

std::vector<std::pair<std::string, std::string>> PublicDatabase::DescribeColumns(const std::string& sql) {
  std::vector<std::pair<std::string, std::string>> columns;
  for (const SqlRow& column : state_->QueryRows(fmt::format("DESCRIBE FROM query({})", QuoteString(sql)))) {
    columns.emplace_back(std::get<std::string>(column[0]), std::get<std::string>(column[1]));
  }
  return columns;
}

std::string PublicDatabase::SerializePlan(const std::string& sql) {
  return state_->QueryString(
      fmt::format("SELECT json_serialize_plan({}, optimize := false)::VARCHAR", QuoteString(sql)));
}

const std::vector<SqlRow>& PublicDatabase::EvaluatePlan(const PlanPtr& plan) {
  for (const auto& [table, columns] : ListScannedColumns(plan)) {
    Check(!state_->large_tables.contains(table), "the compiler has no rows of a large public table");
    if (!state_->loaded_tables.contains(table))
      throw UserError(fmt::format("table {} has no snapshot; its publisher must add one first", table));
  }
  const std::string sql = IsOrdered(plan) || plan->columns.empty() ? PrintPlan(plan) : PrintOrderedPlan(plan);
  const std::scoped_lock lock(state_->mutex);
  if (const auto cached = state_->plan_results.find(sql); cached != state_->plan_results.end()) {
    return cached->second;
  }
  const uint64_t max_row_count = kMaxPlanValueCount / std::max<size_t>(plan->columns.size(), 2);
  if (!state_->QueryRows(fmt::format("SELECT 1 FROM ({}) LIMIT 1 OFFSET {}", PrintPlan(plan), max_row_count))
           .empty()) {
    throw UserError(
        fmt::format("a part of the query that reads no private table has more than {} rows; filter or "
                    "aggregate it, or join it with a private table first",
                    max_row_count));
  }
  std::vector<SqlRow> rows = state_->QueryRows(sql);
  for (SqlRow& row : rows) {
    row.resize(plan->columns.size());  // removes the placeholder column, if any
    for (size_t index = 0; index < row.size(); ++index)
      row[index] = DecodeWideInteger(std::move(row[index]), plan->columns[index].type);
  }
  return state_->plan_results[sql] = std::move(rows);
}

std::optional<std::vector<SqlValue>> PublicDatabase::EvaluateExpression(
    const ExpressionPtr& expression, const std::vector<PlanColumn>& columns,
    const std::vector<SqlRow>& rows) {
  std::string sql = fmt::format("SELECT CAST({} AS {})", PrintExpression(expression), expression->type.name);
  if (!columns.empty() || rows.size() != 1)
    sql += " FROM (" + PrintPlan(MakeNode(Values{rows}, {}, columns)) + ")";
  const std::scoped_lock lock(state_->mutex);
  if (const auto cached = state_->expression_results.find(sql); cached != state_->expression_results.end()) {
    return cached->second;
  }
  std::optional<std::vector<SqlValue>> values = std::vector<SqlValue>();
  try {
    for (SqlRow& row : state_->QueryRows(sql))
      values->push_back(DecodeWideInteger(std::move(row[0]), expression->type));
  } catch (const UserError&) {
    values.reset();
  }
  return state_->expression_results[sql] = std::move(values);
}

uint64_t PublicDatabase::CountCachedBytes() const {
  const std::scoped_lock lock(state_->mutex);
  uint64_t byte_count = 0;
  for (const auto& [sql, rows] : state_->plan_results) {
    byte_count += sql.size();
    for (const SqlRow& row : rows) byte_count += CountConstantBytes(row);
  }
  for (const auto& [sql, values] : state_->expression_results)
    byte_count += sql.size() + (values ? CountConstantBytes(*values) : 0);
  return byte_count;
}

}  // namespace tercet
