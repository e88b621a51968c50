#include "catalog/json_adapters.h"

#include <fmt/format.h>

#include <charconv>

#include "common/error.h"

namespace tercet {

nlohmann::json SerializeValue(const SqlValue& value) {
  if (const auto* exact = std::get_if<BigInt>(&value)) return {{"integer", exact->get_str()}};
  if (const auto* real = std::get_if<double>(&value)) return {{"double", FormatShortest(*real)}};
  if (const auto* text = std::get_if<std::string>(&value)) return *text;
  return nullptr;
}

SqlValue DeserializeValue(const nlohmann::json& json) {
  if (json.is_null()) return {};
  if (json.is_string()) return json.get<std::string>();
  if (json.is_object() && json.size() == 1 && json.front().is_string()) {
    const auto text = json.front().get<std::string>();
    if (BigInt exact; json.contains("integer") && exact.set_str(text, 10) == 0) return exact;
    double real = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), real);
    if (json.contains("double") && error == std::errc() && end == text.data() + text.size()) return real;
  }
  throw UserError(fmt::format("malformed SQL value {:.80}", json.dump()));
}

}  // namespace tercet
