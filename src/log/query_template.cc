#include "log/query_template.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <regex>

#include "common/ascii.h"
#include "common/crypto.h"
#include "common/error.h"
#include "common/sql_type.h"

namespace tercet {
namespace {

constexpr size_t kMaxValueBytes = 1024;
constexpr size_t kMaxBoundSqlBytes = size_t{16} << 20;

[[noreturn]] void FailValue(std::string_view text, std::string_view expected) {
  throw UserError(fmt::format("'{:.80}' is not {}", text, expected));
}

BigInt ParseNumber(const SqlType& type, const std::string& text) {
  static const std::regex kPattern(R"(([+-]?)(\d+)(?:\.(\d*?)0*)?)");
  std::smatch match;
  if (!std::regex_match(text, match, kPattern) || match.length(3) > type.scale)
    FailValue(text, "a value of type " + type.name);
  BigInt value = BigInt(match.str(2) + match.str(3), 10) * GetPowerOfTen(type.scale - match.length(3));
  if (match[1] == "-") value = -value;
  if (!GetTypeRange(type).Contains({value, value})) FailValue(text, "in the range of type " + type.name);
  return value;
}

// Ordered as in SQL. Dates stay text.
SqlValue ParseValue(const SqlType& type, std::string text) {
  if (text.size() > kMaxValueBytes || text.find('\0') != std::string::npos)
    FailValue(text, fmt::format("a value of at most {} bytes without NUL", kMaxValueBytes));
  switch (type.kind) {
    case TypeKind::kInteger:
    case TypeKind::kDecimal:
      return ParseNumber(type, text);
    case TypeKind::kBoolean:
      text = ConvertToLowerCase(text);
      if (text != "true" && text != "false") FailValue(text, "true or false");
      return text;
    case TypeKind::kDate:
      ParseIsoDate(text);
      return text;
    case TypeKind::kVarchar:
      return text;
    default:
      throw UserError(fmt::format(
          "the type {} is unsupported; use BOOLEAN, INTEGER, BIGINT, DECIMAL(p,s), DATE or VARCHAR",
          type.name));
  }
}

bool IsPermitted(const QueryParameter& parameter, const std::string& canonical_text) {
  if (!parameter.is_range) return std::ranges::count(parameter.values, canonical_text) > 0;
  const SqlType type = ParseType(parameter.type);
  const SqlValue value = ParseValue(type, canonical_text);
  return parameter.values.size() == 2 && ParseValue(type, parameter.values[0]) <= value &&
         value <= ParseValue(type, parameter.values[1]);
}

}  // namespace

int64_t ParseIsoDate(std::string_view date) {
  namespace chrono = std::chrono;
  static const std::regex kPattern(R"((\d{4})-(\d\d)-(\d\d))");
  if (std::cmatch match; std::regex_match(date.data(), date.data() + date.size(), match, kPattern)) {
    const chrono::year_month_day parsed =
        chrono::year(std::stoi(match[1])) / std::stoi(match[2]) / std::stoi(match[3]);
    if (parsed.ok()) return chrono::sys_days(parsed).time_since_epoch().count();
  }
  FailValue(date, "a date of the form YYYY-MM-DD");
}

std::string CanonicalizeValue(const std::string& type, std::string_view text) {
  const SqlType parsed_type = ParseType(type);
  const SqlValue value = ParseValue(parsed_type, std::string(text));
  const auto* number = std::get_if<BigInt>(&value);
  return number == nullptr ? std::get<std::string>(value) : FormatScaledInteger(*number, parsed_type.scale);
}

std::map<int, std::string> ListRescaledArguments(const QueryParameter& parameter, std::string_view value) {
  const SqlType type = ParseType(parameter.type);
  if (!IsIntegerOrDecimal(type)) return {};
  constexpr int kMaxPrecision = 38;
  const BigInt number = std::get<BigInt>(ParseValue(type, std::string(value)));
  const auto precision = static_cast<int>(GetTypeRange(type).maximum.get_str().size());
  std::map<int, std::string> arguments = {{type.scale, FormatScaledInteger(number, type.scale)}};
  for (int scale = 0; scale <= std::max(type.scale, kMaxRaisedScale); ++scale) {
    // DuckDB keeps arithmetic on narrow operands within 18 digits, which a higher scale would exceed sooner.
    const int width =
        scale > type.scale ? std::max(precision + scale - type.scale, kMaxInt64Precision + 1) : precision;
    const BigInt product = number * GetPowerOfTen(scale);
    if (width > kMaxPrecision || product % GetPowerOfTen(type.scale) != 0) continue;
    arguments.emplace(scale,
                      fmt::format("{}::{}", FormatScaledInteger(product / GetPowerOfTen(type.scale), scale),
                                  MakeDecimalType(width, scale).name));
  }
  return arguments;
}

std::string GetArgumentValue(const QueryParameter& parameter, const std::string& argument) {
  return IsIntegerOrDecimal(ParseType(parameter.type)) ? argument.substr(0, argument.find("::")) : argument;
}

std::string DescribeParameter(const QueryParameter& parameter) {
  if (parameter.is_range)
    return fmt::format("{} between {}", parameter.type, fmt::join(parameter.values, " and "));
  return fmt::format("{} in ({})", parameter.type, fmt::join(parameter.values, ", "));
}

std::string QueryTemplate::ComputeId() const {
  // No SQL text starts with NUL, so the ID is the hash of none.
  std::string text = '\0' + std::string("tercet template 1\n");
  for (const std::string& fragment : fragments) text += fmt::format("{}:{}", fragment.size(), fragment);
  for (const std::string& name : placeholders)
    text += fmt::format("${} {}\n", name, parameters.at(name).type);
  return ComputeSha256Hex(text);
}

QueryArguments QueryTemplate::SelectArguments(const QueryArguments& arguments) const {
  QueryArguments selected;
  for (const auto& [name, parameter] : parameters) {
    try {
      if (!arguments.contains(name)) throw UserError(fmt::format("pass a value with --param {}=VALUE", name));
      const std::string& argument = arguments.at(name);
      const std::string text = GetArgumentValue(parameter, argument);
      const std::string value = CanonicalizeValue(parameter.type, text);
      if (!IsPermitted(parameter, value))
        FailValue(value, "a permitted value: " + DescribeParameter(parameter));
      const auto is_argument = [&](const auto& entry) { return entry.second == argument; };
      if (text != argument && std::ranges::none_of(ListRescaledArguments(parameter, value), is_argument))
        FailValue(argument, "a value of type " + parameter.type);
      selected[name] = text == argument ? value : argument;
    } catch (const UserError& error) {
      throw UserError(fmt::format("parameter ${}: {}", name, error.what()));
    }
  }
  return selected;
}

std::string QueryTemplate::BindArguments(const QueryArguments& arguments) const {
  const QueryArguments selected = SelectArguments(arguments);
  if (fragments.size() != placeholders.size() + 1) throw UserError("the template is malformed");
  std::string sql = fragments[0];
  for (size_t index = 0; index < placeholders.size(); ++index) {
    const std::string& name = placeholders[index];
    if (!selected.contains(name)) throw UserError(fmt::format("parameter ${} is not declared", name));
    const std::string& argument = selected.at(name);
    const std::string value = GetArgumentValue(parameters.at(name), argument);
    sql += fmt::format("CAST({} AS {}){}", QuoteString(value),
                       value == argument ? parameters.at(name).type : argument.substr(value.size() + 2),
                       fragments[index + 1]);
    if (sql.size() > kMaxBoundSqlBytes)
      throw UserError(fmt::format("the query and its arguments exceed {} bytes", kMaxBoundSqlBytes));
  }
  return sql;
}

QueryArguments QueryTemplate::AddExampleArguments(QueryArguments arguments) const {
  for (const auto& [name, parameter] : parameters) arguments.emplace(name, parameter.values.back());
  return arguments;
}

}  // namespace tercet
