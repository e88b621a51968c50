#include "server/sql/views/name_roles.h"

#include <algorithm>
#include <utility>

#include "server/sql/views/definition.h"

namespace tercet {
namespace {

using enum NameRole;

class NameClassifier {
 public:
  explicit NameClassifier(std::span<const SqlToken> tokens) : tokens_(tokens), roles_(tokens.size()) {}

  std::vector<TokenRole> ClassifyTokens() {
    for (; index_ < tokens_.size(); ++index_) {
      roles_[index_] = {SelectRole(), next_term_};
      MarkCommonTable();
      AdvanceState();
    }
    return std::move(roles_);
  }

 private:
  // One pair of parentheses, brackets or braces.
  struct Level {
    size_t open_index = 0;
    TermClause term_list = TermClause::kNone;
    bool is_in_from_clause = false;
    bool has_from_argument = false;  // as in extract(year FROM day)
  };

  // An index before the first token wraps around, and so is out of range too.
  bool IsAmong(size_t index, std::initializer_list<std::string_view> words) const {
    return index < tokens_.size() &&
           std::ranges::any_of(words, [&](std::string_view word) { return tokens_[index].Matches(word); });
  }
  bool HasKind(size_t index, SqlToken::Kind kind) const {
    return index < tokens_.size() && tokens_[index].kind == kind;
  }

  NameRole SelectRole() const {
    using enum SqlToken::Kind;
    if (GetIdentifier(tokens_[index_]).empty() || IsAmong(index_ - 1, {".", "as", "$"}) ||
        (IsAmong(index_ - 1, {":"}) && IsAmong(index_ - 2, {":"})))
      return kOther;
    if (IsAmong(index_ + 1, {"."})) return expects_table_ ? kSchema : kQualifier;
    if (expects_table_) return IsAmong(index_ + 1, {"("}) ? kTableFunction : kTable;
    const bool is_table_alias =
        levels_.back().is_in_from_clause && (IsAmong(index_ - 1, {")"}) || roles_[index_ - 1].role == kTable);
    if (is_table_alias) return kOther;
    if (IsAmong(index_ + 1, {"("})) return kFunction;
    const bool is_in_literal =
        HasKind(index_ + 1, kString) || HasKind(index_ - 1, kString) || HasKind(index_ - 1, kNumber);
    const bool is_date_part = IsAmong(index_ - 2, {"extract"}) && IsAmong(index_ - 1, {"("});
    const bool is_argument_name = IsArgumentName(tokens_.subspan(index_));
    return is_in_literal || is_date_part || is_argument_name ? kOther : kValue;
  }

  // At the AS of `name [(columns)] AS [[NOT] MATERIALIZED] (`.
  void MarkCommonTable() {
    if (!IsAmong(index_, {"as"}) || !IsAmong(index_ + 1, {"(", "not", "materialized"})) return;
    const size_t name_index = (IsAmong(index_ - 1, {")"}) ? closed_open_index_ : index_) - 1;
    if (IsAmong(name_index - 1, {"with", "recursive", ","})) roles_[name_index].role = kCommonTable;
  }

  void AdvanceState() {
    const bool expected_table = std::exchange(expects_table_, false);
    const int depth_change = GetDepthChange(tokens_[index_]);
    const TermClause started_term = std::exchange(next_term_, TermClause::kNone);
    Level& level = levels_.back();
    if (depth_change == 0 && IsAmong(index_ - 1, {".", "as", "$"}))
      return;  // a name, even if it is a keyword
    if (depth_change > 0) {
      next_term_ = started_term;
      expects_table_ = expected_table;
      levels_.push_back({index_, started_term, expected_table,
                         IsAmong(index_ - 1, {"extract", "overlay", "substring", "trim"})});
    } else if (depth_change < 0 && levels_.size() > 1) {
      closed_open_index_ = level.open_index;
      levels_.pop_back();
      if (IsAmong(closed_open_index_ - 1, {"on"}) && IsAmong(closed_open_index_ - 2, {"distinct"}))
        next_term_ = TermClause::kSelect;
    } else if (IsAmong(index_, {"from"})) {
      const bool is_comparison = IsAmong(index_ - 1, {"distinct"}) && IsAmong(index_ - 2, {"is", "not"});
      if (is_comparison || level.has_from_argument) return;
      expects_table_ = level.is_in_from_clause = true;
      level.term_list = TermClause::kNone;
    } else if (IsAmong(index_, {"select"})) {
      level.is_in_from_clause = false;
      next_term_ = level.term_list = TermClause::kSelect;
    } else if (IsAmong(index_, {",", "join", "lateral"})) {
      expects_table_ = level.is_in_from_clause;
      next_term_ = level.term_list;
    } else if (IsAmong(index_, {"by"}) && IsAmong(index_ - 1, {"group", "order"})) {
      next_term_ = level.term_list = IsAmong(index_ - 1, {"group"}) ? TermClause::kGroup : TermClause::kOrder;
    } else if (IsAmong(index_, {"on"}) && IsAmong(index_ - 1, {"distinct"})) {
      next_term_ = TermClause::kOrder;
    } else if ((IsAmong(index_, {"rollup", "cube", "grouping", "sets"}) &&
                started_term == TermClause::kGroup) ||
               (IsAmong(index_, {"distinct", "all"}) && started_term == TermClause::kSelect)) {
      next_term_ = started_term;
    } else if (IsAmong(index_, {"pivot", "pivot_wider", "unpivot", "pivot_longer", "table"})) {
      expects_table_ = !IsAmong(index_ + 1, {"("});
      if (expects_table_) level.is_in_from_clause = false;
    } else if (IsAmong(index_, {"values", "with", "where", "group", "having", "window", "qualify", "order",
                                "limit", "union", "intersect", "except"})) {
      level.is_in_from_clause = false;
      level.term_list = TermClause::kNone;
    }
  }

  std::span<const SqlToken> tokens_;
  std::vector<TokenRole> roles_;
  std::vector<Level> levels_ = std::vector<Level>(1);
  size_t index_ = 0;
  size_t closed_open_index_ = 0;  // of the level that ended last
  bool expects_table_ = false;
  TermClause next_term_ = TermClause::kNone;
};

}  // namespace

bool IsArgumentName(std::span<const SqlToken> tokens) {
  return tokens.size() > 3 && ((tokens[1].Matches(":") && tokens[2].Matches("=")) ||
                               (tokens[1].Matches("=") && tokens[2].Matches(">")));
}

std::vector<TokenRole> ClassifyNames(std::span<const SqlToken> tokens) {
  return NameClassifier(tokens).ClassifyTokens();
}

}  // namespace tercet
