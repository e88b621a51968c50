#include "server/postgres/answer_tables/answer_table.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>

#include "common/ascii.h"
#include "common/row_literal.h"
#include "server/postgres/answer_tables/column_matching.h"

namespace tercet::postgres {
namespace {

constexpr std::string_view kRowNumberColumn = "tercet_row_number";
constexpr std::string_view kRenamePrefix = "report_";
constexpr size_t kRowsPerInsertion = 16'384;

SqlValue FormatOwners(const std::set<std::string>& owners) {
  return owners.empty() ? SqlValue() : fmt::to_string(fmt::join(owners, ","));
}

// A text column with one value per answer.
struct MetadataColumn {
  std::string_view name;
  SqlValue (*get_value)(const DatedAnswer&);
};

constexpr auto kMetadataColumns = std::to_array<MetadataColumn>({
    {"tercet_batch_id", [](const DatedAnswer& answer) { return SqlValue(answer.batch_id); }},
    {"tercet_arguments",
     [](const DatedAnswer& answer) {
       return answer.arguments.empty() ? SqlValue() : nlohmann::json(answer.arguments).dump();
     }},
    {"tercet_absent_owners", [](const DatedAnswer& answer) { return FormatOwners(answer.absent_owners); }},
    {"tercet_stale_owners", [](const DatedAnswer& answer) { return FormatOwners(answer.stale_owners); }},
});

bool IsReservedName(const std::string& name) {
  const std::string lower_case_name = ConvertToLowerCase(name);
  return lower_case_name == kBusinessDateColumn || lower_case_name.starts_with("tercet_");
}

// A value of TypeKind::kOther is stored as its text.
SqlType GetStoredType(const SqlType& type) { return type.kind == TypeKind::kOther ? kVarcharType : type; }

// The text of these types neither sorts nor compares like their values.
constexpr auto kRestoredTypeNames = std::to_array<std::string_view>(
    {"FLOAT", "INTERVAL", "TIME", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"});

SqlType GetTableType(const SqlType& type) {
  return std::ranges::count(kRestoredTypeNames, type.name) > 0 ? type : GetStoredType(type);
}

// A condition that the stored text in `column` is that of a value of the type `type_name`, or NULL.
std::string FormatExactTextTest(size_t column, std::string_view type_name) {
  return fmt::format("(TRY_CAST(c{0} AS {1})::VARCHAR IS NOT DISTINCT FROM c{0})", column, type_name);
}

// std::nullopt unless `target_type` holds the same value.
std::optional<SqlValue> ConvertExactly(const SqlValue& value, const SqlType& type,
                                       const SqlType& target_type) {
  if (IsNull(value) || type == target_type) return value;
  if (!IsIntegerOrDecimal(type) || !IsIntegerOrDecimal(target_type)) return std::nullopt;
  const BigInt scaled = std::get<BigInt>(value) * GetPowerOfTen(target_type.scale);
  const BigInt divisor = GetPowerOfTen(type.scale);
  BigInt converted = scaled / divisor;
  if (converted * divisor != scaled || !GetTypeRange(target_type).Contains({converted, converted}))
    return std::nullopt;
  return converted;
}

// Stores the rows as (answer_index, row_number, c0, c1, ...), from which a view derives the table.
class TableBuilder {
 public:
  TableBuilder(DuckDbConnection& connection, const ReleasedReport& report)
      : connection_(connection),
        report_(report),
        storage_name_(fmt::format("tercet_rows_{}", report.number)),
        errors_(report.columns.column_types.size()) {
    RowSet storage{{"answer_index", "row_number"}, {ParseType("INTEGER"), kBigintType}};
    for (const SqlType& type : report.columns.column_types) {
      storage.column_names.push_back(fmt::format("c{}", types_.size()));
      storage.column_types.push_back(types_.emplace_back(GetStoredType(type)));
    }
    connection.CreateTable(storage_name_, storage);
  }

  void InsertAnswer(size_t answer_index, const PackedRows& answer) {
    const std::vector<std::optional<size_t>> sources =
        MatchColumns(report_, report_.answers.at(answer_index), answer.column_names);
    std::vector<SqlType> source_types;
    std::ranges::transform(answer.column_types, std::back_inserter(source_types), GetStoredType);
    std::vector<SqlRow> rows;
    size_t inserted_count = 0;
    const auto flush_rows = [&] {
      connection_.Execute(fmt::format("INSERT INTO {} SELECT {}, {} + row_number() OVER (), * FROM ({})",
                                      storage_name_, answer_index, inserted_count,
                                      FormatRowsLiteral(types_, rows)));
      inserted_count += rows.size();
      rows.clear();
    };
    answer.VisitRows([&](const SqlRow& source_row) {
      SqlRow& row = rows.emplace_back(types_.size());
      for (size_t column = 0; column < row.size(); ++column) {
        if (const std::optional<size_t> source = sources[column])
          row[column] = ConvertValue(source_row[*source], source_types[*source], answer_index, column);
      }
      if (rows.size() == kRowsPerInsertion) flush_rows();
    });
    if (!rows.empty()) flush_rows();
  }

  void CreateView() {
    std::vector<std::string> expressions = {
        FormatLookup([](const DatedAnswer& answer) { return SqlValue(answer.business_date); }, "DATE")};
    for (size_t column = 0; column < types_.size(); ++column) {
      FindInexactTexts(column);
      FindAmbiguousTexts(column);
      std::string cases;
      for (const auto& [answer_index, message] : errors_[column])
        cases += fmt::format(" WHEN {} THEN error({})", answer_index, QuoteString(message));
      const std::string value =
          fmt::format("c{}::{}", column, GetTableType(report_.columns.column_types[column]).name);
      expressions.push_back(cases.empty() ? value
                                          : fmt::format("CASE answer_index{} ELSE {} END", cases, value));
    }
    expressions.emplace_back("row_number");
    for (const MetadataColumn& column : kMetadataColumns)
      expressions.push_back(FormatLookup(column.get_value, "VARCHAR"));
    std::vector<std::string> names = MakeTableColumns(report_).column_names;
    for (std::string& name : names) name = QuoteIdentifier(name);
    const auto create_view = [&](std::string_view schema) {
      connection_.Execute(fmt::format(
          "CREATE SCHEMA IF NOT EXISTS {0}; CREATE VIEW {0}.{1} ({2}) AS SELECT {3} FROM main.{4}", schema,
          QuoteIdentifier(report_.name), fmt::join(names, ", "), fmt::join(expressions, ", "),
          storage_name_));
    };
    create_view(kAnswerSchema);
    names.emplace_back(kOrdinalColumn);
    expressions.emplace_back("rowid");
    create_view(kOrdinalSchema);
  }

 private:
  SqlValue ConvertValue(const SqlValue& value, const SqlType& type, size_t answer_index, size_t column) {
    if (std::optional<SqlValue> converted = ConvertExactly(value, type, types_[column]))
      return std::move(*converted);
    AddConversionError(type, answer_index, column);
    return {};
  }

  // The stored text of an earlier answer can be that of another type than the table's.
  void FindInexactTexts(size_t column) {
    const SqlType type = GetTableType(report_.columns.column_types[column]);
    if (type == types_[column]) return;
    const RowSet answers =
        connection_.QueryRows(fmt::format("SELECT DISTINCT answer_index FROM {} WHERE NOT {}", storage_name_,
                                          FormatExactTextTest(column, type.name)));
    for (const SqlRow& row : answers.rows)
      AddConversionError(kVarcharType, std::get<BigInt>(row[0]).get_ui(), column);
  }

  // Without the report's types, only a text that no other type has shows that a column is a VARCHAR.
  void FindAmbiguousTexts(size_t column) {
    if (!report_.has_unverified_types || report_.columns.column_types[column] != kVarcharType) return;
    for (const std::string_view type_name : kRestoredTypeNames) {
      const RowSet answers = connection_.QueryRows(
          fmt::format("SELECT answer_index FROM {} GROUP BY 1 HAVING count(c{}) > 0 AND bool_and({})",
                      storage_name_, column, FormatExactTextTest(column, type_name)));
      for (const SqlRow& row : answers.rows) {
        const size_t answer_index = std::get<BigInt>(row[0]).get_ui();
        errors_[column].try_emplace(
            answer_index,
            fmt::format(
                "column {0} of report {1} may be {2} or VARCHAR, since this coordinator lacks the policy "
                "under which the report ran; retry once the other coordinators are reachable, run the "
                "report again, or read tercet.answer('{3}', '{1}')",
                report_.columns.column_names[column], report_.name, type_name,
                report_.answers.at(answer_index).batch_id));
      }
    }
  }

  void AddConversionError(const SqlType& type, size_t answer_index, size_t column) {
    if (errors_[column].contains(answer_index)) return;
    const DatedAnswer& answer = report_.answers.at(answer_index);
    errors_[column][answer_index] = fmt::format(
        "column {0} of report {1} is {2}, but its {3} values of {4} have no exact conversion to that type; "
        "exclude that business_date, or read tercet.answer('{5}', '{1}')",
        report_.columns.column_names[column], report_.name,
        GetTableType(report_.columns.column_types[column]).name, type.name, answer.business_date,
        answer.batch_id);
  }

  std::string FormatLookup(SqlValue (*get_value)(const DatedAnswer&), std::string_view type_name) const {
    std::vector<std::string> literals;
    literals.reserve(report_.answers.size());
    for (const DatedAnswer& answer : report_.answers)
      literals.push_back(FormatLiteral(get_value(answer), kVarcharType));
    return fmt::format("(SELECT [{}]::{}[])[answer_index + 1]", fmt::join(literals, ", "), type_name);
  }

  DuckDbConnection& connection_;
  const ReleasedReport& report_;
  const std::string storage_name_;
  std::vector<SqlType> types_;                         // of the report's columns
  std::vector<std::map<size_t, std::string>> errors_;  // by column, then answer index
};

}  // namespace

bool RestoreComputedTypes(RowSet& columns, const RowSet& computed_columns) {
  if (columns.column_types.size() != computed_columns.column_types.size()) return false;
  for (size_t index = 0; index < columns.column_types.size(); ++index) {
    const SqlType& type = computed_columns.column_types[index];
    if (columns.column_types[index] == GetStoredType(type)) columns.column_types[index] = GetTableType(type);
  }
  return true;
}

RowSet MakeTableColumns(const ReleasedReport& report) {
  RowSet columns;
  const auto add_column = [&](std::string_view name, const SqlType& type) {
    columns.column_names.emplace_back(name);
    columns.column_types.push_back(type);
  };
  add_column(kBusinessDateColumn, ParseType("DATE"));
  const std::vector<std::string>& names = report.columns.column_names;
  for (size_t index = 0; index < names.size(); ++index) {
    std::string name = names[index];
    while (IsReservedName(name) || FindColumn(names, name).value_or(index) != index)
      name.insert(0, kRenamePrefix);
    add_column(name, GetTableType(report.columns.column_types[index]));
  }
  add_column(kRowNumberColumn, kBigintType);
  for (const MetadataColumn& column : kMetadataColumns) add_column(column.name, kVarcharType);
  return columns;
}

void CreateAnswerTable(DuckDbConnection& connection, const ReleasedReport& report,
                       const LoadedAnswers& answers) {
  TableBuilder builder(connection, report);
  for (const auto& [answer_index, rows] : answers) builder.InsertAnswer(answer_index, rows);
  builder.CreateView();
}

}  // namespace tercet::postgres
