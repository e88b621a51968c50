#include "compiler/import/statement_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <regex>

#include "common/ascii.h"
#include "common/error.h"
#include "compiler/import/table_functions.h"

namespace tercet::importer {
namespace {

[[noreturn]] void RefuseNesting() {
  throw UserError(fmt::format("the query is nested more than {} levels deep; simplify it", kMaxNestingDepth));
}

std::string FormatPosition(const Json& error, std::string_view sql) {
  if (!HasValue(error, "position")) return "";
  const std::string_view prefix = sql.substr(0, std::stoul(GetString(error, "position")));
  return fmt::format(" at line {}, column {}", std::ranges::count(prefix, '\n') + 1,
                     prefix.size() - (prefix.rfind('\n') + 1) + 1);
}

bool IsUtf8Text(const std::string& text) {
  try {
    static_cast<void>(Json(text).dump());
  } catch (const Json::type_error&) {
    return false;
  }
  return text.find('\0') == std::string::npos;
}

void CheckConstruct(const Json& node, std::string_view type) {
  constexpr std::string_view kTableRemedy =
      "read the tables of the federation's schema, a VALUES list or generate_series";
  if (type == "TABLE_FUNCTION" && !IsRowGenerator(node.at("function").value("function_name", ""))) {
    RefuseConstruct(fmt::format("table function {}", node.at("function").value("function_name", "")),
                    kTableRemedy);
  }
  if (type == "SHOW_REF") RefuseConstruct("SHOW, DESCRIBE or SUMMARIZE", "submit a SELECT statement");
  if (type == "COLLATE") RefuseConstruct("COLLATE", "compare lower(...) of the strings instead");
  if (type == "VALUE_PARAMETER") RefuseConstruct("a query parameter", "write its value as a literal");
  if (type == "LAMBDA") RefuseConstruct("a lambda function", "use scalar functions and joins");
  if (HasValue(node, "sample")) RefuseConstruct("sampling", "filter on a column instead");
}

// Compilation time grows faster than these counts. Each limit keeps it to a few seconds.
constexpr size_t kMaxSelectedColumnCount = 500;
constexpr size_t kMaxJoinCount = 64;
constexpr size_t kMaxWindowCallCount = 200;
constexpr size_t kMaxGroupingSetCount = 256;
constexpr size_t kMaxSelectDepth = 64;

void CheckCount(size_t count, size_t limit, std::string_view unit, std::string_view remedy) {
  if (count > limit) throw UserError(fmt::format("the query has more than {} {}; {}", limit, unit, remedy));
}

class SyntaxTreeChecker {
 public:
  explicit SyntaxTreeChecker(bool permits_collations) : permits_collations_(permits_collations) {}

  // Returns an estimate of the expression nodes that the binder makes of `node`.
  size_t CheckNode(const Json& node, size_t depth) {
    if (!node.is_structured()) return 0;
    const bool has_type = node.is_object() && node.contains("type") && node.at("type").is_string();
    const std::string type = has_type ? GetString(node, "type") : "";
    if (has_type) {
      if (type != "COLLATE" || !permits_collations_) CheckConstruct(node, type);
      if (++depth > kMaxNestingDepth) RefuseNesting();
      CountConstruct(node, type);
    }
    // Aliases are defined in the select list and used in the other clauses.
    const auto outer_alias_sizes =
        type == "SELECT_NODE" ? std::optional(std::exchange(alias_sizes_, {})) : std::nullopt;
    size_t size = outer_alias_sizes ? CheckNode(node.at("select_list"), depth) : 0;
    for (const auto& [key, child] : node.items()) {
      if (key != "select_list") size += CheckNode(child, depth);
    }
    if (outer_alias_sizes) {
      alias_sizes_ = *outer_alias_sizes;
      --select_depth_;
    }
    if (has_type && node.contains("class")) size = ExpandExpression(node, type, size + 1);
    if (size > kMaxExpressionCount) {
      throw UserError(
          fmt::format("the query expands to more than {} expression nodes; move repeated expressions "
                      "into a subquery, and long lists into a public table",
                      kMaxExpressionCount));
    }
    return size;
  }

 private:
  void CountConstruct(const Json& node, std::string_view type) {
    if (type == "BASE_TABLE" || type == "SUBQUERY")
      CheckCount(++relation_count_, kMaxRelationCount, "table references and subqueries", "split it");
    if (type == "JOIN") CheckCount(++join_count_, kMaxJoinCount, "joins", "split it");
    if (type.starts_with("WINDOW_"))
      CheckCount(++window_call_count_, kMaxWindowCallCount, "window function calls", "split it");
    if (type != "SELECT_NODE") return;
    CheckCount(++select_depth_, kMaxSelectDepth, "levels of nested SELECT", "merge subqueries, or split it");
    CheckCount(node.at("select_list").size(), kMaxSelectedColumnCount, "expressions in one select list",
               "output rows instead of columns, or split it");
    CheckCount(node.at("group_sets").size(), kMaxGroupingSetCount, "grouping sets in one GROUP BY",
               "replace CUBE by the GROUPING SETS that the report needs");
  }

  // The binder copies the definition of an alias for each use, and the first operand of BETWEEN and NULLIF.
  size_t ExpandExpression(const Json& node, std::string_view type, size_t size) {
    if (type == "COLUMN_REF") {
      const auto alias =
          alias_sizes_.find(ConvertToLowerCase(node.at("column_names").back().get<std::string>()));
      if (alias != alias_sizes_.end()) size = alias->second;
    }
    if (type == "COMPARE_BETWEEN" || node.value("function_name", "") == "nullif") size *= 2;
    if (HasValue(node, "alias")) alias_sizes_[ConvertToLowerCase(GetString(node, "alias"))] = size;
    return size;
  }

  const bool permits_collations_;
  size_t relation_count_ = 0;
  size_t join_count_ = 0;
  size_t window_call_count_ = 0;
  size_t select_depth_ = 0;
  std::map<std::string, size_t> alias_sizes_;
};

}  // namespace

// DuckDB cannot serialize a star among the columns of an UNPIVOT. The syntax tree is then that of a text with
// column names instead. No replacement touches a quote, a comment delimiter or a line break, so that text has
// every other construct of `sql`.
std::string SerializeSyntaxTree(PublicDatabase& database, const std::string& sql) {
  std::string output = database.SerializeSyntaxTree(sql);
  if (!output.starts_with(R"({"error":true,"error_type":"serialization")")) return output;
  const auto replace = [](const std::string& text, const char* pattern, const char* replacement) {
    return std::regex_replace(text, std::regex(pattern, std::regex::icase), replacement);
  };
  std::string text = replace(sql, R"(((?:\(|\sON)\s{0,99})\*(\s{0,99})EXCLUDE(?=[\s(]))", "$1 $2");
  text = replace(text, R"(((?:\(|\sON)\s{0,99})\*(?=[\s)]))", "$1 star");
  return database.SerializeSyntaxTree(replace(text, R"(([\s(,])COLUMNS(?=\s{0,99}\())", "$1"));
}

Json ParseSerializerOutput(const std::string& output, const std::string& sql) {
  // DuckDB serializes nothing if its error message quotes a single byte of a multibyte character.
  if (output.empty()) {
    throw UserError(
        "DuckDB rejects the query with a message that is not valid UTF-8; look for a non-ASCII character "
        "after % in a format string, as in strftime or strptime");
  }
  Json document = Json::parse(output, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded())
    RefuseConstruct("a number outside the range of DOUBLE", "write 'infinity'::DOUBLE");
  if (!document.at("error").get<bool>()) return document;
  const std::string& message = GetString(document, "error_message");
  if (message.starts_with("Only SELECT statements")) {
    RefuseConstruct(
        "a statement other than SELECT",
        "submit exactly one SELECT statement per query; in a PIVOT, list the values with ON column IN (...)");
  }
  if (message.starts_with("Max expression depth") || message.starts_with("memory exhausted")) RefuseNesting();
  // A refusal would give this node another plan than the others.
  if (GetString(document, "error_type") == "out of memory")
    throw EnvironmentError("the compiler is out of memory");
  if (GetString(document, "error_type") == "permission") {
    RefuseConstruct("file access", "read the tables of the federation's schema");
  }
  throw UserError(fmt::format("{} error{}: {}", GetString(document, "error_type"),
                              FormatPosition(document, sql), message));
}

Json CheckStatement(PublicDatabase& database, const std::string& sql, bool permits_collations) {
  if (sql.size() > kMaxSqlBytes) {
    throw UserError(
        fmt::format("the query has {} bytes, above the limit of {}; move long lists into a public table",
                    sql.size(), kMaxSqlBytes));
  }
  if (!IsUtf8Text(sql)) throw UserError("the query has a NUL byte or an invalid character; save it as UTF-8");
  Json statements = ParseSerializerOutput(SerializeSyntaxTree(database, sql), sql).at("statements");
  if (statements.size() != 1) {
    throw UserError(fmt::format("the query has {} statements; submit exactly one SELECT statement per query",
                                statements.size()));
  }
  SyntaxTreeChecker(permits_collations).CheckNode(statements, 0);
  return statements;
}

}  // namespace tercet::importer
