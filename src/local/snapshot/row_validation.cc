#include "local/snapshot/row_validation.h"

#include <format>
#include <nlohmann/json.hpp>

#include "catalog/serialization.h"
#include "common/crypto.h"
#include "common/error.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

struct RowCheck {
  size_t column = 0;
  std::string violation;    // SQL
  std::string description;  // continues "the value ..."
};

struct Spelling {
  std::string pattern;
  std::string description;
};

// Zeros may follow the last digit of the scale, unless the point could then separate thousands, as in 1.500.
std::string FormatNumberPattern(int scale) {
  if (scale >= 3) return std::format(R"([+-]?\d*(\.\d{{0,{}}}0*)?)", scale);
  return std::format(R"([+-]?\d*(\.\d{{0,{0}}}0{{0,{1}}}|\.\d{{{0}}}0{{{2},}})?)", scale, 2 - scale,
                     4 - scale);
}

// DuckDB's casts round surplus digits, drop a time zone, and accept dates that could be misread.
Spelling GetCsvSpelling(const SqlType& type) {
  switch (type.kind) {
    case TypeKind::kInteger:
    case TypeKind::kDecimal:
      return {FormatNumberPattern(type.scale),
              std::format("at most {} digits after a decimal point, and no thousands separator", type.scale)};
    case TypeKind::kDate:
      return {R"(\d{4}[-/]\d\d?[-/]\d\d?)", "YYYY-MM-DD"};
    case TypeKind::kTimestamp:
      return {R"(\d{4}[-/]\d\d?[-/]\d\d?([ T]\d\d?:\d\d(:\d\d(\.\d{1,6}0*)?)?)?)",
              "YYYY-MM-DD HH:MM:SS without a time zone"};
    default:
      return {"(?s).*", "DuckDB's spelling of the type"};
  }
}

std::vector<RowCheck> GetCsvChecks(const TableDefinition& table) {
  std::vector<RowCheck> checks;
  for (size_t i = 0; i < table.columns.size(); ++i) {
    const SqlType& type = table.columns[i].type;
    if (type.kind == TypeKind::kVarchar) continue;
    const Spelling spelling = GetCsvSpelling(type);
    checks.push_back(
        {i,
         std::format("{0} IS NOT NULL AND (TRY_CAST({0} AS {1}) IS NULL OR NOT regexp_full_match({0}, {2}))",
                     GetPositionalName(i), type.name, QuoteString(spelling.pattern)),
         std::format("is not a valid {} (expected {})", type.name, spelling.description)});
  }
  return checks;
}

// A file with a space after each separator would store keys that match no other owner's.
void CheckLeadingSpaces(TaskDatabase& database, const TableDefinition& table, const std::string& source,
                        const std::filesystem::path& path) {
  std::vector<std::string> items;
  for (const std::string& name : GetPositionalNames(GetAllColumnIndexes(table))) {
    items.push_back(std::format("bool_and(starts_with({}, ' '))", name));
  }
  const SqlRow flags =
      database.GetConnection().QueryRows(std::format("SELECT {} FROM {}", JoinSql(items), source)).rows[0];
  for (size_t i = 0; i < flags.size(); ++i) {
    if (flags[i] != SqlValue(BigInt(1))) continue;
    throw UserError(
        std::format("{}: column {}: every value starts with a space; remove the spaces after the separators, "
                    "or use Parquet if they belong to the values",
                    path.string(), table.columns[i].name));
  }
}

std::string FormatCsvConversion(const TableDefinition& table, const std::string& source) {
  std::vector<std::string> items;
  for (const NamedColumn& column : GetPositionalColumns(table, GetAllColumnIndexes(table))) {
    items.push_back(std::format("CAST({0} AS {1}) AS {0}", column.name, column.type.name));
  }
  return std::format("(SELECT {} FROM {})", JoinSql(items), source);
}

std::vector<RowCheck> GetDeclarationChecks(TaskDatabase& database, const TableRules& rules) {
  std::vector<RowCheck> checks;
  for (size_t i = 0; i < rules.table.columns.size(); ++i) {
    const ColumnDefinition& column = rules.table.columns[i];
    const std::string name = GetPositionalName(i);
    if (!column.is_nullable) checks.push_back({i, name + " IS NULL", "violates NOT NULL"});
    if (rules.owner_value && rules.table.owner_column->column == i) {
      checks.push_back(
          {i, std::format("{} IS DISTINCT FROM {}", name, FormatLiteral(*rules.owner_value, column.type)),
           "is not this organization's value of the owner column"});
    }
    if (const auto domain = rules.domains.find(i); domain != rules.domains.end()) {
      checks.push_back({i, FormatDomainViolation(database, name, column.type, domain->second),
                        "is outside the declared domain"});
    }
    if (column.range) {
      const Range range = ClampRange(*column.range, GetTypeRange(column.type));
      checks.push_back(
          {i,
           std::format("{} NOT BETWEEN {} AND {}", name, FormatLiteral(range.minimum, column.type),
                       FormatLiteral(range.maximum, column.type)),
           "is outside the declared range"});
    }
  }
  return checks;
}

void RunChecks(TaskDatabase& database, const TableDefinition& table, const std::vector<RowCheck>& checks,
               const std::string& source, const std::filesystem::path& path, uint64_t first_row) {
  if (checks.empty()) return;
  std::string cases;
  for (const RowCheck& check : checks) {
    cases += std::format(" WHEN {} THEN {} || coalesce(CAST({} AS VARCHAR), 'NULL') || {}", check.violation,
                         QuoteString(std::format("column {}: the value ", table.columns[check.column].name)),
                         GetPositionalName(check.column), QuoteString(" " + check.description));
  }
  const RowSet violations = database.GetConnection().QueryRows(std::format(
      "SELECT position + {}, message FROM (SELECT position, CASE{} END AS message FROM (SELECT *, "
      "row_number() OVER () AS position FROM {})) WHERE message IS NOT NULL ORDER BY position LIMIT 1",
      first_row, cases, source));
  if (violations.rows.empty()) return;
  throw UserError(std::format("{}: row {}, {}", path.string(),
                              std::get<BigInt>(violations.rows[0][0]).get_str(),
                              std::get<std::string>(violations.rows[0][1])));
}

}  // namespace

TableRules GetTableRules(const Catalog& catalog, const std::string& table, const std::string& owner) {
  TableRules rules{.table = catalog.federation.tables.at(table)};
  if (rules.table.owner_column) rules.owner_value = rules.table.owner_column->values.at(owner);
  for (size_t i = 0; i < rules.table.columns.size(); ++i) {
    const ColumnDefinition& column = rules.table.columns[i];
    if (column.domain_source && !catalog.public_rows.contains(column.domain_source->table)) {
      throw UserError(std::format("the domain of {}.{} is a column of {}; add a snapshot of that table first",
                                  table, column.name, column.domain_source->table));
    }
    if (auto domain = catalog.GetDomain({table, i})) rules.domains[i] = std::move(*domain);
  }
  return rules;
}

std::string HashDomain(const std::vector<SqlValue>& domain) {
  return ComputeSha256Hex(SerializeRows({domain}).dump());
}

bool IsValidatedDomain(const Snapshot& snapshot, size_t column, const std::vector<SqlValue>& domain) {
  const auto hash = snapshot.domain_hashes.find(column);
  return hash != snapshot.domain_hashes.end() && hash->second == HashDomain(domain);
}

std::string FormatDomainViolation(TaskDatabase& database, const std::string& value, const SqlType& type,
                                  const std::vector<SqlValue>& domain) {
  RowSet members{.column_names = {"member"}, .column_types = {type}};
  for (const SqlValue& member : domain) members.rows.push_back({member});
  const std::string table = std::format("domain {} {}", type.name, HashDomain(domain));
  database.GetConnection().CreateTable(table, members);
  return std::format("({0} IS NOT NULL AND {0} NOT IN (FROM {1}))", value, QuoteIdentifier(table));
}

std::string ValidateSourceRows(TaskDatabase& database, const TableRules& rules,
                               const std::filesystem::path& path, RowRange rows) {
  std::string source = FormatSourceRows(database, rules.table, path, rows);
  if (IsCsvFile(path)) {
    CheckLeadingSpaces(database, rules.table, source, path);
    RunChecks(database, rules.table, GetCsvChecks(rules.table), source, path, rows.first);
    source = FormatCsvConversion(rules.table, source);
  }
  RunChecks(database, rules.table, GetDeclarationChecks(database, rules), source, path, rows.first);
  return source;
}

}  // namespace tercet
