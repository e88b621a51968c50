#include "common/pattern_matching.h"

#include <array>
#include <optional>
#include <stdexcept>
#include <string_view>

#include "common/duckdb.h"

namespace tercet {
namespace {

namespace api = duckdb_api;

using Arguments = std::array<std::string_view, 3>;

// The unmatched suffixes of a text and a pattern.
struct MatchState {
  std::string_view text;
  std::string_view pattern;
};

char TakeByte(std::string_view& bytes) {
  const char byte = bytes.front();
  bytes.remove_prefix(1);
  return byte;
}

// `match_element` consumes one element other than a wildcard from a state without an empty member, and
// returns whether it matched. Only the latest wildcard is extended, because it subsumes the earlier ones.
template <typename ElementMatcher>
bool MatchPattern(MatchState state, char wildcard, std::optional<char> escape,
                  const ElementMatcher& match_element) {
  MatchState retry;
  while (!state.text.empty()) {
    if (state.pattern.starts_with(wildcard) && wildcard != escape) {
      state.pattern.remove_prefix(1);
      if (state.pattern.empty()) return true;
      retry = state;
    } else if (state.pattern.empty() || !match_element(state)) {
      if (retry.text.empty()) return false;
      retry.text.remove_prefix(1);
      state = retry;
    }
  }
  return state.pattern.find_first_not_of(wildcard) == std::string_view::npos;
}

bool MatchLikeElement(MatchState& state, std::optional<char> escape) {
  const char element = TakeByte(state.pattern);
  const char byte = TakeByte(state.text);
  if (element == escape) {
    if (state.pattern.empty()) throw std::invalid_argument("a LIKE pattern ends with its escape character");
    return TakeByte(state.pattern) == byte;
  }
  if (element != '_') return element == byte;
  // UTF-8 continuation bytes.
  while (!state.text.empty() && (state.text.front() & 0xC0) == 0x80) state.text.remove_prefix(1);
  return true;
}

// `pattern` starts after the opening bracket. A class without a closing bracket matches nothing.
bool MatchByteClass(char byte, std::string_view& pattern) {
  const bool is_negated = pattern.starts_with('!');
  if (is_negated) pattern.remove_prefix(1);
  bool is_member = false;
  while (!pattern.empty()) {
    const char minimum = TakeByte(pattern);
    char maximum = minimum;
    if (pattern.size() > 1 && pattern.front() == '-') {
      pattern.remove_prefix(1);
      maximum = TakeByte(pattern);
    }
    is_member |= minimum <= byte && byte <= maximum;
    if (pattern.starts_with(']')) {
      pattern.remove_prefix(1);
      return is_member != is_negated;
    }
  }
  return false;
}

// DuckDB's GLOB matches bytes, not characters.
bool MatchGlobElement(MatchState& state) {
  const char element = TakeByte(state.pattern);
  const char byte = TakeByte(state.text);
  if (element == '[') return MatchByteClass(byte, state.pattern);
  if (element == '\\') return !state.pattern.empty() && TakeByte(state.pattern) == byte;
  return element == '?' || element == byte;
}

bool MatchLike(const Arguments& arguments, std::optional<char> escape) {
  return MatchPattern({arguments[0], arguments[1]}, '%', escape,
                      [&](MatchState& state) { return MatchLikeElement(state, escape); });
}

bool EvaluateLike(const Arguments& arguments) { return MatchLike(arguments, std::nullopt); }

bool EvaluateLikeEscape(const Arguments& arguments) {
  const std::string_view escape = arguments[2];
  if (escape.size() > 1) throw std::invalid_argument("the escape string of a LIKE has more than one byte");
  return MatchLike(arguments, escape.empty() ? '\0' : escape.front());
}

bool EvaluateGlob(const Arguments& arguments) {
  return MatchPattern({arguments[0], arguments[1]}, '*', '\\', MatchGlobElement);
}

template <bool (*kEvaluate)(const Arguments&), size_t kArgumentCount>
void EvaluateChunk(api::Handle call, api::Handle chunk, api::Handle output) {
  std::array<api::String*, kArgumentCount> columns{};
  std::array<uint64_t*, kArgumentCount> validity_masks{};
  for (size_t index = 0; index < kArgumentCount; ++index) {
    api::Handle vector = api::GetChunkVector(chunk, index);
    columns[index] = static_cast<api::String*>(api::GetVectorData(vector));
    validity_masks[index] = api::GetValidityMask(vector);
  }
  auto* results = static_cast<bool*>(api::GetVectorData(output));
  const uint64_t row_count = api::CountChunkRows(chunk);
  api::CreateValidityMask(output);
  try {
    for (uint64_t row = 0; row < row_count; ++row) {
      Arguments arguments;
      size_t index = 0;
      for (; index < kArgumentCount && api::IsRowValid(validity_masks[index], row); ++index)
        arguments[index] = {api::GetStringData(&columns[index][row]), columns[index][row].length};
      results[row] = index == kArgumentCount && kEvaluate(arguments);
      if (index < kArgumentCount) api::SetRowInvalid(api::GetValidityMask(output), row);
    }
  } catch (const std::invalid_argument& error) {
    api::SetFunctionError(call, error.what());
  }
}

template <bool (*kEvaluate)(const Arguments&), size_t kArgumentCount>
void RegisterPredicate(api::Handle connection, const char* name) {
  api::Handle function = api::CreateFunction();
  api::Handle argument_type = api::CreateType(api::kVarcharTypeId);
  api::Handle result_type = api::CreateType(api::kBooleanTypeId);
  api::SetFunctionName(function, name);
  for (size_t index = 0; index < kArgumentCount; ++index) api::AddFunctionParameter(function, argument_type);
  api::SetFunctionResultType(function, result_type);
  api::SetFunctionCallback(function, EvaluateChunk<kEvaluate, kArgumentCount>);
  const api::State state = api::RegisterFunction(connection, function);
  api::DestroyType(&result_type);
  api::DestroyType(&argument_type);
  api::DestroyFunction(&function);
  if (state != 0)
    throw DuckDbError(std::string("cannot register function ") + name, DuckDbErrorKind::kEnvironment);
}

}  // namespace

void RegisterPatternFunctions(duckdb_api::Handle connection) {
  RegisterPredicate<EvaluateLike, 2>(connection, kLikeFunctionName);
  RegisterPredicate<EvaluateLikeEscape, 3>(connection, kLikeEscapeFunctionName);
  RegisterPredicate<EvaluateGlob, 2>(connection, kGlobFunctionName);
}

}  // namespace tercet
