#include "server/coordinator/policy_lookup.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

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

}  // namespace

// DuckDB executes a schema to parse it.
Federation ParseUntrustedPolicy(const PolicyDocument& document) {
  size_t position = 0;  // in the statement
  for (const SqlToken& token : TokenizeSql(document.schema_sql)) {
    position = token.Matches(";") ? 0 : position + 1;
    if ((position == 1 && !token.Matches("create")) || (position == 2 && !token.Matches("table")) ||
        token.Matches("as"))
      throw UserError("the proposed schema must consist of plain CREATE TABLE statements");
  }
  return ParsePolicyDocument(document);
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
        return is_own ? ParsePolicyDocument(*document) : ParseUntrustedPolicy(*document);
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
