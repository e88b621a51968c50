#include "server/sql/views/expansion.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/ascii.h"
#include "common/error.h"
#include "compiler/import/statement_check.h"
#include "server/sql/views/name_roles.h"
#include "server/sql/views/native_meaning.h"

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

// The tokens of `sql` that are no parentheses.
std::vector<SqlToken> ListOperandTokens(std::string_view sql) {
  std::vector<SqlToken> tokens = TokenizeSql(sql);
  std::erase_if(tokens, [](const SqlToken& token) { return token.Matches("(") || token.Matches(")"); });
  return tokens;
}

// The first token of `sql` after any opening parentheses, and the number of tokens that are none.
std::pair<SqlToken, size_t> InspectOperand(std::string_view sql) {
  const std::vector<SqlToken> tokens = ListOperandTokens(sql);
  const bool has_sign =
      tokens.size() == 2 && tokens[0].Matches("-") && tokens[1].kind == SqlToken::Kind::kNumber;
  return {tokens.empty() ? SqlToken() : tokens[has_sign ? 1 : 0], has_sign ? 1 : tokens.size()};
}

// Whether parentheses may not keep `sql` one value in the place of `tokens[range]`. After IN they form a
// list, and around a subquery a set. In `term_clause`, a constant or a name stands for an output despite
// them.
bool NeedsCall(std::string_view sql, Tokens tokens, TokenRange range, TermClause term_clause) {
  if (range.begin > 0 && tokens[range.begin - 1].Matches("in")) return true;
  const auto [first, token_count] = InspectOperand(sql);
  if (first.Matches("select") || first.Matches("from") || first.Matches("with") || first.Matches("values"))
    return true;
  const bool ends_term = range.end == tokens.size() || tokens[range.end].kind != SqlToken::Kind::kSymbol ||
                         tokens[range.end].Matches(",") || tokens[range.end].Matches(")") ||
                         tokens[range.end].Matches(";");
  return token_count == 1 && ends_term &&
         (term_clause == TermClause::kOrder ||
          (term_clause == TermClause::kGroup && first.kind == SqlToken::Kind::kNumber));
}

bool IsColumnName(std::string_view sql) {
  const std::vector<SqlToken> operand = ListOperandTokens(sql);
  for (size_t index = 0; index < operand.size(); ++index) {
    if (index % 2 == 0 ? GetIdentifier(operand[index]).empty() : !operand[index].Matches(".")) return false;
  }
  return true;
}

// Whether `sql` is a column, and may be an output without an alias or a term of ORDER BY in the place of
// `tokens[range]`. Parentheses would give that output the column's name.
bool MayNameOutput(std::string_view sql, Tokens tokens, TokenRange range, TermClause term_clause) {
  static const std::set<std::string> kOutputTerminators = {
      ",",       ")",     ";",     "from",   "where", "group",     "having", "window",
      "qualify", "order", "limit", "offset", "union", "intersect", "except"};
  const bool ends_output =
      range.end == tokens.size() ||
      kOutputTerminators.contains(ConvertToLowerCase(std::string(tokens[range.end].text)));
  return (term_clause == TermClause::kOrder || (term_clause == TermClause::kSelect && ends_output)) &&
         IsColumnName(sql);
}

// The replacements that become the only argument of `coalesce`. Each level includes the previous one.
enum class CallLevel { kNone, kNeedsCall, kMayNameOutput, kEveryColumn };

class Expander {
 public:
  // In a macro that `parameter_offsets` lacks, the neighbouring tokens tell whether a name is a parameter.
  explicit Expander(const Definitions& definitions, CallLevel call_level = CallLevel::kNone,
                    ParameterOffsets parameter_offsets = {})
      : definitions_(definitions),
        call_level_(call_level),
        parameter_offsets_(std::move(parameter_offsets)) {}

  Expansion ExpandQuery(const std::string& sql) {
    std::string expanded = ExpandText(sql, {});
    if (used_names_.empty()) return {sql};
    Expansion expansion{InsertCommonTables(std::move(expanded), &ExpandedView::sql), used_names_};
    CheckSize(expansion.sql.size());
    for (const ExpandedView& view : views_) expansion.view_names.insert(view.view->name);
    return expansion;
  }

  // Whether a GROUP BY in the expanded texts has a position or ALL.
  bool GroupsByOutputs() const { return groups_by_outputs_; }

  // `expansion` is the result of ExpandQuery(sql).
  ExpansionJudgment JudgeResult(const std::string& sql, const Expansion& expansion) const {
    Definitions macros;
    for (const std::string& name : used_names_) {
      if (!expansion.view_names.contains(name)) macros[name] = definitions_.at(name);
    }
    if (macros.empty()) return {};
    return JudgeExpansion(InsertCommonTables(sql, &ExpandedView::source_sql), macros, expansion.sql);
  }

 private:
  struct Scope {
    Names own_tables;    // the CTEs of the query or definition that is being expanded
    Names outer_tables;  // those of the texts around it
  };
  struct ExpandedView {
    const Definition* view = nullptr;
    std::string source_sql;
    std::string sql;
  };

  std::string EncloseValue(const std::string& sql, Tokens tokens, TokenRange range,
                           TermClause term_clause) const {
    const bool adds_call =
        (call_level_ >= CallLevel::kNeedsCall && NeedsCall(sql, tokens, range, term_clause)) ||
        (call_level_ >= CallLevel::kMayNameOutput && MayNameOutput(sql, tokens, range, term_clause));
    return fmt::format("{}({})", adds_call ? " coalesce" : "", sql);
  }

  std::string SubstituteArguments(const Definition& macro, const Arguments& arguments) {
    CheckSize(visited_byte_count_ += macro.header.size() + macro.body.size(), kMaxVisitedBytes);
    const std::vector<TokenRole> roles = ClassifyNames(macro.body);
    const auto offsets = parameter_offsets_.find(macro.name);
    std::string sql;
    for (size_t index = 0; index < roles.size(); ++index) {
      const SqlToken& token = macro.body[index];
      if (index > 0) sql += token.separator;
      const auto argument = arguments.find(GetIdentifier(token));
      const bool is_value = offsets == parameter_offsets_.end()
                                ? roles[index].role == NameRole::kValue
                                : offsets->second.contains(token.text.data() - macro.body[0].text.data());
      if (argument == arguments.end() || !is_value) {
        if (argument != arguments.end() && roles[index].role == NameRole::kQualifier)
          throw UserError(
              fmt::format("macro {} uses its parameter {} before a dot", macro.name, argument->first));
        sql += token.text;
        continue;
      }
      // DuckDB, too, substitutes a parameter before it looks for positions and aliases.
      sql += EncloseValue(argument->second, macro.body, {index, index + 1}, TermClause::kNone);
      CheckSize(sql.size());
    }
    return sql;
  }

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
      groups_by_outputs_ |= roles[index].started_term == TermClause::kGroup &&
                            (tokens[index].kind == SqlToken::Kind::kNumber || tokens[index].Matches("all"));
    }
    if (depth_ == 1) query_tables_ = scope.own_tables;
    std::string expanded;
    for (size_t index = 0; index < tokens.size(); ++index) {
      expanded += tokens[index].separator;
      expanded += ExpandToken(tokens, roles[index], scope, index);
      if (!used_names_.empty()) CheckSize(expanded.size());
    }
    --depth_;
    return expanded;
  }

  // Moves `index` to the last token that the result replaces.
  std::string ExpandToken(Tokens tokens, TokenRole token_role, const Scope& scope, size_t& index) {
    using enum DefinitionKind;
    const size_t first_index = index;
    NameRole role = token_role.role;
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
    const std::string sql = ExpandBody(*macro, body, std::move(body_scope));
    if (macro->kind == kTableMacro) return fmt::format("({})", sql);
    if (call_level_ >= CallLevel::kEveryColumn && IsColumnName(sql)) return fmt::format(" coalesce({})", sql);
    return EncloseValue(sql, tokens, {first_index, index + 1}, token_role.started_term);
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
    views_.push_back({view, std::string(GetSourceText(view->body)), std::move(sql)});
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
    const Names name_set(names.begin(), names.end());
    Arguments arguments;
    for (const auto& [begin, end] : SplitList(tokens, index)) {
      const Tokens argument = tokens.subspan(begin, end - begin);
      const bool is_named = IsArgumentName(argument);
      if (arguments.size() == names.size()) throw make_error();
      const std::string name = is_named ? GetIdentifier(argument[0]) : names[arguments.size()];
      if (!name_set.contains(name) || arguments.contains(name)) throw make_error();
      arguments[name] = ExpandText(GetSourceText(argument.subspan(is_named ? 3 : 0)), scope);
    }
    for (const auto& [name, default_value] : macro.parameters) {
      if (arguments.try_emplace(name, GetSourceText(default_value)).first->second.empty()) throw make_error();
    }
    return arguments;
  }

  std::string InsertCommonTables(std::string sql, std::string ExpandedView::* text) const {
    if (views_.empty()) return sql;
    const std::vector<SqlToken> tokens = TokenizeSql(sql);
    const bool has_with = tokens.size() > 2 && tokens[0].Matches("with");
    const bool is_recursive = has_with && tokens[1].Matches("recursive");
    std::vector<std::string> entries;
    entries.reserve(views_.size());
    for (const ExpandedView& view : views_) {
      const std::string& body = view.*text;
      // Under RECURSIVE, a UNION at the top of a CTE would get the types of its first operand.
      entries.push_back(fmt::format("{} AS (\n{}\n)", GetSourceText(view.view->header),
                                    is_recursive ? fmt::format("SELECT * FROM ({})", body) : body));
    }
    const SqlToken& next = tokens.at((has_with ? 1 : 0) + (is_recursive ? 1 : 0));
    sql.insert(next.text.data() - sql.data(), fmt::format("{}{}{}\n", has_with ? "" : "WITH ",
                                                          fmt::join(entries, ", "), has_with ? "," : ""));
    return sql;
  }

  const Definitions& definitions_;
  const CallLevel call_level_;
  const ParameterOffsets parameter_offsets_;
  std::map<std::string, Definition> parsed_;
  std::vector<ExpandedView> views_;        // each after those that it reads
  std::vector<std::string> active_names_;  // of the definitions that are being expanded, the outermost first
  Names used_names_;                       // of those that have been
  Names query_tables_;                     // the query's own CTEs
  size_t depth_ = 0;
  size_t visited_byte_count_ = 0;
  bool groups_by_outputs_ = false;
};

}  // namespace

Expansion ExpandDefinitions(const std::string& sql, const Definitions& definitions) {
  if (definitions.empty()) return {sql};
  Expander first_expander(definitions);
  Expansion first_expansion = first_expander.ExpandQuery(sql);
  const auto [first_verdict, parameter_offsets] = first_expander.JudgeResult(sql, first_expansion);
  if (first_verdict == ExpansionVerdict::kEqual) return first_expansion;
  // Approvals name the text, so that with the fewest calls is preferred.
  for (const CallLevel level :
       {CallLevel::kNone, CallLevel::kNeedsCall, CallLevel::kMayNameOutput, CallLevel::kEveryColumn}) {
    // The other calls must match an output that is a group key.
    if (level == CallLevel::kMayNameOutput && first_expander.GroupsByOutputs()) continue;
    Expander expander(definitions, level, parameter_offsets);
    Expansion expansion = expander.ExpandQuery(sql);
    const ExpansionVerdict verdict = expander.JudgeResult(sql, expansion).verdict;
    // The compiler reports a syntax error with its position.
    if (verdict == ExpansionVerdict::kEqual ||
        (verdict == ExpansionVerdict::kUnparsable && level == CallLevel::kNone))
      return expansion;
  }
  throw UserError(fmt::format(
      "expanding {} as text would change the meaning of the query; rename a macro or parameter that "
      "is also the name of something else, or write the body in place of the call",
      fmt::join(first_expansion.used_names, ", ")));
}

std::set<std::string> ListUsedDefinitions(const std::string& sql, const Definitions& definitions) {
  if (definitions.empty()) return {};
  return Expander(definitions).ExpandQuery(sql).used_names;
}

void CheckViewNames(const Federation& federation, const std::set<std::string>& view_names) {
  for (const auto& [name, table] : federation.tables) {
    if (view_names.contains(ConvertToLowerCase(name)))
      throw UserError(fmt::format(
          "the view {} cannot be used, since a table has that name; drop or rename the view", name));
  }
}

}  // namespace tercet
