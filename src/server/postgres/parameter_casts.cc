#include "server/postgres/parameter_casts.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "common/duckdb.h"
#include "plan/public_database.h"
#include "server/postgres/error.h"
#include "server/postgres/parameter_text_calls.h"
#include "server/postgres/parameter_types.h"
#include "server/postgres/parameters.h"
#include "server/sql/parameter_rounding.h"
#include "server/sql/template_meaning.h"

namespace tercet::postgres {
namespace {

using nlohmann::json;

constexpr size_t kMaxBindingCount = 512;

// The types that can stand for the declared one of `literal`, the widest first.
std::vector<std::string> ListCastTypes(TypeOid declared_type, const std::string& literal) {
  constexpr size_t kMinWidePrecision = 19;  // DuckDB limits arithmetic on narrower DECIMALs to 18 digits
  if (literal == "NULL") return {};
  if (declared_type == TypeOid::kInt2) return {"SMALLINT"};
  if (declared_type == TypeOid::kInt4) return {"INTEGER"};
  if (declared_type == TypeOid::kInt8) return {"BIGINT"};
  if (declared_type != TypeOid::kNumeric) return {};
  const size_t point_offset = literal.find('.');
  if (point_offset == std::string::npos) return {"HUGEINT", "BIGINT"};
  if (literal.find_last_not_of(')') - literal.find_first_not_of("(-") >= kMinWidePrecision) return {};
  return {fmt::format("DECIMAL({},{})", kMinWidePrecision, literal.find_last_not_of(')') - point_offset)};
}

struct ParameterCast {
  size_t index = 0;
  std::string type;
};

class CastSearch {
 public:
  CastSearch(PublicDatabase& database, std::string sql, std::vector<std::string> literals)
      : database_(database),
        sql_(std::move(sql)),
        literals_(std::move(literals)),
        plan_(BindWith(literals_)) {}

  // Bisects `casts`, so that the parameters of a long IN list take one binding together.
  void TryCasts(std::span<const ParameterCast> casts) {
    if (casts.empty() || !plan_.contains("plans") || ++binding_count_ > kMaxBindingCount) return;
    std::vector<std::string> literals = literals_;
    for (const auto& [index, type] : casts) literals[index] += "::" + type;
    json plan = BindWith(literals);
    const PlanChange change = ClassifyPlanChange(plan_, plan);
    if (change == PlanChange::kNone) return;
    if (casts.size() > 1) {
      TryCasts(casts.first(casts.size() / 2));
      TryCasts(casts.subspan(casts.size() / 2));
    }
    // Some casts bind only together, as in an output and its GROUP BY expression.
    if (change != PlanChange::kWidening || ClassifyPlanChange(plan_, plan) != PlanChange::kWidening) return;
    literals_ = std::move(literals);
    plan_ = std::move(plan);
  }

  const std::vector<std::string>& GetLiterals() const { return literals_; }

 private:
  json BindWith(const std::vector<std::string>& literals) {
    return json::parse(database_.SerializePlan(BindParameters(sql_, literals)), nullptr,
                       /*allow_exceptions=*/false);
  }

  PublicDatabase& database_;
  const std::string sql_;
  std::vector<std::string> literals_;
  json plan_;  // with literals_
  size_t binding_count_ = 0;
};

// After a cast `is_widened`, a product with a DOUBLE parameter counts with the digits of both factors too.
void CheckRounding(PublicDatabase& database, const std::string& sql, const std::vector<std::string>& literals,
                   bool is_widened = false) {
  const LiteralBinder bind_literals = std::bind_front(BindParameters, sql);
  if (const std::optional<size_t> index =
          is_widened ? FindFactorUnderCast(database, literals, bind_literals, CountLiteralFractionDigits, {})
                     : FindRoundedParameter(database, literals, bind_literals)) {
    throw PostgresError(
        sqlstate::kIndeterminateDatatype,
        fmt::format(
            "parameter ${}, or a value computed from it, would be rounded to the type of another operand; "
            "cast that operand to DOUBLE, TIMESTAMP or a DECIMAL with more decimal digits",
            *index + 1));
  }
}

// The literal of the text that `call` returns. Empty if it fails, which the execution reports.
std::string EvaluateTextCall(DuckDbConnection& connection, const TextCall& call) {
  try {
    const RowSet result = connection.QueryRows("SELECT " + call.expression);
    const SqlValue& value = result.rows.at(0).at(0);
    return result.column_types.at(0) == kVarcharType && !IsNull(value)
               ? QuoteString(std::get<std::string>(value))
               : "";
  } catch (const DuckDbError&) {
    return "";
  }
}

// Checks the result of each text call as if it were a parameter.
class TextCallCheck {
 public:
  TextCallCheck(PublicDatabase& database, std::string_view sql, const std::vector<std::string>& literals)
      : database_(database), sql_(sql), literals_(literals) {}

  void CheckCalls() const {
    std::vector<TextCall> calls = ListTextCalls(sql_, literals_);
    if (calls.empty()) return;
    DuckDbConnection connection{DuckDbDatabase()};
    std::vector<CallResult> results;
    for (TextCall& call : calls) {
      std::string literal = EvaluateTextCall(connection, call);
      if (CountLiteralFractionDigits(literal) > 0) results.push_back({std::move(call), std::move(literal)});
    }
    if (!results.empty()) CheckResults(results);
  }

 private:
  struct CallResult {
    TextCall call;
    std::string literal;
  };
  // The length and the new text of parts of sql_, by their start.
  using Replacements = std::map<const char*, std::pair<size_t, std::string>>;

  static void AddReplacement(Replacements& replacements, std::string_view source, std::string text) {
    replacements[source.data()] = {source.size(), std::move(text)};
  }

  // Bisects `results`, so that the calls of a long list take one check together.
  void CheckResults(std::span<const CallResult> results) const {
    Replacements replacements;
    std::vector<std::string> values;
    for (const CallResult& result : results) {
      values.push_back(result.literal);
      AddReplacement(replacements, result.call.source, fmt::format("(${}::VARCHAR)", values.size()));
    }
    if (!HasRounding(std::move(replacements), values)) return;
    if (results.size() > 1) {
      CheckResults(results.first(results.size() / 2));
      CheckResults(results.subspan(results.size() / 2));
      return;
    }
    const TextCall& call = results.front().call;
    if (!call.alias_reference.empty()) {
      // The binder decides whether the reference reads the parameter, or a column of the same name.
      Replacements alias_replacements;
      AddReplacement(alias_replacements, call.alias_definition, "$1");
      AddReplacement(alias_replacements, call.source, fmt::format("({})", call.alias_reference));
      if (!HasRounding(std::move(alias_replacements), values)) return;
    }
    throw PostgresError(
        sqlstate::kIndeterminateDatatype,
        fmt::format("the text {:.60}, which a function takes from parameter ${}, would be rounded; cast the "
                    "function's result to DECIMAL(18,6), FLOAT8 or TIMESTAMP",
                    values.front(), call.parameter_index + 1));
  }

  // `values` are the parameters of `replacements`. literals_ have passed the checks, and become part of the
  // text.
  bool HasRounding(Replacements replacements, const std::vector<std::string>& values) const {
    std::string sql;
    const char* copied_end = sql_.data();
    replacements[sql_.data() + sql_.size()] = {};
    for (const auto& [start, replacement] : replacements) {
      if (start < copied_end) continue;
      sql += fmt::format("{} {} ", BindParameters(std::string_view(copied_end, start), literals_),
                         replacement.second);
      copied_end = start + replacement.first;
    }
    try {
      CheckRounding(database_, WidenNarrowingCasts(database_, sql, values, /*permits_widening=*/false),
                    values);
      return false;
    } catch (const PostgresError& error) {
      if (error.GetCode() != sqlstate::kIndeterminateDatatype) throw;
      return true;
    }
  }

  PublicDatabase& database_;
  const std::string_view sql_;
  const std::vector<std::string>& literals_;
};

// The members of a WidenedStatement, or the message of a PostgresError.
json AddRequestedCasts(const json& request) {
  PublicDatabase database = CreateBindingDatabase(request.at("tables"));
  const auto literals = request.at("literals").get<std::vector<std::string>>();
  const auto cast_types = request.at("cast_types").get<std::vector<std::vector<std::string>>>();
  CastSearch search(database, request.at("sql"), literals);
  for (size_t rank = 0;; ++rank) {
    std::vector<ParameterCast> casts;
    for (size_t index = 0; index < literals.size(); ++index) {
      if (rank < cast_types[index].size() && search.GetLiterals()[index] == literals[index])
        casts.push_back({index, cast_types[index][rank]});
    }
    if (casts.empty()) break;
    search.TryCasts(casts);
  }
  try {
    // Owners approve the text of any other statement.
    const bool reads_answer_tables = request.at("tables").contains("columns");
    const std::string sql =
        WidenNarrowingCasts(database, request.at("sql"), search.GetLiterals(), reads_answer_tables);
    const bool is_widened = request.at("sql") != sql;
    CheckRounding(database, sql, search.GetLiterals(), is_widened);
    TextCallCheck(database, sql, search.GetLiterals()).CheckCalls();
    return {{"literals", search.GetLiterals()}, {"sql", is_widened ? sql : ""}};
  } catch (const PostgresError& error) {
    return error.what();
  }
}

}  // namespace

const IsolatedFunction kAddWideningCasts{"add_widening_casts", AddRequestedCasts};

WidenedStatement AddWideningCasts(const BindingInput& input, const std::vector<TypeOid>& declared_types,
                                  const std::vector<std::string>& literals) {
  std::vector<std::vector<std::string>> cast_types;
  std::ranges::transform(declared_types, literals, std::back_inserter(cast_types), ListCastTypes);
  if (std::ranges::all_of(cast_types, std::ranges::empty) &&
      std::ranges::none_of(literals, CountLiteralFractionDigits) &&
      ListTextCalls(input.sql, literals).empty())
    return {literals};
  json response;
  try {
    response = CallIsolated(
        kAddWideningCasts,
        {{"tables", input.tables}, {"sql", input.sql}, {"cast_types", cast_types}, {"literals", literals}},
        input.SelectLimits());
  } catch (const IsolatedCallError& error) {
    throw PostgresError(
        error.IsTimeout() ? sqlstate::kQueryCanceled : sqlstate::kLimitExceeded,
        fmt::format("binding the parameters {}; simplify the statement, or write them as literals",
                    error.what()));
  }
  if (response.is_string())
    throw PostgresError(sqlstate::kIndeterminateDatatype, response.get<std::string>());
  return {response.at("literals"), response.at("sql")};
}

}  // namespace tercet::postgres
