#include "catalog/policy_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>
#include <utility>

#include "catalog/published_values.h"
#include "catalog/toml_entry.h"
#include "common/crypto.h"

namespace tercet {
namespace {

bool HasSameNameAndType(const ColumnDefinition& before, const ColumnDefinition& after) {
  return before.name == after.name && before.type == after.type;
}

// TABLE.COLUMN of the domain of `column`, or empty. The source's index may differ between two policies.
std::string GetDomainSourceName(const Federation& federation, const ColumnDefinition& column) {
  if (!column.domain_source) return "";
  const auto& [table, index] = *column.domain_source;
  return table + "." + federation.tables.at(table).columns[index].name;
}

bool IsWithinRange(const ColumnDefinition& column, const Range& range) {
  if (column.range && range.Contains(*column.range)) return true;
  return column.domain_values && std::ranges::all_of(*column.domain_values, [&](const SqlValue& value) {
           const auto* number = std::get_if<BigInt>(&value);
           return number != nullptr && range.Contains(Range{*number, *number});
         });
}

bool IsWithinDomain(const ColumnDefinition& column, const std::vector<SqlValue>& domain) {
  const std::set<SqlValue> values(domain.begin(), domain.end());
  const auto is_listed = [&](const SqlValue& value) { return values.contains(value); };
  if (column.domain_values && std::ranges::all_of(*column.domain_values, is_listed)) return true;
  if (!column.range) return false;
  BigInt number = column.range->minimum;
  while (is_listed(number)) ++number;
  return number > column.range->maximum;
}

bool IsWithinMagnitudes(const ColumnDefinition& column, const std::pair<double, double>& limits) {
  return column.magnitudes && limits.first <= column.magnitudes->first &&
         column.magnitudes->second <= limits.second;
}

bool AdmitsAllValues(const ColumnDefinition& before, const ColumnDefinition& after) {
  return HasSameNameAndType(before, after) && (!before.is_nullable || after.is_nullable) &&
         (!after.range || IsWithinRange(before, *after.range)) &&
         (!after.magnitudes || IsWithinMagnitudes(before, *after.magnitudes)) &&
         (!after.domain_values || IsWithinDomain(before, *after.domain_values));
}

bool KeepsReadColumn(const ColumnDefinition& before, const ColumnDefinition& after) {
  return HasSameNameAndType(before, after) && std::ranges::includes(before.visible_to, after.visible_to);
}

// Every query reads the columns of the rules, by name, so they may move.
bool KeepsDisclosureRules(const TableDefinition& before, const TableDefinition& after) {
  return std::ranges::equal(before.disclosure_rules, after.disclosure_rules,
                            [&](const DisclosureRule& old_rule, DisclosureRule new_rule) {
                              const size_t new_column = std::exchange(new_rule.column, old_rule.column);
                              return old_rule == new_rule && KeepsReadColumn(before.columns[old_rule.column],
                                                                             after.columns[new_column]);
                            });
}

bool KeepsOwnerValue(const TableDefinition& before, const TableDefinition& after, const std::string& owner) {
  if (!after.owner_column) return true;
  return before.owner_column && before.owner_column->column == after.owner_column->column &&
         before.owner_column->values.at(owner) == after.owner_column->values.at(owner);
}

bool HasPart(const Federation& federation, const std::string& name, const std::string& owner) {
  const auto table = federation.tables.find(name);
  return table != federation.tables.end() &&
         (table->second.is_public ? table->second.publisher == owner
                                  : std::ranges::count(table->second.owners, owner) > 0);
}

void AddSettings(const std::string& key, const nlohmann::json& value, std::set<std::string>& lines) {
  if (value.is_object()) {
    for (const auto& [name, member] : value.items())
      AddSettings(key.empty() ? name : fmt::format("{}.{}", key, name), member, lines);
  } else if (value.is_array() && key.find(".domains.") != std::string::npos) {
    for (const nlohmann::json& element : value) lines.insert(fmt::format("{} has {}", key, element.dump()));
  } else {
    lines.insert(fmt::format("{} = {}", key, value.dump()));
  }
}

// Only a new organization's address and CA take effect, so those of the `known` ones are left out.
std::set<std::string> ListSettings(const Federation& federation, const Federation& known) {
  std::stringstream text;
  const toml::table document = ParseToml(federation.policy_text, "the federation file");
  text << toml::json_formatter(document);
  nlohmann::json settings = nlohmann::json::parse(text);
  settings.erase("schema");
  settings.erase("organizations");
  std::set<std::string> lines;
  AddSettings("", settings, lines);
  for (const auto& [name, organization] : federation.organizations) {
    lines.insert(known.organizations.contains(name)
                     ? "organization " + name
                     : fmt::format("organization {} at {}, whose CA certificate file has the SHA-256 {}",
                                   name, organization.coordinator_address,
                                   ComputeSha256Hex(organization.ca_certificate)));
  }
  for (const auto& [name, table] : federation.tables) {
    for (size_t index = 0; index < table.columns.size(); ++index) {
      const ColumnDefinition& column = table.columns[index];
      lines.insert(fmt::format("column {} of {}: {} {}{}", index + 1, name, column.name, column.type.name,
                               column.is_nullable ? "" : " NOT NULL"));
    }
  }
  return lines;
}

std::set<std::string> ListKeyColumns(const Federation& federation) {
  std::set<std::string> columns;
  for (const auto& [name, table] : federation.tables) {
    if (table.is_public) continue;
    for (const std::vector<size_t>& key : table.keys) {
      for (const size_t column : key) columns.insert(fmt::format("{}.{}", name, table.columns[column].name));
    }
  }
  return columns;
}

std::vector<std::string> ListPublishedColumns(const Federation& federation) {
  std::vector<std::string> columns;
  for (const auto& [name, table] : federation.tables) {
    for (const ColumnDefinition& column : table.columns) {
      if (!ListPublishingOwners(federation, table, column).empty())
        columns.push_back(name + "." + column.name);
    }
  }
  return columns;
}

}  // namespace

bool KeepsSnapshots(const Federation& before, const Federation& after, const std::string& table,
                    const std::string& owner) {
  if (!HasPart(before, table, owner) || !HasPart(after, table, owner)) return false;
  const TableDefinition& old_table = before.tables.at(table);
  const TableDefinition& new_table = after.tables.at(table);
  const auto was_unique = [&](const std::vector<size_t>& key) {
    return std::ranges::count(old_table.unique_keys, key) > 0;
  };
  if (old_table.is_public != new_table.is_public || old_table.keys != new_table.keys ||
      !std::ranges::all_of(new_table.unique_keys, was_unique) ||
      !KeepsOwnerValue(old_table, new_table, owner)) {
    return false;
  }
  const auto keeps_column = [&](const ColumnDefinition& old_column, const ColumnDefinition& new_column) {
    return AdmitsAllValues(old_column, new_column) &&
           (!new_column.domain_source ||
            GetDomainSourceName(before, old_column) == GetDomainSourceName(after, new_column));
  };
  const auto [old_end, appended] = std::ranges::mismatch(old_table.columns, new_table.columns, keeps_column);
  return old_end == old_table.columns.end() &&
         std::all_of(appended, new_table.columns.end(), [&](const ColumnDefinition& column) {
           return column.is_nullable && !new_table.is_public;
         });
}

bool KeepsApproval(const Federation& before, const Federation& after,
                   const std::map<std::string, std::set<size_t>>& columns) {
  if (before.declared_parties != after.declared_parties || before.standby_party != after.standby_party ||
      before.size_disclosure != after.size_disclosure)
    return false;
  for (const auto& [name, indexes] : columns) {
    if (!before.tables.contains(name)) return false;
    const TableDefinition& old_table = before.tables.at(name);
    const TableDefinition& new_table = after.tables.at(name);
    if (old_table.is_public != new_table.is_public || old_table.publisher != new_table.publisher ||
        !KeepsDisclosureRules(old_table, new_table) ||
        new_table.allow_row_level_release != old_table.allow_row_level_release) {
      return false;
    }
    for (const size_t index : indexes) {
      if (index >= old_table.columns.size() ||
          !KeepsReadColumn(old_table.columns[index], new_table.columns[index])) {
        return false;
      }
    }
  }
  return true;
}

Manifest WidenManifest(Manifest manifest, const TableDefinition& table) {
  if (manifest.columns.size() < table.columns.size())
    manifest.columns.resize(table.columns.size(), {.has_few_values = true});
  return manifest;
}

std::vector<std::string> DescribePolicyChange(const Federation& before, const Federation& after) {
  const std::set<std::string> old_lines = ListSettings(before, before);
  const std::set<std::string> new_lines = ListSettings(after, before);
  std::vector<std::string> changes;
  for (const std::string& line : old_lines) {
    if (!new_lines.contains(line)) changes.push_back("- " + line);
  }
  for (const std::string& line : new_lines) {
    if (!old_lines.contains(line)) changes.push_back("+ " + line);
  }
  const std::set<std::string> old_key_columns = ListKeyColumns(before);
  for (const std::string& column : ListKeyColumns(after)) {
    if (!old_key_columns.contains(column))
      changes.push_back(
          fmt::format("+ approved queries may list the values of {}, which is now in `keys`", column));
  }
  for (const auto& [name, organization] : after.organizations) {
    if (before.organizations.contains(name)) continue;
    for (const std::string& column : ListPublishedColumns(before))
      changes.push_back(
          fmt::format("+ {} reads the log, whose manifests can list values of {}", name, column));
  }
  return changes;
}

}  // namespace tercet
