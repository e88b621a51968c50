#include "server/sql/parameter_rounding.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <regex>
#include <set>
#include <span>

#include "common/ascii.h"
#include "server/sql/json_tree.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

using nlohmann::json;
using Constants = std::set<const json*>;

constexpr const char* kDigits = "0123456789";
// Of a NUMERIC without a precision.
constexpr int kDefaultScale = 3;
// Of a CastWidening. Leaves a sum 20 integer digits.
constexpr int kMaxWidenedScale = 18;

struct CheckedCasts {
  // The explicit casts to these types without a precision, or the implicit casts if it is empty.
  std::set<std::string> type_names;
  bool includes_products = false;  // as in FindFactorUnderCast
  bool is_widening = false;        // every cast of a DECIMAL to DECIMAL(18,3) counts, and no other
};

const json& GetType(const json& expression) {
  static const json kBoolean = {{"id", "BOOLEAN"}};  // predicates state no type
  if (expression.contains("return_type")) return expression.at("return_type");
  return expression.contains("value") ? expression.at("value").at("type") : kBoolean;
}

// std::nullopt unless `type` is an integer, a DECIMAL or a DATE.
std::optional<size_t> FindScale(const json& type) {
  const std::string name = type.at("id");
  if (name == "DECIMAL") return type.at("type_info").value("scale", size_t{0});
  return name == "DATE" || name.ends_with("INT") || name.ends_with("INTEGER") ? std::optional<size_t>(0)
                                                                              : std::nullopt;
}

// Empty unless `type` is a STRUCT, a LIST or an ARRAY.
std::vector<json> ListMemberTypes(const json& type) {
  const json information = type.value("type_info", json());
  if (information.contains("child_type")) return {information.at("child_type")};
  std::vector<json> types;
  if (information.contains("child_types"))
    for (const json& member : information.at("child_types")) types.push_back(member.at("second"));
  return types;
}

// The fraction digits that a cast from `source` to `target` keeps of every member.
size_t CountKeptDigits(const json& source, const json& target) {
  const std::vector<json> target_members = ListMemberTypes(target);
  if (target_members.empty()) return FindScale(target).value_or(SIZE_MAX);
  std::vector<json> source_members = ListMemberTypes(source);
  source_members.resize(target_members.size(), source);  // a text can be cast to a nested type
  size_t count = SIZE_MAX;
  for (size_t index = 0; index < target_members.size(); ++index) {
    if (source_members[index] == target_members[index] || source_members[index].at("id") == "NULL") continue;
    const size_t member_count = CountKeptDigits(source_members[index], target_members[index]);
    if (member_count < FindScale(source_members[index]).value_or(SIZE_MAX))
      count = std::min(count, member_count);
  }
  return count;
}

// The scale of a factor, also if it is cast to DOUBLE.
size_t GetFactorScale(const json& factor) {
  const bool is_converted =
      factor.at("expression_class") == "BOUND_CAST" && GetType(factor).at("id") == "DOUBLE";
  return FindScale(GetType(is_converted ? factor.at("child") : factor)).value_or(0);
}

bool HasDefaultPrecision(const json& type) {
  return FindScale(type) == kDefaultScale &&
         type.at("type_info").value("width", 0) == kDefaultIntegerDigits + kDefaultScale;
}

bool RoundsWithinDefaultScale(const json& expression) {
  if (expression.value("name", json()) != "round") return false;
  if (expression.at("children").size() == 1) return true;
  const json* argument = &expression.at("children").at(1);
  while (argument->at("expression_class") == "BOUND_CAST") argument = &argument->at("child");
  const json digit_count = argument->value(json::json_pointer("/value/value"), json());
  return digit_count.is_number() && digit_count <= kDefaultScale;
}

// Follows the fraction digits of some constants through a bound plan.
class FractionTracer {
 public:
  // Each of `constants`, nodes of `plan`, has `digit_count` fraction digits. `sql` is the text of `plan`.
  FractionTracer(const json& plan, const std::string& sql, const CheckedCasts& checked_casts,
                 Constants constants, size_t digit_count)
      : sql_(sql),
        checked_casts_(checked_casts),
        constants_(std::move(constants)),
        digit_count_(digit_count) {
    TraceOperator(plan.at("plans").at(0));
  }

  // Nodes of the plan, each after those that it reads.
  const std::vector<const json*>& GetRoundingCasts() const { return rounding_casts_; }

  // Whether a `round` to at most 3 digits encloses `cast`.
  bool IsRoundedArgument(const json* cast) const { return rounded_arguments_.contains(cast); }

 private:
  // The bound of TraceExpression for each output of an operator; std::nullopt if its layout is unknown.
  using ColumnCounts = std::optional<std::vector<size_t>>;

  ColumnCounts TraceOperator(const json& node) {
    std::vector<ColumnCounts> inputs;
    for (const json& child : node.at("children")) {
      inputs.push_back(TraceOperator(child));
      if (node.at("type") == "LOGICAL_MATERIALIZED_CTE" && inputs.size() == 1)
        cte_counts_[node.at("table_index")] = inputs.front();
    }
    input_counts_ = inputs.size() == 1 ? inputs.front() : std::nullopt;
    std::map<json, size_t> outputs = column_digit_counts_;
    std::map<std::string, std::vector<size_t>> member_counts;
    for (const auto& [key, member] : node.items()) {
      if (key == "children") continue;
      size_t operand_index = 0;
      for (const json* expression : ListOuterExpressions(member)) {
        // Each condition of a join has an operand over each input.
        if (inputs.size() == 2)
          input_counts_ = key == "conditions" ? inputs[operand_index++ % 2] : std::nullopt;
        const size_t count = member_counts[key].emplace_back(TraceExpression(*expression));
        const json& type = GetType(*expression);
        if (HoldsFraction(type)) outputs[type] = std::max(outputs[type], count);
      }
    }
    column_digit_counts_ = std::move(outputs);
    return GetOutputCounts(node, inputs, member_counts["groups"], member_counts["expressions"]);
  }

  ColumnCounts GetOutputCounts(const json& node, const std::vector<ColumnCounts>& inputs,
                               const ColumnCounts& groups, const ColumnCounts& expressions) {
    static const std::set<std::string> kRowSelectors = {"LOGICAL_FILTER", "LOGICAL_ORDER_BY", "LOGICAL_LIMIT",
                                                        "LOGICAL_DISTINCT"};
    static const std::set<std::string> kPairingJoins = {"INNER", "LEFT", "RIGHT", "FULL", "SINGLE"};
    const auto concatenate = [](ColumnCounts left, const ColumnCounts& right) -> ColumnCounts {
      if (!left || !right) return std::nullopt;
      left->insert(left->end(), right->begin(), right->end());
      return left;
    };
    const std::string type = node.at("type");
    if (type == "LOGICAL_GET" && node.at("name") == "seq_scan")
      return std::vector<size_t>(std::max<size_t>(node.at("column_indexes").size(), 1));
    if (type == "LOGICAL_PROJECTION") return expressions;
    if (type == "LOGICAL_MATERIALIZED_CTE") return inputs.at(1);
    if (type == "LOGICAL_CTE_REF") {
      const ColumnCounts& counts = cte_counts_[node.at("cte_index")];
      return counts && counts->size() == node.at("chunk_types").size() ? counts : std::nullopt;
    }
    if (type == "LOGICAL_AGGREGATE_AND_GROUP_BY" && node.at("grouping_functions").empty())
      return concatenate(groups, expressions);
    if (type == "LOGICAL_WINDOW") return concatenate(inputs.front(), expressions);
    if (kRowSelectors.contains(type) && node.value("projection_map", json()).empty()) return inputs.front();
    if (type == "LOGICAL_CROSS_PRODUCT" || kPairingJoins.contains(node.value("join_type", "")))
      return concatenate(inputs.at(0), inputs.at(1));
    return std::nullopt;
  }

  // A bound on the fraction digits that `expression` has because of the constants; 0 if it reads none.
  size_t TraceExpression(const json& expression) {
    const json& type = GetType(expression);
    const json& kind = expression.at("expression_class");
    if (kind == "BOUND_CONSTANT")
      return constants_.contains(&expression) ? std::min(digit_count_, FindScale(type).value_or(SIZE_MAX))
                                              : 0;
    if (kind == "BOUND_REF") {
      const size_t index = expression.at("index");
      const bool is_known = input_counts_ && index < input_counts_->size();
      return std::min(column_digit_counts_[type], is_known ? (*input_counts_)[index] : SIZE_MAX);
    }
    size_t count = 0;
    size_t product_count = 0;
    bool reads_data = false;
    if (checked_casts_.includes_products && RoundsWithinDefaultScale(expression))
      AddRoundedArgument(expression.at("children").at(0));
    for (const json& member : expression) {
      for (const json* operand : ListOuterExpressions(member)) {
        const size_t operand_count = TraceExpression(*operand);
        count = std::max(count, operand_count);
        reads_data |= !checked_casts_.type_names.empty() && operand_count == 0 &&
                      !ListNodes(*operand, "expression_class", "BOUND_REF").empty();
        const size_t scale = checked_casts_.includes_products ? GetFactorScale(*operand)
                                                              : FindScale(GetType(*operand)).value_or(0);
        product_count += operand_count > 0 ? operand_count : scale;
      }
    }
    const json name = expression.value("name", json());
    if (count > 0 && (name == "*" || name == "multiply"))
      count = reads_data && !checked_casts_.includes_products ? 0 : product_count;
    const size_t scale = FindScale(type).value_or(SIZE_MAX);
    if (kind != "BOUND_CAST") return PassesFraction(expression) ? std::min(count, scale) : 0;
    if (count > 0 && IsCheckedRounding(expression, count)) rounding_casts_.push_back(&expression);
    return std::min(count, scale);
  }

  // Adds `argument`, and the operands whose value it returns.
  void AddRoundedArgument(const json& argument) {
    rounded_arguments_.insert(&argument);
    if (argument.at("expression_class") == "BOUND_CAST") AddRoundedArgument(argument.at("child"));
    if (argument.at("type") != "OPERATOR_COALESCE") return;
    for (const json& operand : argument.at("children")) AddRoundedArgument(operand);
  }

  // The operand of `cast` has `digit_count` fraction digits.
  bool IsCheckedRounding(const json& cast, size_t digit_count) const {
    const bool drops_digits = digit_count > CountKeptDigits(GetType(cast.at("child")), GetType(cast));
    if (checked_casts_.is_widening)
      return drops_digits && HasDefaultPrecision(GetType(cast)) &&
             GetType(cast.at("child")).at("id") == "DECIMAL";
    if (checked_casts_.type_names.empty()) {
      // The plan does not show whether a referenced cast has written the default precision.
      return drops_digits && !IsExplicitCast(cast, sql_) &&
             (HasDefaultPrecision(GetType(cast)) || !IsReferencedCast(cast, sql_));
    }
    if (GetType(cast).at("id") == "FLOAT" && IsReferencedCast(cast, sql_))
      return checked_casts_.type_names.contains("float");
    // Such as one that GROUP BY refers to, which has lost the location of its type name.
    if (checked_casts_.includes_products && HasDefaultPrecision(GetType(cast)) && !IsExplicitCast(cast, sql_))
      return drops_digits && !rounded_arguments_.contains(&cast) &&
             checked_casts_.type_names.contains("numeric");
    return (drops_digits || GetType(cast).at("id") == "FLOAT") && IsExplicitCast(cast, sql_) &&
           !rounded_arguments_.contains(&cast) &&
           checked_casts_.type_names.contains(ConvertToLowerCase(FindUnsizedTypeName(cast, sql_).GetValue()));
  }

  static bool HoldsExactFraction(const json& type) {
    return type.at("id") == "TIMESTAMP" || type.at("id") == "DECIMAL" || !ListMemberTypes(type).empty();
  }

  static bool HoldsFraction(const json& type) {
    return HoldsExactFraction(type) || type.at("id") == "VARCHAR" || type.at("id") == "DOUBLE";
  }

  // The type of a text or a DOUBLE does not show whether a function such as `left` or `round` drops digits.
  static bool PassesFraction(const json& expression) {
    static const std::set<json> kNames = {"+",     "-",     "*",    "abs",   "greatest", "least",
                                          "lower", "upper", "trim", "ltrim", "rtrim"};
    const json& type = GetType(expression);
    return HoldsExactFraction(type) ||
           (HoldsFraction(type) && (expression.at("expression_class") != "BOUND_FUNCTION" ||
                                    kNames.contains(expression.at("name"))));
  }

  static std::vector<const json*> ListOuterExpressions(const json& node) {
    if (node.contains("expression_class")) return {&node};
    std::vector<const json*> expressions;
    for (const json& member : node) {
      if (member.is_structured())
        std::ranges::copy(ListOuterExpressions(member), std::back_inserter(expressions));
    }
    return expressions;
  }

  const std::string& sql_;
  const CheckedCasts& checked_casts_;
  const Constants constants_;
  const size_t digit_count_;
  ColumnCounts input_counts_;                // of the input that the current expression reads
  std::map<json, ColumnCounts> cte_counts_;  // by table index
  // By type. Without input_counts_, a reference counts as any value of its type that an earlier operator
  // computes.
  std::map<json, size_t> column_digit_counts_;
  std::set<const json*> rounded_arguments_;  // of RoundsWithinDefaultScale
  std::vector<const json*> rounding_casts_;
};

// `literal`, which has a fraction, with another value of the same type.
std::string ChangeFirstFractionDigit(std::string literal) {
  const size_t offset = literal.find_first_of(kDigits, literal.find('.'));
  char& digit = literal.at(offset == std::string::npos ? literal.find_first_of(kDigits) : offset);
  digit = digit == '1' ? '2' : '1';
  return literal;
}

// `sql` with a CAST for each call of the macro date(), whose own cast has no location in a plan.
std::string ExpandDateCalls(const std::string& sql) {
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  std::string result;
  std::vector<bool> is_date_call;  // by open parenthesis
  bool starts_call = false;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const SqlToken& token = tokens[index];
    if (token.Matches("(")) is_date_call.push_back(starts_call);
    starts_call = token.Matches("date") && index + 1 < tokens.size() && tokens[index + 1].Matches("(");
    if (starts_call && result.ends_with("main.")) result.resize(result.rfind("main."));
    result.append(token.separator);
    if (token.Matches(")") && !is_date_call.empty()) {
      if (is_date_call.back()) result.append(" AS DATE");
      is_date_call.pop_back();
    }
    result.append(starts_call ? "CAST" : token.text);
  }
  return result;
}

class RoundingSearch {
 public:
  RoundingSearch(PublicDatabase& database, const std::vector<std::string>& literals,
                 const LiteralBinder& bind_literals, const CheckedCasts& checked_casts)
      : database_(database),
        literals_(literals),
        bind_literals_(bind_literals),
        checked_casts_(checked_casts),
        sql_(NormalizeSql(bind_literals(literals))),
        plan_(BindText(sql_)) {
    std::string expanded_sql = ExpandDateCalls(sql_);
    if (expanded_sql == sql_) return;
    json expanded_plan = BindText(expanded_sql);
    if (!expanded_plan.contains("plans")) return;  // `date` is an alias, or has a qualifier
    sql_ = std::move(expanded_sql);
    plan_ = std::move(expanded_plan);
  }

  // Bisects `indexes`, the parameters with `digit_count` fraction digits.
  std::optional<size_t> FindRoundedIndex(std::span<const size_t> indexes, size_t digit_count) const {
    if (ListRoundingCasts(indexes, digit_count).empty()) return std::nullopt;
    if (indexes.size() == 1) return indexes.front();
    const std::optional<size_t> index = FindRoundedIndex(indexes.first(indexes.size() / 2), digit_count);
    return index ? index : FindRoundedIndex(indexes.subspan(indexes.size() / 2), digit_count);
  }

  std::optional<CastWidening> FindWidening(std::span<const size_t> indexes, size_t digit_count) const {
    if (!plan_.contains("plans")) return std::nullopt;
    const json syntax_tree = ParseSyntaxTree();
    const std::vector<SqlToken> names = ListUnsizedTypeNames(sql_, checked_casts_.type_names);
    const auto list_name_indexes = [&](const json* cast) {
      std::set<size_t> name_indexes;
      for (const json* written_cast : ListWrittenCasts(syntax_tree, *cast, sql_)) {
        const auto name = std::ranges::find(names, FindUnsizedTypeName(*written_cast, sql_).text.data(),
                                            [](const SqlToken& token) { return token.text.data(); });
        if (name != names.end()) name_indexes.insert(name - names.begin());
      }
      return name_indexes;
    };
    const FractionTracer tracer(plan_, sql_, checked_casts_, ListConstants(indexes), digit_count);
    for (const json* cast : tracer.GetRoundingCasts()) {
      const std::set<size_t> name_indexes = list_name_indexes(cast);
      if (name_indexes.empty()) continue;
      const bool is_rounded = std::ranges::all_of(tracer.GetRoundingCasts(), [&](const json* other) {
        return tracer.IsRoundedArgument(other) || list_name_indexes(other) != name_indexes;
      });
      const int scale = GetType(cast->at("child")).at("type_info").value("scale", 0);
      return CastWidening{name_indexes, std::min(scale, kMaxWidenedScale), is_rounded, digit_count};
    }
    return std::nullopt;
  }

 private:
  std::vector<const json*> ListRoundingCasts(std::span<const size_t> indexes, size_t digit_count) const {
    if (!plan_.contains("plans")) return {};
    std::vector<const json*> casts =
        FractionTracer(plan_, sql_, checked_casts_, ListConstants(indexes), digit_count).GetRoundingCasts();
    if (casts.empty()) return casts;
    const json syntax_tree = ParseSyntaxTree();
    std::erase_if(casts, [&](const json* cast) { return HasWrittenPrecision(syntax_tree, *cast); });
    return casts;
  }

  // Whether the statement writes `cast` with the precision and scale of its type. The plan does not show that
  // for a cast that an alias or a position refers to.
  bool HasWrittenPrecision(const json& syntax_tree, const json& cast) const {
    if (GetType(cast).at("id") != "DECIMAL") return false;
    const std::vector<const json*> written_casts = ListWrittenCasts(syntax_tree, cast, sql_);
    return !written_casts.empty() && std::ranges::all_of(written_casts, [&](const json* written_cast) {
      return written_cast->at("cast_type") == GetType(cast) &&
             FindUnsizedTypeName(*written_cast, sql_).text.empty();
    });
  }

  json ParseSyntaxTree() const {
    return json::parse(database_.SerializeSyntaxTree(sql_), nullptr, /*allow_exceptions=*/false);
  }

  json BindText(const std::string& sql) const {
    return json::parse(database_.SerializePlan(sql), nullptr, /*allow_exceptions=*/false);
  }

  // The constants that change with the parameters at `indexes`. All DECIMALs and strings, if more changes.
  Constants ListConstants(std::span<const size_t> indexes) const {
    std::vector<std::string> literals = literals_;
    for (const size_t index : indexes) literals[index] = ChangeFirstFractionDigit(literals[index]);
    const json changed_plan = BindText(bind_literals_(literals));
    const auto changed = ListNodes(changed_plan, "expression_class", "BOUND_CONSTANT");
    const auto original = ListNodes(plan_, "expression_class", "BOUND_CONSTANT");
    Constants constants;
    for (size_t index = 0; index < original.size(); ++index) {
      const json& value = original[index]->at("value");
      const json text = value.value("value", json());
      if (changed.size() == original.size()
              ? value != changed[index]->at("value")
              : value.at("type").at("id") == "DECIMAL" ||
                    (text.is_string() && CountLiteralFractionDigits(text.get<std::string>()) > 0))
        constants.insert(original[index]);
    }
    return constants;
  }

  PublicDatabase& database_;
  const std::vector<std::string>& literals_;
  const LiteralBinder& bind_literals_;
  const CheckedCasts& checked_casts_;
  std::string sql_;  // normalized, since DuckDB's locations ignore the width of a Unicode space
  json plan_;
};

// The first result of `find` for the candidates among `literals`, grouped by their count of fraction digits.
template <typename Result>
std::optional<Result> SearchParameters(
    std::optional<Result> (RoundingSearch::*find)(std::span<const size_t>, size_t) const,
    PublicDatabase& database, const std::vector<std::string>& literals, const LiteralBinder& bind_literals,
    const std::function<bool(std::string_view literal)>& is_candidate, const CheckedCasts& checked_casts) {
  std::map<size_t, std::vector<size_t>> indexes_by_digit_count;
  for (size_t index = 0; index < literals.size(); ++index) {
    if (const size_t count = CountLiteralFractionDigits(literals[index]);
        count > 0 && is_candidate(literals[index]))
      indexes_by_digit_count[count].push_back(index);
  }
  if (indexes_by_digit_count.empty()) return std::nullopt;
  const RoundingSearch search(database, literals, bind_literals, checked_casts);
  for (const auto& [digit_count, indexes] : indexes_by_digit_count) {
    if (std::optional<Result> result = (search.*find)(indexes, digit_count)) return result;
  }
  return std::nullopt;
}

}  // namespace

size_t CountLiteralFractionDigits(std::string_view literal) {
  if (literal.starts_with("TIMESTAMP '")) {
    const size_t time_offset = literal.find_first_of(" T", literal.find('\''));
    return literal.find_first_of("123456789", time_offset) == std::string_view::npos ? 0 : 1;
  }
  for (const SqlToken& token : TokenizeSql(literal)) {
    if (token.kind != SqlToken::Kind::kNumber && token.kind != SqlToken::Kind::kString) continue;
    const std::string text = token.GetValue();
    static const std::regex kTextWithTime(R"(\s{0,9}\d{4}-\d\d?-\d\d?[ T][0:.]{0,20}[1-9])");
    if (std::regex_search(text, kTextWithTime, std::regex_constants::match_continuous)) return 1;
    const size_t exponent_offset = std::min(text.find_first_of("eE"), text.size());
    const std::string mantissa = text.substr(0, exponent_offset);
    if (text.find_first_not_of("0123456789.eE+-_ \t\n\r") != std::string::npos ||
        mantissa.find_first_of("123456789") == std::string::npos)
      return 0;
    int16_t exponent = 0;
    if (exponent_offset < text.size()) {
      const size_t digit_offset = exponent_offset + (text[exponent_offset + 1] == '+' ? 2 : 1);
      std::from_chars(text.data() + digit_offset, text.data() + text.size(), exponent);
    }
    return std::max<int64_t>(static_cast<int64_t>(CountFractionDigits(mantissa)) - exponent, 0);
  }
  return 0;
}

std::optional<size_t> FindRoundedParameter(PublicDatabase& database, const std::vector<std::string>& literals,
                                           const LiteralBinder& bind_literals) {
  return FindParameterUnderCast(database, literals, bind_literals, CountLiteralFractionDigits, {});
}

std::optional<size_t> FindParameterUnderCast(
    PublicDatabase& database, const std::vector<std::string>& literals, const LiteralBinder& bind_literals,
    const std::function<bool(std::string_view literal)>& is_candidate,
    const std::set<std::string>& type_names) {
  return SearchParameters(&RoundingSearch::FindRoundedIndex, database, literals, bind_literals, is_candidate,
                          {type_names});
}

std::vector<SqlToken> ListUnsizedTypeNames(std::string_view sql, const std::set<std::string>& type_names) {
  std::vector<SqlToken> tokens = TokenizeSql(sql);
  tokens.emplace_back();
  std::vector<SqlToken> names;
  for (size_t index = 0; index + 1 < tokens.size(); ++index) {
    if (tokens[index].kind != SqlToken::Kind::kString && !tokens[index + 1].Matches("(") &&
        type_names.contains(ConvertToLowerCase(tokens[index].GetValue())))
      names.push_back(tokens[index]);
  }
  return names;
}

std::optional<size_t> FindFactorUnderCast(PublicDatabase& database, const std::vector<std::string>& literals,
                                          const LiteralBinder& bind_literals,
                                          const std::function<bool(std::string_view literal)>& is_candidate,
                                          const std::set<std::string>& type_names) {
  return SearchParameters(&RoundingSearch::FindRoundedIndex, database, literals, bind_literals, is_candidate,
                          {type_names, /*includes_products=*/true});
}

std::optional<CastWidening> FindCastWidening(PublicDatabase& database,
                                             const std::vector<std::string>& literals,
                                             const LiteralBinder& bind_literals,
                                             const std::set<std::string>& type_names) {
  return SearchParameters(&RoundingSearch::FindWidening, database, literals, bind_literals,
                          CountLiteralFractionDigits,
                          {type_names, /*includes_products=*/true, /*is_widening=*/true});
}

}  // namespace tercet
