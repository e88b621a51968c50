#include "server/postgres/answer_tables/column_matching.h"

#include <algorithm>
#include <set>
#include <utility>

#include "common/ascii.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

using TextPairs = std::set<std::pair<std::string, std::string>>;

// By parameter: the tokens of its value, which may be followed by a type.
std::map<std::string, std::vector<std::string>> ListArgumentTexts(const DatedAnswer& answer) {
  QueryArguments arguments = answer.arguments;
  arguments.emplace("as_of", answer.business_date);
  std::map<std::string, std::vector<std::string>> texts;
  for (const auto& [name, argument] : arguments)
    texts[name] = {argument, argument.substr(0, argument.rfind("::"))};
  return texts;
}

// The values that one parameter has in `left` and in `right`.
TextPairs PairArguments(const DatedAnswer& left, const DatedAnswer& right) {
  auto right_texts = ListArgumentTexts(right);
  TextPairs pairs;
  for (const auto& [name, left_texts] : ListArgumentTexts(left)) {
    for (const std::string& left_text : left_texts) {
      for (const std::string& right_text : right_texts[name]) pairs.emplace(left_text, right_text);
    }
  }
  return pairs;
}

// Without the suffix, such as `_1`, that makes the names of equal expressions distinct.
std::vector<SqlToken> TokenizeName(std::string_view name) {
  const size_t end = name.find_last_not_of("0123456789");
  const bool has_suffix = end != std::string_view::npos && end > 0 && name.substr(end - 1, 2) == ")_";
  return TokenizeSql(has_suffix ? name.substr(0, end) : name);
}

// A bound argument is `CAST('VALUE' AS TYPE)`.
bool DifferOnlyInArguments(const std::string& left_name, const std::string& right_name,
                           const TextPairs& arguments) {
  const std::vector<SqlToken> left = TokenizeName(left_name);
  const std::vector<SqlToken> right = TokenizeName(right_name);
  if (left.size() != right.size()) return false;
  for (size_t index = 0; index < left.size(); ++index) {
    const bool is_argument = index >= 2 && left[index - 2].Matches("cast") &&
                             arguments.contains({left[index].GetValue(), right[index].GetValue()});
    if (!is_argument && left[index].text != right[index].text) return false;
  }
  return true;
}

}  // namespace

std::optional<size_t> FindColumn(const std::vector<std::string>& names, const std::string& name) {
  const auto match = std::ranges::find(names, ConvertToLowerCase(name), ConvertToLowerCase);
  return match == names.end() ? std::nullopt : std::optional<size_t>(match - names.begin());
}

std::vector<std::optional<size_t>> MatchColumns(const ReleasedReport& report, const DatedAnswer& answer,
                                                const std::vector<std::string>& names) {
  const TextPairs arguments = PairArguments(report.answers.at(report.latest_answer), answer);
  std::vector<std::optional<size_t>> sources;
  for (const std::string& name : report.columns.column_names) {
    const auto is_continued = [&](const std::string& other) {
      return DifferOnlyInArguments(name, other, arguments);
    };
    const size_t column = sources.size();
    // A constant of another column can equal an argument, so the position decides first.
    std::optional<size_t> source =
        column < names.size() && is_continued(names[column]) ? column : FindColumn(names, name);
    if (!source && std::ranges::count_if(names, is_continued) == 1)
      source = std::ranges::find_if(names, is_continued) - names.begin();
    sources.push_back(source);
  }
  return sources;
}

}  // namespace tercet::postgres
