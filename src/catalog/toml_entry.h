// Checked access to a TOML document.
#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tercet {

// Throws UserError with the file, line and column of a syntax error.
toml::table ParseToml(std::string_view text, const std::string& file_name);

// A view of one value in a document that outlives it. Every getter throws UserError, naming the file, line
// and key, if the value has another type.
class TomlEntry {
 public:
  TomlEntry(const toml::table& document, std::string file_name);

  // The last component of the dotted key.
  const std::string& GetName() const { return name_; }
  [[noreturn]] void Fail(std::string_view problem) const;

  // Throws UserError if this table has a key that is not in `known_keys`.
  void CheckKeys(std::initializer_list<std::string_view> known_keys) const;
  std::optional<TomlEntry> FindMember(std::string_view key) const;
  TomlEntry GetMember(std::string_view key) const;
  std::vector<TomlEntry> GetMembers() const;
  std::vector<TomlEntry> GetElements() const;

  bool IsString() const { return node_->is_string(); }
  std::string GetString() const;
  bool GetBoolean() const;
  uint64_t GetPositiveInteger() const;
  // A string's content, or the TOML spelling of a number, Boolean or date.
  std::string GetScalarText() const;

 private:
  TomlEntry MakeChild(const toml::node& node, std::string_view name) const;
  const toml::table& GetTable() const;

  const toml::node* node_;
  std::string file_name_;
  std::string dotted_key_;
  std::string name_;
};

}  // namespace tercet
