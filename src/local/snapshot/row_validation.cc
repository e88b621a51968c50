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
               const std::string& source, const SourceFile& file, uint64_t first_row) {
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
  throw UserError(
      std::format("{}: {}, {}", file.path,
                  DescribeRow(database, table, file, std::get<BigInt>(violations.rows[0][0]).get_ui()),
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

std::string ValidateSourceRows(TaskDatabase& database, const TableRules& rules, const SourceFile& file,
                               RowRange rows) {
  std::string source = FormatSourceRows(database, rules.table, file, rows);
  RunChecks(database, rules.table, GetDeclarationChecks(database, rules), source, file, rows.first);
  return source;
}

}  // namespace tercet
