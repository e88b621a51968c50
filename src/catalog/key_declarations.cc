#include "catalog/key_declarations.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "catalog/toml_entry.h"
#include "common/error.h"

namespace tercet {
namespace {

// Lines and columns count from 1, and a column is one code point.
size_t FindByteOffset(const std::string& text, toml::source_position position) {
  size_t offset = 0;
  for (size_t line = 1; line < position.line; ++line) offset = text.find('\n', offset) + 1;
  for (size_t column = 1; column < position.column; ++column) {
    ++offset;
    while ((static_cast<unsigned char>(text.at(offset)) & 0xC0) == 0x80) ++offset;
  }
  return offset;
}

}  // namespace

std::string ReplaceDeclaredKeys(std::string text, const KeysByTable& keys) {
  if (!text.ends_with('\n')) text += '\n';
  for (const auto& [name, table_keys] : keys) {
    const toml::table document = ParseToml(text, "the federation file");
    const toml::table& table = *document["tables"][name].as_table();
    const std::string value = nlohmann::json(table_keys).dump();  // also valid TOML
    if (const toml::node* entry = table.get("keys")) {
      const size_t start = FindByteOffset(text, entry->source().begin);
      text.replace(start, FindByteOffset(text, entry->source().end) - start, value);
    } else if (const size_t start = FindByteOffset(text, table.source().begin); text[start] == '[') {
      text.insert(text.find('\n', start) + 1, fmt::format("keys = {}\n", value));
    } else {
      throw UserError(fmt::format(
          "the federation file has no [tables.{}] header; add keys = {} to that table", name, value));
    }
  }
  return text;
}

}  // namespace tercet
