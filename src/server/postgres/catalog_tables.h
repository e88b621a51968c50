// The part of PostgreSQL's system catalogs that psql, psycopg and SQLAlchemy read, built in DuckDB.
#pragma once

#include "catalog/federation.h"
#include "common/duckdb.h"

namespace tercet::postgres {

// The schema in which CreateCatalogTables puts the views of information_schema, a name that DuckDB reserves.
inline constexpr std::string_view kInformationSchema = "pg_information_schema";

// Creates the tables, types and functions of pg_catalog in the schema `main`. They hold only the names and
// types of the federation's tables.
void CreateCatalogTables(DuckDbConnection& connection, const Federation& federation);

}  // namespace tercet::postgres
