#include "catalog/toml_entry.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "common/error.h"

namespace tercet {

toml::table ParseToml(std::string_view text, const std::string& file_name) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw UserError(fmt::format("{}:{}:{}: {}", file_name, error.source().begin.line,
                                error.source().begin.column, error.description()));
  }
}

TomlEntry::TomlEntry(const toml::table& document, std::string file_name)
    : node_(&document), file_name_(std::move(file_name)) {}

void TomlEntry::Fail(std::string_view problem) const {
  if (dotted_key_.empty()) throw UserError(fmt::format("{}: {}", file_name_, problem));
  throw UserError(fmt::format("{}:{}: {}: {}", file_name_, node_->source().begin.line, dotted_key_, problem));
}

void TomlEntry::CheckKeys(std::initializer_list<std::string_view> known_keys) const {
  for (const TomlEntry& member : GetMembers()) {
    if (std::ranges::find(known_keys, member.name_) != known_keys.end()) continue;
    member.Fail(fmt::format("unknown key; expected one of {}", fmt::join(known_keys, ", ")));
  }
}

std::optional<TomlEntry> TomlEntry::FindMember(std::string_view key) const {
  const toml::node* member = GetTable().get(key);
  if (member == nullptr) return std::nullopt;
  return MakeChild(*member, key);
}

TomlEntry TomlEntry::GetMember(std::string_view key) const {
  std::optional<TomlEntry> member = FindMember(key);
  if (!member) Fail(fmt::format("missing key '{}'", key));
  return *std::move(member);
}

std::vector<TomlEntry> TomlEntry::GetMembers() const {
  std::vector<TomlEntry> members;
  for (const auto& [key, node] : GetTable()) members.push_back(MakeChild(node, key.str()));
  return members;
}

std::vector<TomlEntry> TomlEntry::GetElements() const {
  if (!node_->is_array()) Fail("expected an array");
  std::vector<TomlEntry> elements;
  for (const toml::node& node : *node_->as_array()) {
    elements.push_back(*this);
    elements.back().node_ = &node;
    elements.back().dotted_key_ += fmt::format("[{}]", elements.size() - 1);
  }
  return elements;
}

std::string TomlEntry::GetString() const {
  if (!node_->is_string()) Fail("expected a string");
  return node_->as_string()->get();
}

bool TomlEntry::GetBoolean() const {
  if (!node_->is_boolean()) Fail("expected true or false");
  return node_->as_boolean()->get();
}

uint64_t TomlEntry::GetPositiveInteger() const {
  if (!node_->is_integer() || node_->as_integer()->get() <= 0) Fail("expected a positive integer");
  return node_->as_integer()->get();
}

std::string TomlEntry::GetScalarText() const {
  if (!node_->is_value()) Fail("expected a string, number, Boolean or date");
  if (node_->is_string()) return GetString();
  if (node_->is_integer()) return std::to_string(node_->as_integer()->get());
  if (node_->is_floating_point()) return fmt::format("{}", node_->as_floating_point()->get());
  std::ostringstream text;
  text << toml::toml_formatter(*node_);
  return text.str();
}

TomlEntry TomlEntry::MakeChild(const toml::node& node, std::string_view name) const {
  TomlEntry child = *this;
  child.node_ = &node;
  child.name_ = name;
  child.dotted_key_ += (dotted_key_.empty() ? "" : ".") + child.name_;
  return child;
}

const toml::table& TomlEntry::GetTable() const {
  if (!node_->is_table()) Fail("expected a table");
  return *node_->as_table();
}

}  // namespace tercet
