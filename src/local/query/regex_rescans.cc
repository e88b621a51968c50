#include "local/query/regex_rescans.h"

#include <fmt/format.h>

#include <regex>

#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr size_t kMinRunLength = 1000;
// std::regex recurses once per byte of a match.
constexpr size_t kMaxInspectedPatternLength = 1024;
constexpr const char* kAnyCharacter = ".";

ExpressionPtr MakeText(std::string text) { return MakeConstant(std::move(text), kVarcharType); }

bool FindsAllMatches(const ExpressionPtr& call) {
  if (!IsCallOf(call, {Function::kRegexpReplace}))
    return IsCallOf(call, {Function::kRegexpExtractAll, Function::kStringSplitRegex});
  const auto* options = std::get_if<std::string>(&call->arguments.back()->value);
  return call->arguments.size() == 4 && options != nullptr && options->find('g') != std::string::npos;
}

// The one-character patterns that `pattern` repeats without a bound, if a match can bypass them. A repetition
// that ends an alternative of the whole pattern is exempt, because its match covers the run.
std::set<std::string> ListBypassedElements(const std::string& pattern) {
  // An escape, a class or a UTF-8 character, and its unbounded quantifier.
  static const std::regex kToken(R"((\\[pPx]\{[^}]*\}|\\[pP].|\\x..|\\[0-7]{1,3}|\\[\s\S])"
                                 R"(|\[\^?\]?(?:\[:\^?[a-z]+:\]|\\[\s\S]|[^\]\\])*\]|[\s\S][\x80-\xBF]*))"
                                 R"(([*+]|\{[0-9]+,\})?)");
  if (pattern.find_first_of("|)") == std::string::npos || pattern.find_first_of("*+{") == std::string::npos)
    return {};
  if (pattern.size() > kMaxInspectedPatternLength || pattern.find("\\Q") != std::string::npos)
    return {kAnyCharacter};
  std::set<std::string> elements;
  bool has_bypass = false;
  int depth = 0;
  for (std::sregex_iterator token(pattern.begin(), pattern.end(), kToken), end; token != end; ++token) {
    const std::string element = token->str(1);
    const bool is_repeated = token->length(2) > 0;
    const char next = token->suffix().length() == 0 ? '|' : *token->suffix().first;
    if (element == "(") ++depth;
    if (element == "|") has_bypass = true;
    if (element == ")") {
      --depth;
      has_bypass |= next == '?' || next == '{' || (is_repeated && !elements.empty());
      if (is_repeated && (depth > 0 || next != '|')) elements.insert(kAnyCharacter);
    } else if (is_repeated && (depth > 0 || next != '|')) {
      elements.insert(element);
    }
  }
  return has_bypass ? elements : std::set<std::string>();
}

}  // namespace

ExpressionPtr TestRegexRescans(const ExpressionPtr& call) {
  if (!FindsAllMatches(call)) return nullptr;
  const auto* pattern = std::get_if<std::string>(&call->arguments[1]->value);
  if (pattern == nullptr) {
    return MakeConjunction(
        {MakePredicate(Function::kRegexpMatches, {call->arguments[1], MakeText(R"(\||\)[?*+{])")}),
         MakePredicate(Function::kRegexpMatches, {call->arguments[1], MakeText("[*+]|,}")})});
  }
  std::vector<ExpressionPtr> tests;
  for (const std::string& element : ListBypassedElements(*pattern)) {
    // The call's options are ignored in favour of those that match the most characters.
    const ExpressionPtr marked =
        MakeFunction(Function::kRegexpReplace,
                     {call->arguments[0], MakeText(fmt::format("{0}|(?i:{0})", element)), MakeText("\x01"),
                      MakeText("gs")},
                     kVarcharType);
    tests.push_back(
        MakePredicate(Function::kContains, {marked, MakeText(std::string(kMinRunLength, '\x01'))}));
  }
  if (tests.empty()) return nullptr;
  return tests.size() == 1 ? tests.front() : MakePredicate(Function::kOr, std::move(tests));
}

}  // namespace tercet
