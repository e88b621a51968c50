#include "catalog/earlier_policy.h"

#include <algorithm>
#include <ranges>

#include "common/error.h"

namespace tercet {

EarlierPolicy MakeEarlierPolicy(const Federation& federation) {
  const auto names = std::views::keys(federation.organizations);
  return {
      federation.policy_hash, federation.policy_text, federation.schema_sql, {names.begin(), names.end()}};
}

Federation AdaptEarlierPolicy(const EarlierPolicy& earlier, const Federation& running) {
  PolicyDocument document{earlier.policy_hash, earlier.policy_text, earlier.schema_sql};
  for (const std::string& name : earlier.organizations) document.organizations[name].name = name;
  Federation federation = ParsePolicyDocument(document);
  for (const std::string& party : running.computing_parties) {
    if (std::ranges::count(federation.declared_parties, party) == 0 && party != federation.standby_party)
      throw UserError(party + " is no computing or standby party of the policy that accepted the query");
  }
  federation.computing_parties = running.computing_parties;
  federation.replacement = running.replacement;
  for (auto& [name, table] : federation.tables) {
    for (ColumnDefinition& column : table.columns)
      std::erase_if(column.visible_to,
                    [&](const std::string& viewer) { return !running.organizations.contains(viewer); });
  }
  return federation;
}

}  // namespace tercet
