#include "catalog/catalog_content.h"

#include <bit>
#include <concepts>
#include <nlohmann/json.hpp>
#include <ranges>
#include <tuple>
#include <utility>

#include "common/encoding.h"

namespace tercet {
namespace {

// A structured binding stops compiling when its struct gains a member.
template <typename Struct>
auto TieMembers(Struct& value) {
  if constexpr (std::same_as<const Struct, const CatalogContent>) {
    auto& [manifests, public_rows, size_bounds, public_statistics, earlier_policy] = value;
    return std::tie(manifests, public_rows, size_bounds, public_statistics, earlier_policy);
  } else if constexpr (std::same_as<const Struct, const EarlierPolicy>) {
    auto& [policy_hash, policy_text, schema_sql, organizations] = value;
    return std::tie(policy_hash, policy_text, schema_sql, organizations);
  } else if constexpr (std::same_as<const Struct, const Manifest>) {
    auto& [row_bound, key_bounds, columns] = value;
    return std::tie(row_bound, key_bounds, columns);
  } else if constexpr (std::same_as<const Struct, const ColumnBounds>) {
    auto& [max_length, has_few_values, has_small_total, values, has_repeated_dates] = value;
    return std::tie(max_length, has_few_values, has_small_total, values, has_repeated_dates);
  } else if constexpr (std::same_as<const Struct, const PublicColumnStatistics>) {
    auto& [has_nulls, distinct_count, minimum, maximum, max_length, values] = value;
    return std::tie(has_nulls, distinct_count, minimum, maximum, max_length, values);
  } else {
    auto& [first, second] = value;
    return std::tie(first, second);
  }
}

template <typename Value>
void AppendPacked(std::string& bytes, const Value& value) {
  if constexpr (std::integral<Value>) {
    AppendInteger(bytes, static_cast<uint64_t>(value));
  } else if constexpr (std::same_as<Value, std::string>) {
    AppendString(bytes, value);
  } else if constexpr (std::same_as<Value, SqlValue>) {
    AppendInteger<uint8_t>(bytes, value.index());
    if (const auto* exact = std::get_if<BigInt>(&value)) AppendString(bytes, exact->get_str());
    if (const auto* real = std::get_if<double>(&value)) AppendInteger(bytes, std::bit_cast<uint64_t>(*real));
    if (const auto* text = std::get_if<std::string>(&value)) AppendString(bytes, *text);
  } else if constexpr (requires { value.has_value(); }) {
    AppendPacked(bytes, value.has_value());
    if (value) AppendPacked(bytes, *value);
  } else if constexpr (std::ranges::range<Value>) {
    AppendInteger(bytes, value.size());
    for (const auto& element : value) AppendPacked(bytes, element);
  } else {
    std::apply([&](const auto&... members) { (AppendPacked(bytes, members), ...); }, TieMembers(value));
  }
}

SqlValue ReadSqlValue(BinaryReader& reader) {
  enum Alternative : uint8_t { kNull, kExact, kDouble, kString };
  const auto alternative = reader.ReadInteger<uint8_t>();
  if (alternative == kNull) return {};
  if (alternative == kDouble) return std::bit_cast<double>(reader.ReadInteger());
  std::string text(reader.ReadString());
  if (alternative == kString) return text;
  if (BigInt exact; alternative == kExact && exact.set_str(text, 10) == 0) return exact;
  throw EnvironmentError("a packed catalog has a malformed value");
}

// `value` must be default-constructed.
template <typename Value>
void ReadPacked(BinaryReader& reader, Value& value) {
  if constexpr (std::integral<Value>) {
    value = static_cast<Value>(reader.ReadInteger());
  } else if constexpr (std::same_as<Value, std::string>) {
    value = reader.ReadString();
  } else if constexpr (std::same_as<Value, SqlValue>) {
    value = ReadSqlValue(reader);
  } else if constexpr (requires { value.has_value(); }) {
    if (reader.ReadInteger() != 0) ReadPacked(reader, value.emplace());
  } else if constexpr (requires { typename Value::mapped_type; }) {
    for (uint64_t count = reader.ReadInteger(); count > 0; --count)
      ReadPacked(reader, value[std::string(reader.ReadString())]);
  } else if constexpr (std::ranges::range<Value>) {
    for (uint64_t count = reader.ReadInteger(); count > 0; --count) ReadPacked(reader, value.emplace_back());
  } else {
    std::apply([&](auto&... members) { (ReadPacked(reader, members), ...); }, TieMembers(value));
  }
}

}  // namespace

Catalog MakeCatalog(const Federation& federation, CatalogContent content) {
  return {content.earlier_policy ? AdaptEarlierPolicy(*content.earlier_policy, federation) : federation,
          std::move(content.manifests), std::move(content.public_rows), std::move(content.size_bounds),
          std::move(content.public_statistics)};
}

CatalogContent CopyCatalogContent(const Catalog& catalog) {
  return {catalog.manifests, catalog.public_rows, catalog.size_bounds, catalog.public_statistics};
}

nlohmann::json PackCatalogContent(const CatalogContent& content) {
  std::string bytes;
  AppendPacked(bytes, content);
  return nlohmann::json::binary({bytes.begin(), bytes.end()});
}

CatalogContent UnpackCatalogContent(const nlohmann::json& packed) {
  const std::vector<uint8_t>& bytes = packed.get_binary();
  BinaryReader reader({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  CatalogContent content;
  ReadPacked(reader, content);
  if (!reader.IsAtEnd()) throw EnvironmentError("a packed catalog has trailing bytes");
  return content;
}

}  // namespace tercet
