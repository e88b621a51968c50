#include "local/query/regex_rescans.h"

#include <fmt/ranges.h>

#include <regex>

#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr size_t kMinRunLength = 1000;
// std::regex recurses once per byte of a match.
constexpr size_t kMaxInspectedPatternLength = 1024;
constexpr const char* kAnyCharacter = ".";

ExpressionPtr MakeText(std::string text) { return MakeConstant(std::move(text), kVarcharType); }

bool HasOption(const ExpressionPtr& call, char option) {
  const size_t index = call->function == Function::kStringSplitRegex ? 2 : 3;
  if (call->arguments.size() <= index) return false;
  const auto* options = std::get_if<std::string>(&call->arguments[index]->value);
  return options != nullptr && options->find(option) != std::string::npos;
}

bool FindsAllMatches(const ExpressionPtr& call) {
  if (!IsCallOf(call, {Function::kRegexpReplace}))
    return IsCallOf(call, {Function::kRegexpExtractAll, Function::kStringSplitRegex});
  return HasOption(call, 'g');
}

// False for operators and zero-width assertions.
bool CanMatchCharacter(const std::string& element) {
  static const std::regex kZeroWidth(R"([()|?*+^$]|\\[bBAz])");
  return !std::regex_match(element, kZeroWidth);
}

// The one-character patterns that `pattern` repeats without a bound, if a match can bypass them. A repetition
// that ends an alternative of the whole pattern is exempt, because its match covers the run. A repeated group
// is represented by the alternation of the one-character patterns in it.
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
  std::vector<std::set<std::string>> open_groups;  // the one-character patterns of each
  for (std::sregex_iterator token(pattern.begin(), pattern.end(), kToken), end; token != end; ++token) {
    const std::string element = token->str(1);
    const bool is_repeated = token->length(2) > 0;
    const char next = token->suffix().length() == 0 ? '|' : *token->suffix().first;
    if (element == "(") open_groups.emplace_back();
    if (element == "|") has_bypass = true;
    if (CanMatchCharacter(element)) {
      for (std::set<std::string>& group : open_groups) group.insert(element);
    }
    if (element == ")") {
      if (open_groups.empty()) return {kAnyCharacter};
      const std::string alternation = fmt::format("{}", fmt::join(open_groups.back(), "|"));
      open_groups.pop_back();
      has_bypass |= next == '?' || next == '{' || (is_repeated && !elements.empty());
      if (is_repeated && (!open_groups.empty() || next != '|')) elements.insert(alternation);
    } else if (is_repeated && (!open_groups.empty() || next != '|')) {
      elements.insert(element);
    }
  }
  return has_bypass ? elements : std::set<std::string>();
}

}  // namespace

ExpressionPtr TestRegexRescans(const ExpressionPtr& call) {
  if (!FindsAllMatches(call)) return nullptr;
  const auto* pattern = std::get_if<std::string>(&call->arguments[1]->value);
  // string_split_regex ignores its options unless `pattern` is constant.
  if (HasOption(call, 'l') && (pattern != nullptr || call->function != Function::kStringSplitRegex))
    return nullptr;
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
