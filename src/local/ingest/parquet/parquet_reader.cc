#include "local/ingest/parquet/parquet_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/ascii.h"
#include "common/crypto.h"
#include "common/error.h"
#include "local/ingest/parquet/arrow_schema.h"
#include "local/ingest/parquet/parquet_checksums.h"
#include "local/ingest/parquet/parquet_int96.h"
#include "local/ingest/source_paths.h"
#include "local/ingest/text_casts.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxThreadCount = 4;
constexpr size_t kRowsPerThread = 1 << 20;
constexpr std::string_view kMissingTimeCause = "is the NaT of pandas; export it as NULL, with has_nulls=True";

bool IsNumeric(const SqlType& type) {
  return IsNumberType(type) || type.name == "FLOAT" || type == kBooleanType;
}

bool IsDateOrAnyTimestamp(const SqlType& type) {
  return type.name == "DATE" || (type.name.starts_with("TIMESTAMP") && !type.name.ends_with(']'));
}

bool IsAlwaysLossless(const SqlType& source, const SqlType& target) {
  if (source.name == target.name) return true;
  if (IsIntegerOrDecimal(source) && IsIntegerOrDecimal(target)) {
    if (source.scale > target.scale) return false;
    const BigInt factor = GetPowerOfTen(target.scale - source.scale);
    return GetTypeRange(target).Contains(GetTypeRange(source) * Range{factor, factor});
  }
  return target == kVarcharType && (source.name == "UUID" || source.name == "JSON");
}

// DuckDB 1.5.1's TRY reads the wrong rows inside a CASE or a filter, unless a lambda isolates it.
std::string FormatUtf8Check(const std::string& blob) {
  return fmt::format("(list_transform([0], lambda unused: try(strlen(decode({}))))[1] IS NOT NULL)", blob);
}

// A text with a fraction or an exponent stands for the nearest value of the floating-point `type`, as 0.1
// does. An integer must have that value's digits: all of them, or its shortest ones followed by zeros.
std::string FormatIntegerRoundingCheck(const std::string& text, const SqlType& type) {
  const std::string value = fmt::format("abs({})", FormatTextCast(text, type));
  const auto extract_digits = [](const std::string& number) {
    return fmt::format(R"(trim(regexp_replace({}, 'e.*|[^0-9]', '', 'g'), '0'))", number);
  };
  return fmt::format(R"(if({} > {} AND regexp_full_match({}, '[+-]?\d+'), {} IN ({}, {}), TRUE))", value,
                     type == kDoubleType ? "1e15" : "1e7", text, extract_digits(text),
                     extract_digits(value + "::VARCHAR"), extract_digits("printf('%.0f', " + value + ")"));
}

struct Conversion {
  std::string result;
  std::string exactness = "TRUE";  // for a non-NULL value
};

Conversion ConvertValue(const std::string& value, const SqlType& source, const SqlType& target) {
  if (IsAlwaysLossless(source, target)) return {fmt::format("CAST({} AS {})", value, target.name)};
  if (source.name == "TIMESTAMP WITH TIME ZONE" && IsDateOrAnyTimestamp(target)) {
    // A cast would use the time zone of this machine instead of UTC.
    return ConvertValue(fmt::format("if(isinf({0}), {0}::TIMESTAMP, make_timestamp(epoch_us({0})))", value),
                        ParseType("TIMESTAMP"), target);
  }
  if (source == kBooleanType && target.kind == TypeKind::kDecimal)
    return ConvertValue(value + "::BIGINT", kBigintType, target);
  if (source.name == "BLOB" && target == kVarcharType)
    return {fmt::format("decode({})", value), FormatUtf8Check(value)};
  const std::string result = fmt::format("TRY_CAST({} AS {})", value, target.name);
  if (source == kVarcharType) {
    const std::string text = target.kind == TypeKind::kDate
                                 ? fmt::format(R"(regexp_replace({}, '[ T]00:00:00(\.0+)?$', ''))", value)
                                 : value;
    std::string exactness = FormatExactnessCheck(text, target);
    if (IsIntegerOrDecimal(target) && target.scale < 3)  // 1.500 may mean 1500
      exactness += fmt::format(R"( AND NOT regexp_full_match({}, '[+-]?[1-9]\d?\d?\.\d\d\d'))", text);
    if (target == kDoubleType || target.name == "FLOAT")
      exactness += " AND " + FormatIntegerRoundingCheck(text, target);
    return {FormatTextCast(text, target), exactness};
  }
  if (!(IsNumeric(source) && IsNumeric(target)) &&
      !(IsDateOrAnyTimestamp(source) && IsDateOrAnyTimestamp(target)))
    return {"NULL::" + target.name, "FALSE"};
  std::string exactness = fmt::format("TRY_CAST({} AS {}) = {}", result, source.name, value);
  if ((source.name == "FLOAT" || source == kDoubleType) && IsIntegerOrDecimal(target)) {
    // Beyond these digits, the exporter may have rounded the value already.
    exactness += fmt::format(" AND abs({}) < 1e{}", value, (source == kDoubleType ? 15 : 6) - target.scale);
  }
  if (source.kind == TypeKind::kDecimal && target == kDoubleType) {
    // At a large scale, DuckDB's casts between these types round several times. Those of texts round once.
    const std::string nearest = fmt::format("{}::VARCHAR::DOUBLE", value);
    return {fmt::format("if({}, {}, {})", exactness, result, nearest),
            fmt::format("if({}, TRUE, {} = {})", exactness, FormatTextCast(nearest + "::VARCHAR", source),
                        value)};
  }
  return {result, exactness};
}

std::string FormatReaderCall(const std::filesystem::path& path) {
  return fmt::format("read_parquet({}, hive_partitioning = false)", QuoteInputPath(path));
}

std::string FormatLeafValues(const std::filesystem::path& path, const std::string& column_sql,
                             const std::string& query) {
  return fmt::format(
      "(WITH column_values AS (SELECT {} AS value, row_number() OVER () AS position FROM {} AS file) {})",
      column_sql, FormatReaderCall(path), query);
}

struct SourceColumn {
  std::string name;
  std::string sql;
  SqlType type;                          // as DuckDB reads it
  size_t element = 0;                    // its index in the file's schema; zero for a partition value
  int precision = 0;                     // of its widest DECIMAL that is stored as bytes
  bool is_int96 = false;                 // it, or one of its leaves
  std::set<size_t> nanosecond_elements;  // the leaves that DuckDB reads in microseconds
};

// A column that is not nested, or a scalar part of one that is.
struct Leaf {
  std::string query;  // selects `value` and its row number `position` from `column_values`
  SqlType type;
};

class ParquetSourceReader {
 public:
  ParquetSourceReader(TaskDatabase& database, const TableDefinition& table, const SourceFile& file)
      : database_(database), table_(table), file_(file) {
    std::multimap<std::string, SourceColumn> file_columns;  // by lower-case name
    std::vector<std::string> names;
    for (const SourceColumn& column : ListFileColumns())
      file_columns.emplace(ConvertToLowerCase(names.emplace_back(column.name)), column);
    has_row_number_column_ = file_columns.contains(std::string(kRowNumberColumn));
    for (const ColumnDefinition& column : table.columns) {
      const std::string name = ConvertToLowerCase(column.name);
      const size_t count = file_columns.count(name);
      if (count == 1) {
        columns_.push_back(file_columns.find(name)->second);
      } else if (count == 0 && file.partition_values.contains(name)) {
        // fastparquet does not encode the names of the partition directories that it creates.
        const std::string pattern =
            fmt::format(R"re((?i)"partition_columns": \[[^\]]*"name": "\Q{}\E")re", name);
        const bool is_literal =
            HasMetadata("parquet_file_metadata", "created_by LIKE 'fastparquet%'") &&
            HasMetadata(
                "parquet_kv_metadata",
                fmt::format(R"(key = 'pandas' AND regexp_matches(replace(value::VARCHAR, '\x22', '"'), {}))",
                            QuoteString(pattern)));
        columns_.push_back(
            {column.name, FormatPartitionValue(file.partition_values.at(name), !is_literal), kVarcharType});
      } else {
        throw UserError(fmt::format("{}: column {} is {}; the file has the columns {:.1000}", file.path,
                                    column.name, count == 0 ? "missing" : "repeated", JoinSql(names)));
      }
    }
  }

  uint64_t CountRows() const {
    const RowSet count =
        database_.GetConnection().QueryRows("SELECT count(*) FROM " + FormatReaderCall(file_.path));
    const uint64_t row_count = std::get<BigInt>(count.rows[0][0]).get_ui();
    std::vector<std::string> flat_names = {"NULL"};
    for (const SourceColumn& column : columns_) {
      if (column.element > 0 && column.type.kind != TypeKind::kOther)
        flat_names.push_back(QuoteString(column.name));
    }
    if (HasMetadata("parquet_file_metadata", fmt::format("num_rows > {}", row_count)) ||
        HasMetadata("parquet_metadata",
                    fmt::format("path_in_schema IN ({}) AND num_values <> row_group_num_rows",
                                JoinSql(flat_names)))) {
      throw UserError(
          fmt::format("{}: the file is corrupt, because the row counts in its footer disagree; export or "
                      "copy it again",
                      file_.path));
    }
    return row_count;
  }

  // Decodes every value of the table's columns. Each thread gets the memory of one task.
  void DecodePages(size_t thread_count) const {
    std::vector<std::string> values(columns_.size());
    std::ranges::transform(columns_, values.begin(), &SourceColumn::sql);
    database_.SetMemoryLimit(thread_count * database_.GetLimits().memory_bytes);
    database_.GetConnection().Execute(
        fmt::format("SET threads = {}; SELECT max(hash({})) FROM {} AS file; SET threads = 1", thread_count,
                    JoinSql(values), FormatReaderCall(file_.path)));
  }

  void CheckConversions() const {
    CheckDecimalPrecisions();
    CheckTexts();
    CheckTimeUnits();
    CheckTimeRanges();
    CheckNanoseconds();
    for (size_t index = 0; index < columns_.size(); ++index) {
      const SourceColumn& source = columns_[index];
      const ColumnDefinition& column = table_.columns[index];
      const std::string exactness = ConvertValue(source.sql, source.type, column.type).exactness;
      if (exactness == "TRUE") continue;
      const uint64_t row_number = FindRow(file_.path, source, fmt::format("({}) IS NOT TRUE", exactness));
      if (row_number == 0) continue;
      const RowSet value = database_.GetConnection().QueryRows(fmt::format(
          "SELECT left(value::VARCHAR, 100) FROM (SELECT {} AS value FROM {} AS file LIMIT 1 OFFSET {})",
          source.sql, FormatReaderCall(file_.path), row_number - 1));
      throw UserError(fmt::format(
          "{}: column {} has type {}, and the value {} in row {} does not convert to the schema's "
          "{} without loss",
          file_.path, column.name, source.type.name, std::get<std::string>(value.rows.at(0)[0]), row_number,
          column.type.name));
    }
  }

  std::string FormatRows(RowRange rows) const {
    std::vector<std::string> items;
    items.reserve(columns_.size());
    for (size_t index = 0; index < columns_.size(); ++index) {
      items.push_back(
          ConvertValue(columns_[index].sql, columns_[index].type, table_.columns[index].type).result +
          " AS " + GetPositionalName(index));
    }
    const std::string query =
        fmt::format("SELECT {} FROM {} AS file", JoinSql(items), FormatReaderCall(file_.path));
    if (rows.count == file_.row_count) return "(" + query + ")";
    // The reader skips row groups by its virtual column, unless a column of the file has that name.
    if (has_row_number_column_) return fmt::format("({} LIMIT {} OFFSET {})", query, rows.count, rows.first);
    return fmt::format("({0} WHERE {1} >= {2} AND {1} < {3})", query, kRowNumberColumn, rows.first,
                       rows.first + rows.count);
  }

 private:
  // DuckDB renames a column whose name repeats an earlier one, so the names are those of the file's schema.
  std::vector<SourceColumn> ListFileColumns() const {
    const RowSet descriptions = database_.GetConnection().QueryRows(
        fmt::format("SELECT column_name, column_type FROM (DESCRIBE FROM {})", FormatReaderCall(file_.path)));
    const RowSet elements = database_.GetConnection().QueryRows(fmt::format(
        "SELECT name, greatest(num_children, 0), coalesce(if(type LIKE '%BYTE_ARRAY', precision, 0), 0), "
        "type = 'INT96', regexp_matches(logical_type, '(TimeType|isAdjustedToUTC=1).*NANOS=Nano') "
        "FROM parquet_schema({})",
        QuoteInputPath(file_.path)));
    std::vector<SourceColumn> columns;
    uint64_t nested_element_count = 0;  // of the last column, and not yet visited
    for (size_t index = 1; index < elements.rows.size(); ++index) {
      const SqlRow& element = elements.rows[index];
      if (nested_element_count > 0) {
        --nested_element_count;
      } else {
        if (columns.size() == descriptions.rows.size()) break;
        const SqlRow& description = descriptions.rows[columns.size()];
        columns.push_back({.name = std::get<std::string>(element[0]),
                           .sql = "file." + QuoteIdentifier(std::get<std::string>(description[0])),
                           .type = ParseType(std::get<std::string>(description[1])),
                           .element = index});
      }
      SourceColumn& column = columns.back();
      column.precision = std::max(column.precision, static_cast<int>(std::get<BigInt>(element[2]).get_si()));
      column.is_int96 |= element[3] == SqlValue(BigInt(1));
      if (element[4] == SqlValue(BigInt(1))) column.nanosecond_elements.insert(index);
      nested_element_count += std::get<BigInt>(element[1]).get_ui();
    }
    return columns;
  }

  // Those of the part of `column` that `query` selects in the manner of Leaf::query.
  std::vector<Leaf> ListLeaves(const std::filesystem::path& path, const SourceColumn& column,
                               const std::string& query = "FROM column_values") const {
    const auto describe_item = [&](std::string_view item) {
      return database_.GetConnection().QueryRows(
          fmt::format("SELECT column_name, column_type FROM (DESCRIBE SELECT {} FROM {})", item,
                      FormatLeafValues(path, column.sql, query)));
    };
    const std::string type = std::get<std::string>(describe_item("value").rows[0][1]);
    std::vector<std::string> parts;
    if (type.ends_with(']')) {
      parts = {"unnest(value)"};
    } else if (type.starts_with("MAP")) {
      parts = {"map_entries(value)"};
    } else if (type.starts_with("STRUCT")) {
      const RowSet fields = describe_item("unnest(value)");
      parts.reserve(fields.rows.size());
      for (const SqlRow& field : fields.rows)
        parts.push_back(
            fmt::format("struct_extract(value, {})", QuoteString(std::get<std::string>(field[0]))));
    } else {
      return {{query, ParseType(type)}};
    }
    std::vector<Leaf> leaves;
    for (const std::string& part : parts) {
      std::ranges::move(
          ListLeaves(path, column, fmt::format("SELECT {} AS value, position FROM ({})", part, query)),
          std::back_inserter(leaves));
    }
    return leaves;
  }

  // The number of the first row whose value in `column` is not NULL and satisfies `condition`, or zero.
  uint64_t FindRow(const std::filesystem::path& path, const SourceColumn& column,
                   const std::string& condition) const {
    const RowSet rows = database_.GetConnection().QueryRows(fmt::format(
        "SELECT position FROM (SELECT row_number() OVER () AS position, if({} IS NULL, FALSE, {}) AS "
        "is_match FROM {} AS file) WHERE is_match LIMIT 1",
        column.sql, condition, FormatReaderCall(path)));
    return rows.rows.empty() ? 0 : std::get<BigInt>(rows.rows[0][0]).get_ui();
  }

  void RefuseRow(uint64_t row_number, const SourceColumn& column, std::string_view cause) const {
    if (row_number == 0) return;
    throw UserError(fmt::format("{}: column {} has type {}, and the value in row {} {}", file_.path,
                                column.name, column.is_int96 ? "INT96" : column.type.name, row_number,
                                cause));
  }

  bool HasMetadata(std::string_view function, std::string_view condition) const {
    const std::string sql =
        fmt::format("SELECT 1 FROM {}({}) WHERE {} LIMIT 1", function, QuoteInputPath(file_.path), condition);
    return !database_.GetConnection().QueryRows(sql).rows.empty();
  }

  // DuckDB reads a wider DECIMAL as a DOUBLE, which version 1.5.1 multiplies by a power of 256 for most
  // widths.
  void CheckDecimalPrecisions() const {
    for (const SourceColumn& column : columns_) {
      if (column.precision <= 38) continue;
      throw UserError(fmt::format(
          "{}: column {} is a DECIMAL of {} digits, which cannot be read exactly; export it with at most 38",
          file_.path, column.name, column.precision));
    }
  }

  // In one encoding, DuckDB validates only the concatenation of a page's strings.
  void CheckTexts() const {
    if (!HasMetadata("parquet_metadata", "encodings LIKE '%DELTA_LENGTH_BYTE_ARRAY%'")) return;
    for (const SourceColumn& column : columns_) {
      if (column.element == 0 || (column.type != kVarcharType && column.type.kind != TypeKind::kOther))
        continue;
      RefuseRow(FindRow(file_.path, column,
                        "NOT " + FormatUtf8Check(fmt::format("encode({}::VARCHAR)", column.sql))),
                column, "is not valid UTF-8; export the file again");
    }
  }

  void CheckTimeUnits() const {
    const RowSet schemas = database_.GetConnection().QueryRows(
        fmt::format("SELECT coalesce(hex(try(from_base64(encoded))), '') FROM (SELECT "
                    "any_value(value)::VARCHAR AS encoded "
                    "FROM parquet_kv_metadata({}) WHERE key = 'ARROW:schema')",
                    QuoteInputPath(file_.path)));
    const std::set<std::string> names =
        ListColumnsWithTimeUnits(DecodeHex(std::get<std::string>(schemas.rows[0][0])));
    for (const SourceColumn& column : columns_) {
      if (!names.contains(column.name)) continue;
      RefuseRow(
          FindRow(file_.path, column, "TRUE"), column,
          "is a duration or a pandas period, whose unit would be lost; export it as a number, date or text");
    }
  }

  void CheckTimeRanges() const {
    const auto may_contain_dates = [](const SourceColumn& column) {
      return column.type.name.find("DATE") != std::string::npos ||
             column.type.name.find("TIMESTAMP") != std::string::npos;
    };
    if (std::ranges::none_of(columns_, may_contain_dates)) return;
    const bool may_have_missing_times =
        HasMetadata("parquet_file_metadata", "created_by LIKE 'fastparquet%'");
    // Spark 2 and Hive write a calendar that is Julian before 1582-10-15. Spark 3 marks it.
    const bool has_spark_version = HasMetadata("parquet_kv_metadata", "key = 'org.apache.spark.version'");
    const bool has_legacy_dates = HasMetadata(
        "parquet_kv_metadata",
        fmt::format(
            "key = 'org.apache.spark.legacyDateTime' OR (key = 'org.apache.spark.version' AND "
            "regexp_matches(value::VARCHAR, '^[12][.]')) OR (key = 'writer.date.proleptic' AND value = "
            "'false') OR (key = 'org.apache.spark.sql.parquet.row.metadata' AND NOT {})",
            has_spark_version));
    const bool has_legacy_int96 = HasMetadata("parquet_kv_metadata",
                                              "key = 'org.apache.spark.legacyINT96' OR (key = "
                                              "'org.apache.spark.version' AND value::VARCHAR LIKE '3.0.%')");
    for (const SourceColumn& column : columns_) {
      if (!may_contain_dates(column)) continue;
      if (may_have_missing_times && IsDateOrAnyTimestamp(column.type) &&
          column.type.kind != TypeKind::kDate) {
        const std::string_view unit = column.type.name == "TIMESTAMP_NS" ? "ns" : "us";
        RefuseRow(FindRow(file_.path, column, fmt::format("epoch_{}({}) < -{}", unit, column.sql, INT64_MAX)),
                  column, kMissingTimeCause);
      }
      if (!has_legacy_dates && !(has_legacy_int96 && column.is_int96)) continue;
      for (const Leaf& leaf : ListLeaves(file_.path, column)) {
        if (!IsDateOrAnyTimestamp(leaf.type) || (!has_legacy_dates && leaf.type.kind == TypeKind::kDate))
          continue;
        const RowSet positions = database_.GetConnection().QueryRows(fmt::format(
            "SELECT coalesce(min(position), 0) FROM {} WHERE epoch(value) < epoch(DATE '1582-10-15')",
            FormatLeafValues(file_.path, column.sql, leaf.query)));
        RefuseRow(std::get<BigInt>(positions.rows[0][0]).get_ui(), column,
                  "is before 1582-10-15 in the legacy calendar of Spark and Hive, so it would shift; export "
                  "it with "
                  "datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED, or as text");
      }
    }
  }

  void CheckNanoseconds() const {
    constexpr std::string_view kCause = "has nanoseconds, which would be lost; export it in microseconds";
    std::set<size_t> nanosecond_elements;
    std::vector<SourceColumn> columns;
    for (const SourceColumn& column : columns_) {
      // Only DuckDB means infinity by the extreme values. They are Timestamp.max and Timestamp.min of pandas.
      if (column.type.name == "TIMESTAMP_NS" &&
          !HasMetadata("parquet_file_metadata", "created_by LIKE 'DuckDB%'"))
        RefuseRow(FindRow(file_.path, column, fmt::format("isinf({})", column.sql)), column, kCause);
      if (!column.is_int96 && column.nanosecond_elements.empty()) continue;
      columns.push_back(column);
      nanosecond_elements.insert(column.nanosecond_elements.begin(), column.nanosecond_elements.end());
    }
    if (columns.empty()) return;
    const std::filesystem::path copy_path = database_.MakeTemporaryPath();
    CopyWithRawTimestamps(file_.path, nanosecond_elements, copy_path);
    for (const SourceColumn& column : columns) {
      if (column.is_int96) RefuseRow(FindInt96WithNanoseconds(copy_path, column), column, kCause);
      if (column.nanosecond_elements.empty() || (column.is_int96 && IsDateOrAnyTimestamp(column.type)))
        continue;
      if (!IsDateOrAnyTimestamp(column.type)) {
        const std::string condition =
            fmt::format(R"(regexp_matches({}::VARCHAR, ':\d\d\.\d{{6}}0*[1-9]'))", column.sql);
        // As a TIME_NS, the value keeps them.
        if (FindRow(file_.path, column, condition) == 0)
          RefuseRow(FindRow(copy_path, column, condition), column, kCause);
        continue;
      }
      const uint64_t row_number =
          FindRow(copy_path, column, fmt::format("epoch_ns({}) % 1000 <> 0", column.sql));
      if (row_number == 0) continue;
      RefuseRow(FindRow(copy_path, column, fmt::format("epoch_ns({}) < -{}", column.sql, INT64_MAX)), column,
                kMissingTimeCause);
      RefuseRow(row_number, column, kCause);
    }
  }

  uint64_t FindInt96WithNanoseconds(const std::filesystem::path& copy_path,
                                    const SourceColumn& column) const {
    const std::vector<Leaf> leaves = ListLeaves(file_.path, column);
    const std::vector<Leaf> raw_leaves = ListLeaves(copy_path, column);
    for (size_t leaf = 0; leaf < leaves.size(); ++leaf) {
      if (!IsDateOrAnyTimestamp(leaves[leaf].type) || raw_leaves.at(leaf).type.name != "BLOB") continue;
      ResultStream stream = database_.GetConnection().StreamQuery(
          "SELECT hex(value), position FROM " + FormatLeafValues(copy_path, column.sql, leaves[leaf].query));
      while (const std::optional<ResultBatch> batch = stream.ReadBatch()) {
        const ResultColumn& values = batch->GetColumn(0);
        for (size_t index = 0; index < batch->GetRowCount(); ++index) {
          if (!values.IsNull(index) && !IsWholeMicrosecond(values.GetString(index)))
            return static_cast<uint64_t>(batch->GetColumn(1).GetInteger(index));
        }
      }
    }
    return 0;
  }

  TaskDatabase& database_;
  const TableDefinition& table_;
  const SourceFile& file_;
  std::vector<SourceColumn> columns_;  // parallel to the table's
  bool has_row_number_column_ = false;
};

}  // namespace

void InspectParquetFile(TaskDatabase& database, const TableDefinition& table,
                        const InspectionOptions& options, SourceFile& file) {
  const ParquetSourceReader reader(database, table, file);
  file.uncompressed_byte_count = VerifyPageChecksums(database, file.path);
  file.row_count = reader.CountRows();
  if (options.decodes_pages)
    reader.DecodePages(
        std::min({options.thread_count, kMaxThreadCount, 1 + file.row_count / kRowsPerThread}));
  reader.CheckConversions();
}

std::string FormatParquetRows(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                              RowRange rows) {
  return ParquetSourceReader(database, table, file).FormatRows(rows);
}

}  // namespace tercet
