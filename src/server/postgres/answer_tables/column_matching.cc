#include "server/postgres/answer_tables/column_matching.h"

#include <algorithm>
#include <utility>

#include "common/ascii.h"
#include "common/duckdb.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

// For each parameter of two templates: how its two arguments start in the name of an expression.
using ArgumentPairs = std::vector<std::pair<std::string, std::string>>;

ArgumentPairs PairArguments(const DatedAnswer& left, const DatedAnswer& right) {
  if (left.template_id.empty() || right.template_id.empty()) return {};
  const auto list_arguments = [](const DatedAnswer& answer) {
    QueryArguments arguments = answer.arguments;
    arguments.emplace("as_of", answer.business_date);
    return arguments;
  };
  const auto format_start = [](const std::string& value) { return "CAST(" + QuoteString(value); };
  const auto remove_type = [](const std::string& argument) {
    return argument.substr(0, argument.rfind("::"));
  };
  const QueryArguments right_arguments = list_arguments(right);
  ArgumentPairs pairs;
  for (const auto& [name, argument] : list_arguments(left)) {
    const auto other = right_arguments.find(name);
    if (other == right_arguments.end()) continue;
    pairs.emplace_back(format_start(argument), format_start(other->second));
    pairs.emplace_back(format_start(remove_type(argument)), format_start(remove_type(other->second)));
  }
  return pairs;
}

// Without the suffix, such as `_1`, that makes the names of equal expressions distinct.
std::string_view RemoveSuffix(std::string_view name) {
  const size_t end = name.find_last_not_of("0123456789");
  const bool has_suffix = end != std::string_view::npos && end > 0 && name.substr(end - 1, 2) == ")_";
  return has_suffix ? name.substr(0, end) : name;
}

bool DifferOnlyInArguments(std::string_view left, std::string_view right, const ArgumentPairs& arguments) {
  while (!left.empty() && !right.empty()) {
    const auto argument = std::ranges::find_if(arguments, [&](const auto& pair) {
      return left.starts_with(pair.first) && right.starts_with(pair.second);
    });
    if (argument == arguments.end() && left[0] != right[0]) return false;
    left.remove_prefix(argument == arguments.end() ? 1 : argument->first.size());
    right.remove_prefix(argument == arguments.end() ? 1 : argument->second.size());
  }
  return left == right;
}

// The lower-case tokens of the IN lists that follow a PIVOT in `sql`.
std::vector<std::string> ListPivotLabels(const std::string& sql) {
  std::vector<std::string> labels;
  bool follows_pivot = false;
  size_t list_depth = 0;
  SqlToken previous;
  for (const SqlToken& token : TokenizeSql(sql)) {
    follows_pivot |= token.Matches("pivot") || token.Matches("pivot_wider");
    if (token.Matches("(") && (list_depth > 0 || (follows_pivot && previous.Matches("in")))) ++list_depth;
    if (token.Matches(")") && list_depth > 0) --list_depth;
    if (list_depth > 0) labels.push_back(ConvertToLowerCase(token.GetValue()));
    previous = token;
  }
  return labels;
}

// Keeps the case of a string in the name of an expression.
std::string ConvertIdentifiersToLowerCase(std::string name) {
  bool is_in_string = false;
  for (char& character : name) {
    if (character == '\'' && name.find('(') != std::string::npos) is_in_string = !is_in_string;
    if (!is_in_string) character = ConvertLetterToLowerCase(character);
  }
  return name;
}

// Ignores the letter case of identifiers, but not that of the values which `name` contains.
std::optional<size_t> FindSameColumn(const std::vector<std::string>& names, const std::string& name,
                                     const std::vector<std::string>& pivot_labels) {
  auto match = std::ranges::find(names, name);
  const auto is_in_name = [&](const std::string& label) {
    return ("_" + ConvertToLowerCase(name) + "_").find("_" + label + "_") != std::string::npos;
  };
  if (match == names.end() && std::ranges::none_of(pivot_labels, is_in_name))
    match = std::ranges::find(names, ConvertIdentifiersToLowerCase(name), ConvertIdentifiersToLowerCase);
  return match == names.end() ? std::nullopt : std::optional<size_t>(match - names.begin());
}

}  // namespace

std::optional<size_t> FindColumn(const std::vector<std::string>& names, const std::string& name) {
  const auto match = std::ranges::find(names, ConvertToLowerCase(name), ConvertToLowerCase);
  return match == names.end() ? std::nullopt : std::optional<size_t>(match - names.begin());
}

std::vector<std::optional<size_t>> MatchColumns(const ReleasedReport& report, const DatedAnswer& answer,
                                                const std::vector<std::string>& names) {
  const DatedAnswer& latest = report.answers.at(report.latest_answer);
  const ArgumentPairs arguments = PairArguments(latest, answer);
  const std::vector<std::string> pivot_labels = ListPivotLabels(report.sql);
  std::vector<std::optional<size_t>> sources;
  for (const std::string& name : report.columns.column_names) {
    const size_t column = sources.size();
    std::optional<size_t>& source = sources.emplace_back(FindSameColumn(names, name, pivot_labels));
    // Within one text, the position decides: a constant of another column can equal an argument.
    const bool has_same_text = latest.template_id == answer.template_id && column < names.size();
    if (has_same_text && name.find("CAST('") != std::string::npos &&
        DifferOnlyInArguments(RemoveSuffix(name), RemoveSuffix(names[column]), arguments) &&
        !arguments.empty())
      source = column;
    const auto is_continued = [&](const std::string& other) {
      return DifferOnlyInArguments(name, other, arguments);
    };
    if (!source && std::ranges::count_if(names, is_continued) == 1)
      source = std::ranges::find_if(names, is_continued) - names.begin();
  }
  return sources;
}

}  // namespace tercet::postgres
