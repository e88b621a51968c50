// The part of PostgreSQL's system catalogs that psql, psycopg and SQLAlchemy read, built in DuckDB.
#pragma once

#include "catalog/federation.h"
#include "common/duckdb.h"
#include "server/api/released_report.h"

namespace tercet::postgres {

// The schema in which CreateCatalogTables puts the views of information_schema, a name that DuckDB reserves.
inline constexpr std::string_view kInformationSchema = "pg_information_schema";

struct CatalogColumn {
  std::string name;
  SqlType type;
  bool is_nullable = true;
};

struct CatalogTable {
  uint32_t oid = 0;
  std::string name;
  std::string description;
  std::vector<CatalogColumn> columns;
  bool is_answer_table = false;  // in the schema `answers`; otherwise the federation's, in `public`
  bool is_visible = true;        // the result of pg_table_is_visible
};

std::vector<CatalogTable> ListCatalogTables(const Federation& federation,
                                            const std::vector<ReleasedReport>& reports,
                                            bool are_answers_visible);

// Creates the tables, types and functions of pg_catalog in the schema `main`. They describe `tables`.
void CreateCatalogTables(DuckDbConnection& connection, const std::vector<CatalogTable>& tables);

}  // namespace tercet::postgres
