#include "server/coordinator/policy/policy_lookup.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <span>

#include "server/sql/sql_tokens.h"
#include "server/storage/policy_store.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kLookupTimeout{3};

constexpr Method<std::string, std::optional<PolicyDocument>> kFindStoredPolicy{
    {.name = "policy.find_stored",
     .sender_roles = {Role::kCoordinator},
     .request_class = EgressClass::kControl,
     .response_class = EgressClass::kControl}};

// Whether `statement` changes only the catalog, and runs no query.
bool IsPlainDefinition(std::span<const SqlToken> statement) {
  const auto starts_with = [&](std::initializer_list<std::string_view> words) {
    return std::ranges::mismatch(statement, words, &SqlToken::Matches).in2 == words.end();
  };
  std::vector<bool> is_cast;  // by open parenthesis
  size_t max_depth = 0;
  for (size_t index = 1; index < statement.size(); ++index) {
    if (statement[index].Matches("("))
      is_cast.push_back(statement[index - 1].Matches("cast") || statement[index - 1].Matches("try_cast"));
    if (statement[index].Matches(")") && !is_cast.empty()) is_cast.pop_back();
    if (statement[index].Matches("as") && (is_cast.empty() || !is_cast.back())) return false;
    max_depth = std::max(max_depth, is_cast.size());
  }
  // DuckDB evaluates the constant function calls of an index.
  if (starts_with({"create", "index"}) || starts_with({"create", "unique", "index"})) return max_depth == 1;
  return statement.empty() || starts_with({"create", "table"}) ||
         starts_with({"create", "or", "replace", "table"}) || starts_with({"drop", "table"}) ||
         starts_with({"comment", "on"}) || starts_with({"begin"}) || starts_with({"commit"});
}

}  // namespace

// DuckDB executes a schema to parse it.
Federation ParseUntrustedPolicy(const PolicyDocument& document, const Federation& running) {
  const auto split_statements = [](const std::string& sql) {
    std::vector<std::vector<SqlToken>> statements(1);
    for (const SqlToken& token : TokenizeSql(sql)) {
      if (token.Matches(";")) {
        statements.emplace_back();
      } else {
        statements.back().push_back(token);
      }
    }
    return statements;
  };
  const auto trusted_statements = split_statements(running.schema_sql);
  for (const std::vector<SqlToken>& statement : split_statements(document.schema_sql)) {
    const auto is_equal = [&](const std::vector<SqlToken>& trusted) {
      return std::ranges::equal(statement, trusted, {}, &SqlToken::text, &SqlToken::text);
    };
    if (IsPlainDefinition(statement) || std::ranges::any_of(trusted_statements, is_equal)) continue;
    throw UserError(fmt::format(
        "the proposed schema must consist of plain CREATE TABLE statements, indexes and comments; remove `{} "
        "...`",
        fmt::join(statement | std::views::take(4) | std::views::transform(&SqlToken::text), " ")));
  }
  return ParsePolicyDocument(document);
}

std::optional<PolicyDocument> FindLocalPolicy(const CoordinatorContext& context,
                                              const std::string& policy_hash) {
  if (policy_hash == context.federation.policy_hash) return MakePolicyDocument(context.federation);
  std::optional<PolicyDocument> document;
  context.log.ReadState([&](const LogState& state) {
    for (const PolicyAdoption& adoption : state.GetPolicyChanges().ListAdoptions(context.organization)) {
      if (adoption.vote.document.policy_hash == policy_hash) document = adoption.vote.document;
    }
  });
  const bool is_hash =
      !policy_hash.empty() && policy_hash.find_first_not_of("0123456789abcdef") == std::string::npos;
  return document || !is_hash ? document : PolicyStore(context.state_directory).FindPolicy(policy_hash);
}

std::optional<Federation> FindEarlierPolicy(const CoordinatorContext& context,
                                            const std::string& policy_hash) {
  std::vector<std::string> names = {context.organization};
  for (const auto& [name, organization] : context.federation.organizations) {
    if (name != context.organization)
      names.insert(context.FindParty(name) ? names.begin() + 1 : names.end(), name);
  }
  std::optional<std::string> failure;
  for (const std::string& name : names) {
    const bool is_own = name == context.organization;
    try {
      const std::optional<PolicyDocument> document =
          is_own ? FindLocalPolicy(context, policy_hash)
                 : CallMethod(context.transport, context.GetCoordinatorEndpoint(name), kFindStoredPolicy,
                              policy_hash, {kLookupTimeout, context.stop_token});
      if (document && document->policy_hash == policy_hash)
        return is_own ? ParsePolicyDocument(*document) : ParseUntrustedPolicy(*document, context.federation);
    } catch (const UserError& error) {
      spdlog::warn("event=earlier_policy_invalid source={} cause={:?}", name, error.what());
    } catch (const EnvironmentError& error) {
      if (is_own || context.FindParty(name))
        failure = fmt::format("waiting for an earlier policy from {} ({})", name, error.what());
    }
  }
  if (failure) throw EnvironmentError(*failure);
  return std::nullopt;
}

void ServeEarlierPolicies(const CoordinatorContext& context) {
  ServeMethod(context.transport, kFindStoredPolicy,
              [&context](const std::string& policy_hash) { return FindLocalPolicy(context, policy_hash); });
}

}  // namespace tercet
