#include "server/postgres/catalog_tables.h"

#include <fmt/ranges.h>

#include "server/postgres/answer_tables/answer_table.h"
#include "server/postgres/settings.h"
#include "server/postgres/types.h"

namespace tercet::postgres {
namespace {

constexpr uint32_t kFirstTableOid = 16'384;
constexpr uint32_t kFirstAnswerTableOid = 1'000'000;

// The source of the views below.
constexpr std::string_view kBaseTables = R"sql(
CREATE TABLE pg_tercet_type (oid INTEGER, typname TEXT, display_name TEXT, typlen SMALLINT);
CREATE TABLE pg_tercet_table (oid INTEGER, relname TEXT, description TEXT, nspname TEXT, is_visible BOOLEAN);
CREATE TABLE pg_tercet_column (attrelid INTEGER, attnum SMALLINT, attname TEXT, atttypid INTEGER,
  atttypmod INTEGER, attnotnull BOOLEAN);
)sql";

// 11 and 2200 are PostgreSQL's OIDs of the schemas pg_catalog and public. 1259 is that of pg_class, and 2606
// that of pg_constraint.
constexpr std::string_view kViews = R"sql(
CREATE TYPE regclass AS INTEGER;
CREATE TYPE regnamespace AS TEXT;
CREATE TYPE regproc AS TEXT;
CREATE TYPE regtype AS TEXT;
CREATE TYPE name AS TEXT;
CREATE TABLE pg_namespace AS
  FROM (VALUES (11, 'pg_catalog', 10), (2200, 'public', 10), (2201, 'answers', 10)) t(oid, nspname, nspowner)
  WHERE nspname <> 'answers' OR nspname IN (SELECT nspname FROM pg_tercet_table);
CREATE TABLE pg_type AS SELECT oid, typname, typlen, 11 AS typnamespace, 'b' AS typtype, ',' AS typdelim,
  0 AS typarray, 0 AS typelem, 0 AS typbasetype, 0 AS typrelid, 0 AS typcollation, -1 AS typtypmod,
  false AS typnotnull, NULL::TEXT AS typdefault, typname || 'in' AS typinput
  FROM (FROM pg_tercet_type UNION ALL SELECT 19, 'name', 'name', 64);
CREATE TABLE pg_class AS SELECT oid, relname, if(nspname = 'public', 2200, 2201) AS relnamespace,
  'r' AS relkind, 10 AS relowner, 0 AS relam,
  'p' AS relpersistence, 'd' AS relreplident, 0 AS relchecks, 0 AS reltablespace, 0 AS reloftype,
  0 AS reltoastrelid, false AS relhasindex, false AS relhasrules, false AS relhastriggers,
  false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition, NULL::TEXT AS relpartbound,
  NULL::TEXT[] AS reloptions, -1 AS reltuples, 0 AS relpages FROM pg_tercet_table;
CREATE TABLE pg_attribute AS SELECT *, false AS attisdropped, false AS atthasdef, 0 AS attcollation,
  '' AS attidentity, '' AS attgenerated, 'p' AS attstorage, '' AS attcompression, -1 AS attstattarget,
  (SELECT typlen FROM pg_tercet_type t WHERE t.oid = atttypid) AS attlen
  FROM pg_tercet_column;
CREATE TABLE pg_description AS SELECT oid AS objoid, 1259 AS classoid, 0 AS objsubid,
  description FROM pg_tercet_table;
CREATE TABLE pg_database AS SELECT 1 AS oid, 'tercet' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate,
  'C' AS datctype, NULL::TEXT[] AS datacl;
CREATE TABLE pg_roles AS SELECT 10 AS oid, 'tercet' AS rolname, false AS rolsuper, true AS rolinherit,
  false AS rolcreaterole, false AS rolcreatedb, false AS rolcanlogin, -1 AS rolconnlimit,
  NULL::TIMESTAMP AS rolvaliduntil, false AS rolreplication, false AS rolbypassrls;
CREATE TABLE pg_tercet_settings AS SELECT 'max_index_keys' AS name, '32' AS setting;
CREATE VIEW pg_tables AS SELECT nspname AS schemaname, relname AS tablename, 'tercet' AS tableowner
  FROM pg_tercet_table;

CREATE SCHEMA pg_information_schema;
CREATE VIEW pg_information_schema.schemata AS SELECT 'tercet' AS catalog_name, nspname AS schema_name,
  'tercet' AS schema_owner FROM main.pg_namespace;
CREATE VIEW pg_information_schema.tables AS SELECT 'tercet' AS table_catalog, nspname AS table_schema,
  relname AS table_name, 'BASE TABLE' AS table_type FROM main.pg_tercet_table;
CREATE VIEW pg_information_schema.columns AS SELECT 'tercet' AS table_catalog, nspname AS table_schema,
  relname AS table_name, attname AS column_name, attnum::INTEGER AS ordinal_position,
  NULL::TEXT AS column_default, if(attnotnull, 'NO', 'YES') AS is_nullable, display_name AS data_type,
  if(atttypmod < 0, NULL, (atttypmod - 4) >> 16) AS numeric_precision,
  if(atttypmod < 0, NULL, (atttypmod - 4) & 65535) AS numeric_scale
  FROM main.pg_attribute JOIN main.pg_tercet_table c ON c.oid = attrelid JOIN main.pg_tercet_type t ON t.oid = atttypid;
)sql";

// Objects of which a federation has none.
constexpr std::string_view kEmptyTables = R"sql(
CREATE TABLE pg_am (oid INTEGER, amname TEXT);
CREATE TABLE pg_attrdef (oid INTEGER, adrelid INTEGER, adnum SMALLINT, adbin TEXT);
CREATE TABLE pg_collation (oid INTEGER, collname TEXT, collnamespace INTEGER);
CREATE TABLE pg_constraint (oid INTEGER, conname TEXT, contype TEXT, conrelid INTEGER, contypid INTEGER,
  conindid INTEGER, conparentid INTEGER, confrelid INTEGER, conkey SMALLINT[], connoinherit BOOLEAN,
  conislocal BOOLEAN, coninhcount INTEGER, convalidated BOOLEAN, confkey SMALLINT[], confupdtype TEXT,
  confdeltype TEXT, condeferrable BOOLEAN, condeferred BOOLEAN);
CREATE TABLE pg_enum (oid INTEGER, enumtypid INTEGER, enumsortorder DOUBLE, enumlabel TEXT);
CREATE TABLE pg_index (indexrelid INTEGER, indrelid INTEGER, indnatts SMALLINT, indnkeyatts SMALLINT,
  indisunique BOOLEAN, indisprimary BOOLEAN, indisvalid BOOLEAN, indkey SMALLINT[], indclass INTEGER[],
  indcollation INTEGER[], indoption SMALLINT[], indexprs TEXT, indpred TEXT, indisclustered BOOLEAN);
CREATE TABLE pg_inherits (inhrelid INTEGER, inhparent INTEGER, inhseqno INTEGER, inhdetachpending BOOLEAN);
CREATE TABLE pg_opclass (oid INTEGER, opcname TEXT, opcdefault BOOLEAN);
CREATE TABLE pg_policy (polname TEXT, polrelid INTEGER, polcmd TEXT, polpermissive BOOLEAN, polroles INTEGER[],
  polqual TEXT, polwithcheck TEXT);
CREATE TABLE pg_publication (oid INTEGER, pubname TEXT, puballtables BOOLEAN);
CREATE TABLE pg_publication_rel (prpubid INTEGER, prrelid INTEGER);
CREATE TABLE pg_proc (oid INTEGER, proname TEXT, pronamespace INTEGER, prokind TEXT, prorettype INTEGER);
CREATE TABLE pg_sequence (seqrelid INTEGER, seqstart BIGINT, seqincrement BIGINT, seqmax BIGINT, seqmin BIGINT,
  seqcache BIGINT, seqcycle BOOLEAN);
CREATE TABLE pg_tablespace (oid INTEGER, spcname TEXT);
CREATE TABLE pg_statistic_ext (oid INTEGER, stxrelid INTEGER, stxname TEXT, stxnamespace INTEGER,
  stxstattarget INTEGER, stxkind TEXT[]);
)sql";

// DuckDB parses the operator ~ as regexp_full_match, but in PostgreSQL a part of the string may match.
constexpr std::string_view kFunctions = R"sql(
CREATE MACRO regexp_full_match(text, pattern) AS regexp_matches(text, pattern);
CREATE MACRO current_database() AS 'tercet';
CREATE MACRO current_schema() AS 'public';
CREATE MACRO current_schemas(includes_implicit) AS if(includes_implicit, ['pg_catalog', 'public'], ['public']);
CREATE MACRO current_setting(setting_name) AS
  if(setting_name = 'default_table_access_method', 'heap', error('current_setting is not supported; use SHOW'));
CREATE MACRO format_type(type_oid, modifier) AS
  (SELECT display_name FROM pg_tercet_type WHERE pg_tercet_type.oid = type_oid) ||
  if(modifier >= 0, concat('(', (modifier - 4) >> 16, ',', (modifier - 4) & 65535, ')'), '');
CREATE MACRO to_regtype(type_name) AS
  (SELECT min(pg_tercet_type.oid) FROM pg_tercet_type WHERE type_name IN (pg_tercet_type.typname, display_name));
CREATE MACRO obj_description(object_oid, catalog_name) AS
  (SELECT description FROM pg_description WHERE objoid = object_oid);
CREATE MACRO json_build_object(k1, v1, k2, v2) AS NULL::TEXT,
  (k1, v1, k2, v2, k3, v3, k4, v4, k5, v5, k6, v6, k7, v7) AS NULL::TEXT;
CREATE MACRO _pg_expandarray(index_columns) AS {'x': 0, 'n': 0};
CREATE MACRO array_upper(elements, dimension) AS nullif(len(elements), 0);
CREATE MACRO pg_tercet_series(first_number, last_number) AS TABLE FROM generate_series(first_number,
  if(last_number - first_number < 1000, last_number, error('generate_series returns at most 1000 rows')));
CREATE MACRO pg_get_keywords() AS TABLE SELECT keyword_name AS word FROM duckdb_keywords();
CREATE MACRO pg_advisory_unlock_all() AS NULL::TEXT;
CREATE MACRO col_description(table_oid, column_number) AS NULL::TEXT;
CREATE MACRO pg_encoding_to_char(encoding_id) AS 'UTF8';
CREATE MACRO pg_get_function_result(function_oid) AS NULL::TEXT;
CREATE MACRO pg_get_function_arguments(function_oid) AS NULL::TEXT;
CREATE MACRO pg_get_userbyid(role_oid) AS 'tercet';
CREATE MACRO pg_get_constraintdef(object_oid, is_pretty) AS NULL::TEXT;
CREATE MACRO pg_partition_ancestors(table_oid) AS table_oid::INTEGER;
CREATE MACRO pg_get_expr(expression, table_oid) AS NULL::TEXT, (expression, table_oid, is_pretty) AS NULL::TEXT;
CREATE MACRO pg_get_indexdef(index_oid, column_number, is_pretty) AS NULL::TEXT;
CREATE MACRO pg_get_serial_sequence(table_name, column_name) AS NULL::TEXT;
CREATE MACRO pg_get_statisticsobjdef_columns(object_oid) AS NULL::TEXT;
CREATE MACRO pg_relation_is_publishable(table_oid) AS false;
CREATE MACRO pg_table_is_visible(table_oid) AS
  table_oid IN (SELECT pg_tercet_table.oid FROM pg_tercet_table WHERE is_visible);
CREATE MACRO pg_table_size(table_oid) AS NULL::BIGINT;
CREATE MACRO pg_size_pretty(byte_count) AS NULL::TEXT;
CREATE MACRO quote_ident(identifier) AS
  if(regexp_matches(identifier, '^[a-z_][a-z0-9_]*$'), identifier, '"' || replace(identifier, '"', '""') || '"');
)sql";

std::string DescribeOwners(const TableDefinition& table) {
  return table.is_public ? "public, from " + table.publisher
                         : fmt::format("private, from {}", fmt::join(table.owners, ", "));
}

void InsertBaseRows(DuckDbConnection& connection, const std::vector<CatalogTable>& catalog_tables) {
  std::vector<SqlRow> types;
  std::vector<SqlRow> tables;
  std::vector<SqlRow> columns;
  const auto get_oid = [](const PostgresType& type) { return BigInt(static_cast<uint32_t>(type.oid)); };
  for (const PostgresType& type : ListResultTypes())
    types.push_back(
        {get_oid(type), std::string(type.name), std::string(type.display_name), BigInt(type.byte_count)});
  for (const CatalogTable& table : catalog_tables) {
    const BigInt oid = table.oid;
    tables.push_back({oid, table.name, table.description,
                      std::string(table.is_answer_table ? kAnswerSchema : kSchemaName),
                      BigInt(table.is_visible ? 1 : 0)});
    for (size_t index = 0; index < table.columns.size(); ++index) {
      const CatalogColumn& column = table.columns[index];
      columns.push_back({oid, BigInt(index + 1), column.name, get_oid(GetResultType(column.type)),
                         BigInt(GetTypeModifier(column.type)), BigInt(column.is_nullable ? 0 : 1)});
    }
  }
  connection.InsertRows("pg_tercet_type", {kBigintType, kVarcharType, kVarcharType, kBigintType}, types);
  connection.InsertRows("pg_tercet_table",
                        {kBigintType, kVarcharType, kVarcharType, kVarcharType, kBigintType}, tables);
  connection.InsertRows("pg_tercet_column",
                        {kBigintType, kBigintType, kVarcharType, kBigintType, kBigintType, kBigintType},
                        columns);
}

}  // namespace

std::vector<CatalogTable> ListCatalogTables(const Federation& federation,
                                            const std::vector<ReleasedReport>& reports,
                                            bool are_answers_visible) {
  std::vector<CatalogTable> tables;
  for (const auto& [name, table] : federation.tables) {
    tables.push_back({kFirstTableOid + static_cast<uint32_t>(tables.size()), name, DescribeOwners(table)});
    for (const ColumnDefinition& column : table.columns)
      tables.back().columns.push_back({column.name, column.type, column.is_nullable});
  }
  for (const ReleasedReport& report : reports) {
    tables.push_back(
        {.oid = kFirstAnswerTableOid + report.number,
         .name = report.name,
         .description = fmt::format("answers from {} to {}", report.answers.front().business_date,
                                    report.answers.back().business_date),
         .is_answer_table = true,
         .is_visible = are_answers_visible});
    const RowSet columns = MakeTableColumns(report);
    for (size_t index = 0; index < columns.column_names.size(); ++index) {
      const std::string& name = columns.column_names[index];
      tables.back().columns.push_back({name, columns.column_types[index], name != kBusinessDateColumn});
    }
  }
  return tables;
}

void CreateCatalogTables(DuckDbConnection& connection, const std::vector<CatalogTable>& tables) {
  connection.Execute(std::string(kBaseTables));
  InsertBaseRows(connection, tables);
  for (const std::string_view statements : {kViews, kEmptyTables, kFunctions})
    connection.Execute(std::string(statements));
  connection.Execute(
      fmt::format("CREATE MACRO version() AS 'PostgreSQL {} (Tercet {})'", kServerVersion, TERCET_VERSION));
}

}  // namespace tercet::postgres
