// Lets nlohmann::json convert SqlValue and std::optional.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "common/sql_type.h"

namespace tercet {

// Lossless: null, a string, {"integer": "-12"}, or {"double": "0.1"} (which covers infinities and NaN).
nlohmann::json SerializeValue(const SqlValue& value);
// Throws UserError if `json` is malformed.
SqlValue DeserializeValue(const nlohmann::json& json);

}  // namespace tercet

template <>
struct nlohmann::adl_serializer<tercet::SqlValue> {
  static void to_json(json& document, const tercet::SqlValue& value) {
    document = tercet::SerializeValue(value);
  }
  static void from_json(const json& document, tercet::SqlValue& value) {
    value = tercet::DeserializeValue(document);
  }
};

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& document, const std::optional<Value>& value) {
    document = value ? json(*value) : json();
  }
  static void from_json(const json& document, std::optional<Value>& value) {
    value = document.is_null() ? std::nullopt : std::optional(document.get<Value>());
  }
};
