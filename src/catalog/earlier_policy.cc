#include "catalog/earlier_policy.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/error.h"

namespace tercet {
namespace {

bool IsViewer(const Federation& federation, const std::string& table_name, const std::string& column_name,
              const std::string& organization) {
  const auto table = federation.tables.find(table_name);
  return table != federation.tables.end() &&
         std::ranges::any_of(table->second.columns, [&](const ColumnDefinition& column) {
           return column.name == column_name && column.visible_to.contains(organization);
         });
}

}  // namespace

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
    for (ColumnDefinition& column : table.columns) {
      for (const std::string& viewer : std::exchange(column.visible_to, {})) {
        const bool is_permitted = IsViewer(running, name, column.name, viewer);
        (is_permitted ? column.visible_to : column.former_viewers).insert(viewer);
      }
    }
  }
  return federation;
}

}  // namespace tercet
