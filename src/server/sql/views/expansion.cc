#include "server/sql/views/expansion.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "compiler/import/statement_check.h"
#include "server/sql/views/name_roles.h"

namespace tercet {
namespace {

using Tokens = std::span<const SqlToken>;
using Names = std::set<std::string>;
using Arguments = std::map<std::string, std::string>;  // SQL by parameter

constexpr size_t kMaxDepth = 64;
constexpr size_t kMaxVisitedBytes = 16 * importer::kMaxSqlBytes;  // bounds the time

void CheckSize(size_t byte_count, size_t limit = importer::kMaxSqlBytes) {
  if (byte_count > limit)
    throw UserError(fmt::format("the expansion of the views and macros exceeds {} bytes", limit));
}

// Inside a query of `macro`, a column of `argument` could resolve to a table of that query.
void CheckQualifiedColumns(const Definition& macro, const std::string& argument) {
  static const Names kKeywords = {"and",   "as",   "between", "case",     "else", "end",
                                  "false", "from", "in",      "interval", "is",   "like",
                                  "not",   "null", "or",      "then",     "true", "when"};
  Names body_names;
  for (const SqlToken& token : macro.body) body_names.insert(GetIdentifier(token));
  const std::vector<SqlToken> tokens = TokenizeSql(argument);
  const std::vector<TokenRole> roles = ClassifyNames(tokens);
  for (size_t index = 0; index < tokens.size(); ++index) {
    const std::string name = GetIdentifier(tokens[index]);
    const bool is_keyword = tokens[index].kind == SqlToken::Kind::kWord && kKeywords.contains(name);
    if (roles[index].role == NameRole::kValue && !is_keyword) {
      throw UserError(
          fmt::format("macro {} uses an argument inside a query; qualify its column {} with a table alias",
                      macro.name, name));
    }
    if (roles[index].role == NameRole::kQualifier && body_names.contains(name)) {
      throw UserError(fmt::format(
          "macro {} and its argument both use the name {}; choose another table alias", macro.name, name));
    }
  }
}

std::string SubstituteArguments(const Definition& macro, const Arguments& arguments) {
  const std::vector<TokenRole> roles = ClassifyNames(macro.body);
  Names checked_parameters;
  std::string sql;
  for (size_t index = 0; index < roles.size(); ++index) {
    const SqlToken& token = macro.body[index];
    if (index > 0) sql += token.separator;
    const auto argument = arguments.find(GetIdentifier(token));
    if (argument == arguments.end() || roles[index].role != NameRole::kValue) {
      if (argument != arguments.end() && roles[index].role == NameRole::kQualifier)
        throw UserError(
            fmt::format("macro {} uses its parameter {} before a dot", macro.name, argument->first));
      sql += token.text;
      continue;
    }
    if (roles[index].is_in_query && checked_parameters.insert(argument->first).second)
      CheckQualifiedColumns(macro, argument->second);
    sql += fmt::format("({})", argument->second);
    CheckSize(sql.size());
  }
  return sql;
}

class Expander {
 public:
  explicit Expander(const Definitions& definitions) : definitions_(definitions) {}

  Expansion ExpandQuery(const std::string& sql) {
    std::string expanded = ExpandText(sql, {});
    if (used_names_.empty()) return {sql};
    if (!views_.empty()) InsertCommonTables(expanded);
    CheckSize(expanded.size());
    return {expanded, used_names_};
  }

 private:
  struct Scope {
    Names own_tables;    // the CTEs of the query or definition that is being expanded
    Names outer_tables;  // those of the texts around it
  };
  struct ExpandedView {
    const Definition* view = nullptr;
    std::string sql;
  };

  const Definition* FindDefinition(const SqlToken& token, DefinitionKind kind) {
    const auto statement = definitions_.find(GetIdentifier(token));
    if (statement == definitions_.end()) return nullptr;
    if (!parsed_.contains(statement->first))
      parsed_.emplace(statement->first, ParseDefinition(statement->second));
    const Definition& definition = parsed_.at(statement->first);
    return definition.kind == kind ? &definition : nullptr;
  }

  std::string ExpandText(std::string_view sql, Scope scope) {
    if (++depth_ > kMaxDepth)
      throw UserError(fmt::format("views and macros are nested more than {} levels deep", kMaxDepth));
    if (depth_ > 1)
      CheckSize(visited_byte_count_ += sql.size() + scope.own_tables.size() + scope.outer_tables.size(),
                kMaxVisitedBytes);
    const std::vector<SqlToken> tokens = TokenizeSql(sql);
    const std::vector<TokenRole> roles = ClassifyNames(tokens);
    for (size_t index = 0; index < tokens.size(); ++index) {
      if (roles[index].role == NameRole::kCommonTable) scope.own_tables.insert(GetIdentifier(tokens[index]));
    }
    if (depth_ == 1) query_tables_ = scope.own_tables;
    std::string expanded;
    for (size_t index = 0; index < tokens.size(); ++index) {
      expanded += tokens[index].separator;
      expanded += ExpandToken(tokens, roles[index].role, scope, index);
      if (!used_names_.empty()) CheckSize(expanded.size());
    }
    --depth_;
    return expanded;
  }

  // Moves `index` to the last token that the result replaces.
  std::string ExpandToken(Tokens tokens, NameRole role, const Scope& scope, size_t& index) {
    using enum DefinitionKind;
    if (role == NameRole::kSchema && GetIdentifier(tokens[index]) == "public" && index + 2 < tokens.size() &&
        FindDefinition(tokens[index + 2], kView) != nullptr &&
        !scope.own_tables.contains(GetIdentifier(tokens[index + 2]))) {
      index += 2;
      role = NameRole::kTable;
    }
    if (role == NameRole::kTable) ResolveTable(tokens[index], scope);
    const Definition* macro = nullptr;
    if (role == NameRole::kFunction) macro = FindDefinition(tokens[index], kScalarMacro);
    if (role == NameRole::kTableFunction) macro = FindDefinition(tokens[index], kTableMacro);
    if (macro == nullptr) return std::string(tokens[index].text);
    const std::string body = SubstituteArguments(*macro, ReadArguments(*macro, tokens, scope, ++index));
    // A name that the macro lacks comes from an argument, which may read the CTEs around the call.
    Scope body_scope{.own_tables = scope.own_tables};
    body_scope.own_tables.insert(scope.outer_tables.begin(), scope.outer_tables.end());
    for (const Tokens part : {Tokens(macro->header), Tokens(macro->body)}) {
      for (const SqlToken& token : part)
        body_scope.outer_tables.insert(body_scope.own_tables.extract(GetIdentifier(token)));
    }
    return fmt::format("({})", ExpandBody(*macro, body, std::move(body_scope)));
  }

  void ResolveTable(const SqlToken& token, const Scope& scope) {
    const std::string name = GetIdentifier(token);
    if (scope.own_tables.contains(name)) return;
    if (scope.outer_tables.contains(name)) {
      throw UserError(fmt::format("{} reads {}, which a CTE of the same name would hide; rename the CTE",
                                  active_names_.back(), name));
    }
    const Definition* view = FindDefinition(token, DefinitionKind::kView);
    if (view == nullptr || used_names_.contains(name)) return;
    std::string sql = ExpandBody(*view, GetSourceText(view->body), {.outer_tables = query_tables_});
    views_.push_back({view, std::move(sql)});
  }

  std::string ExpandBody(const Definition& definition, std::string_view body, Scope scope) {
    const bool is_cycle = std::ranges::count(active_names_, definition.name) > 0;
    active_names_.push_back(definition.name);
    if (is_cycle)
      throw UserError(fmt::format("the definitions form a cycle: {}", fmt::join(active_names_, " uses ")));
    std::string sql = ExpandText(body, std::move(scope));
    active_names_.pop_back();
    used_names_.insert(definition.name);
    return sql;
  }

  // Moves `index` from the call's opening parenthesis to the closing one.
  Arguments ReadArguments(const Definition& macro, Tokens tokens, const Scope& scope, size_t& index) {
    std::vector<std::string> names;
    std::ranges::transform(macro.parameters, std::back_inserter(names), &MacroParameter::name);
    const auto make_error = [&] {
      return UserError(
          fmt::format("the arguments do not match macro {}({})", macro.name, fmt::join(names, ", ")));
    };
    Arguments arguments;
    for (const auto& [begin, end] : SplitList(tokens, index)) {
      const Tokens argument = tokens.subspan(begin, end - begin);
      const bool is_named = argument.size() > 3 && argument[1].Matches(":") && argument[2].Matches("=");
      if (arguments.size() == names.size()) throw make_error();
      const std::string name = is_named ? GetIdentifier(argument[0]) : names[arguments.size()];
      if (std::ranges::count(names, name) == 0 || arguments.contains(name)) throw make_error();
      arguments[name] = ExpandText(GetSourceText(argument.subspan(is_named ? 3 : 0)), scope);
    }
    for (const auto& [name, default_value] : macro.parameters) {
      if (arguments.try_emplace(name, GetSourceText(default_value)).first->second.empty()) throw make_error();
    }
    return arguments;
  }

  void InsertCommonTables(std::string& sql) const {
    const std::vector<SqlToken> tokens = TokenizeSql(sql);
    const bool has_with = tokens.size() > 2 && tokens[0].Matches("with");
    const bool is_recursive = has_with && tokens[1].Matches("recursive");
    std::vector<std::string> entries;
    entries.reserve(views_.size());
    for (const auto& [view, body] : views_) {
      // Under RECURSIVE, a UNION at the top of a CTE would get the types of its first operand.
      entries.push_back(fmt::format("{} AS (\n{}\n)", GetSourceText(view->header),
                                    is_recursive ? fmt::format("SELECT * FROM ({})", body) : body));
    }
    const SqlToken& next = tokens.at((has_with ? 1 : 0) + (is_recursive ? 1 : 0));
    sql.insert(next.text.data() - sql.data(), fmt::format("{}{}{}\n", has_with ? "" : "WITH ",
                                                          fmt::join(entries, ", "), has_with ? "," : ""));
  }

  const Definitions& definitions_;
  std::map<std::string, Definition> parsed_;
  std::vector<ExpandedView> views_;        // each after those that it reads
  std::vector<std::string> active_names_;  // of the definitions that are being expanded, the outermost first
  Names used_names_;                       // of those that have been
  Names query_tables_;                     // the query's own CTEs
  size_t depth_ = 0;
  size_t visited_byte_count_ = 0;
};

}  // namespace

Expansion ExpandDefinitions(const std::string& sql, const Definitions& definitions) {
  return definitions.empty() ? Expansion{sql} : Expander(definitions).ExpandQuery(sql);
}

}  // namespace tercet
