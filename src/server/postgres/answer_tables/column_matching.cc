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

// The lower-case PIVOT labels of `latest`, except those for which `answer` has the same spelling and no
// other.
std::vector<std::string> ListChangedLabels(const DatedAnswer& latest, const DatedAnswer& answer) {
  std::vector<std::string> labels;
  for (const std::string& label : latest.pivot_labels) {
    std::string lower_label = ConvertToLowerCase(label);
    const auto equal_count = std::ranges::count(answer.pivot_labels, label);
    if (equal_count == 0 ||
        equal_count != std::ranges::count(answer.pivot_labels, lower_label, ConvertToLowerCase))
      labels.push_back(std::move(lower_label));
  }
  return labels;
}

// By character of `name`, a column of the report `tokens`: whether it is in one of `labels` or a string.
std::vector<bool> MarkValueCharacters(const std::string& name, const std::vector<SqlToken>& tokens,
                                      const std::vector<std::string>& labels) {
  std::vector<bool> is_value(name.size());
  const auto mark_range = [&](size_t start, size_t end) {
    for (size_t index = start; index < end; ++index) is_value[index] = true;
  };
  const auto is_alias = [&](const SqlToken& token) { return token.GetValue() == name; };
  const bool is_expression = name.find('(') != std::string::npos && std::ranges::none_of(tokens, is_alias);
  const std::string delimited_name = "_" + ConvertToLowerCase(name) + "_";
  const auto is_delimiter = [&](size_t index) {
    const std::string_view delimiters = is_expression ? "_()\"., " : "_";
    return delimiters.find(delimited_name[index]) != std::string_view::npos;
  };
  for (const std::string& label : labels) {
    for (size_t start = delimited_name.find(label, 1); start != std::string::npos;
         start = delimited_name.find(label, start + 1)) {
      if (start + label.size() < delimited_name.size() && is_delimiter(start - 1) &&
          is_delimiter(start + label.size()))
        mark_range(start - 1, start - 1 + label.size());
    }
  }
  if (!is_expression) return is_value;
  for (size_t start = name.find('\''); start != std::string::npos;) {
    const size_t end = name.find('\'', start + 1);
    if (end == std::string::npos) break;
    mark_range(start, end);
    start = name.find('\'', end + 1);
  }
  return is_value;
}

// Ignores the letter case of identifiers, but not that of the values which `name` contains.
std::optional<size_t> FindSameColumn(const std::vector<std::string>& names, const std::string& name,
                                     const std::string& sql, const DatedAnswer& latest,
                                     const DatedAnswer& answer) {
  auto match = std::ranges::find(names, name);
  if (match == names.end() && FindColumn(names, name)) {
    const std::vector<bool> is_value =
        MarkValueCharacters(name, TokenizeSql(sql), ListChangedLabels(latest, answer));
    const auto normalize_case = [&](std::string text) {
      for (size_t index = 0; index < std::min(text.size(), is_value.size()); ++index) {
        if (!is_value[index]) text[index] = ConvertLetterToLowerCase(text[index]);
      }
      return text;
    };
    match = std::ranges::find(names, normalize_case(name), normalize_case);
  }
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
  std::vector<std::optional<size_t>> sources;
  for (const std::string& name : report.columns.column_names) {
    const size_t column = sources.size();
    std::optional<size_t>& source =
        sources.emplace_back(FindSameColumn(names, name, report.sql, latest, answer));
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
