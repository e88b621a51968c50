#include "plan/pattern_printer.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/pattern_matching.h"

namespace tercet {

std::optional<std::string> PrintPatternMatch(const Expression& call, std::vector<std::string> arguments) {
  using enum Function;
  const auto is_any_of = [&](std::initializer_list<Function> functions) {
    return std::ranges::count(functions, call.function) > 0;
  };
  const bool is_negated = is_any_of({kNotLike, kNotIlike, kNotLikeEscape, kNotIlikeEscape});
  if (!is_negated && !is_any_of({kLike, kIlike, kLikeEscape, kIlikeEscape, kGlob})) return std::nullopt;
  // TRY does not catch DuckDB's errors about an escape character.
  if (const auto* pattern = std::get_if<std::string>(&call.arguments.at(1)->value);
      pattern != nullptr && arguments.size() == 2) {
    const char wildcard = call.function == kGlob ? '*' : '%';
    if (std::ranges::count(*pattern, wildcard) <= (pattern->ends_with(wildcard) ? 2 : 1)) return std::nullopt;
  }
  if (is_any_of({kIlike, kNotIlike, kIlikeEscape, kNotIlikeEscape})) {
    for (const size_t index : {0, 1}) arguments[index] = fmt::format("lower({})", arguments[index]);
    arguments.resize(3, "''");
  }
  const char* name = call.function == kGlob  ? kGlobFunctionName
                     : arguments.size() == 2 ? kLikeFunctionName
                                             : kLikeEscapeFunctionName;
  return fmt::format("({}{}({}))", is_negated ? "NOT " : "", name, fmt::join(arguments, ", "));
}

}  // namespace tercet
