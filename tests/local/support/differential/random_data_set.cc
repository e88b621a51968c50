#include "tests/local/support/differential/random_data_set.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace tercet {
namespace {

using Strings = std::vector<std::string>;

constexpr size_t kLargeLookupRows = 1000;

// A column type and the values to draw from, as text that is valid inside both SQL and TOML quotes.
struct ValuePool {
  std::string type;
  ValueKind kind;
  Strings values;  // ascending
};

const std::vector<ValuePool>& GetValuePools() {
  using enum ValueKind;
  static const std::vector<ValuePool> kPools = {
      {"INTEGER", kInteger, {"0", "1", "2", "3"}},
      {"INTEGER", kInteger, {"-128", "-7", "-1", "0", "1", "7", "8", "127", "255"}},
      {"BIGINT", kInteger, {"-4294967296", "-5", "0", "2", "5", "1000000"}},
      {"BIGINT", kInteger, {"-9223372036854775807", "-1", "32768", "9223372036854775807"}},
      {"HUGEINT", kInteger, {"-9", "1", "3", "12"}},
      {"UINTEGER", kInteger, {"0", "1", "2", "64"}},
      {"DECIMAL(9,2)", kDecimal, {"-30.00", "-0.05", "0.00", "0.50", "1.25", "2.50", "30.00", "999.99"}},
      {"DECIMAL(18,4)", kDecimal, {"0.0001", "1.0050", "2.0000", "15.5555"}},
      {"DECIMAL(30,3)", kDecimal, {"-2.500", "0.000", "1.500", "123456789012.345"}},
      {"DOUBLE", kDyadic, {"-1024.5", "-0.25", "0", "0.25", "1", "2.5", "96"}},
      {"VARCHAR", kString, {"a", "ab", "b"}},
      {"VARCHAR",
       kString,
       {"", " ", "A", "a", "a very long string that has more than 32 bytes", "ab", "é", "日本"}},
      {"DATE", kDate, {"1969-12-31", "2023-12-31", "2024-01-01", "2024-02-29", "2024-03-01", "2031-07-15"}},
      {"DATE", kDate, {"2024-01-15", "2024-01-31", "2024-02-29", "2024-03-31", "2024-04-30"}},
      {"DATE", kDate, {"-infinity", "2024-01-01", "9999-12-31", "infinity"}},
      {"HUGEINT", kInteger, {"-1", "0", "2", "90000000000000000000000000000000000000"}},
      {"BOOLEAN", kBoolean, {"false", "true"}},
      {"TINYINT", kInteger, {"-127", "-2", "3", "11", "127"}}};
  return kPools;
}

ValuePool GenerateKeyPool(RandomSource& random, size_t value_count) {
  const auto type = random.DrawOption<std::string>({"INTEGER", "BIGINT", "VARCHAR", "VARCHAR"});
  const auto prefix = random.DrawOption<std::string>({"k", "a key that is longer than a fingerprint "});
  ValuePool pool{type, type == "VARCHAR" ? ValueKind::kString : ValueKind::kInteger};
  for (size_t index = 0; index < value_count; ++index) {
    pool.values.push_back(type == "VARCHAR" ? prefix + std::to_string(index)
                                            : std::to_string(static_cast<int>(index) - 2));
  }
  return pool;
}

std::string FormatArray(const Strings& values) {
  return values.empty() ? "[]" : fmt::format("['{}']", fmt::join(values, "', '"));
}

class DataSetGenerator {
 public:
  DataSetGenerator(RandomSource& random, const DataSetOptions& options)
      : random_(random),
        options_(options),
        keys_(GenerateKeyPool(random, random.DrawBetween(options.IsLarge() ? options.max_part_rows / 2 : 4,
                                                         4 + options.max_part_rows))) {}

  RandomDataSet Generate() {
    const size_t organization_count = random_.DrawBetween(3, 5);
    for (size_t index = 0; index < organization_count; ++index)
      organizations_.push_back(fmt::format("o{}", index));
    const Strings parties = DrawSubset(organizations_, 3);
    result_.federation_toml =
        fmt::format("schema = 'schema.sql'\ncomputing_parties = {}\nrecipients = ['{}']\n",
                    FormatArray(parties), random_.DrawOption(organizations_));
    for (const std::string& name : organizations_)
      result_.federation_toml += fmt::format("[organizations.{}]\n", name);
    key_viewers_ =
        DrawSubset(organizations_, random_.DrawOption<size_t>({0, 0, 1, 1, 1, 2, organization_count}));
    AddTable("lookup", {});
    for (size_t index = random_.DrawBetween(2, 3); index > 0; --index) {
      const size_t owner_count = random_.DrawOption<size_t>({1, 2, 2, 3, 3});
      AddTable(fmt::format("t{}", index), options_.has_one_owner ? Strings{organizations_.front()}
                                                                 : DrawSubset(organizations_, owner_count));
    }
    return result_;
  }

 private:
  struct Column {
    RandomColumn description;
    ValuePool pool;
    bool is_nullable = false;
  };

  Strings DrawSubset(Strings options, size_t count) {
    Strings subset;
    while (subset.size() < count) {
      subset.push_back(random_.DrawOption(options));
      std::erase(options, subset.back());
    }
    return subset;
  }

  std::vector<Column> GenerateColumns() {
    std::vector<Column> columns = {{{"k", keys_.kind, true}, keys_, random_.DrawPercent(50)}};
    if (random_.DrawPercent(40))
      columns.push_back({{"k2", keys_.kind, true}, keys_, random_.DrawPercent(50)});
    for (size_t index = random_.DrawBetween(2, 4); index > 0; --index) {
      const ValuePool pool = random_.DrawOption(GetValuePools());
      columns.push_back({{fmt::format("v{}", index), pool.kind}, pool, random_.DrawPercent(60)});
    }
    return columns;
  }

  // A table without owners is public, and has every key once unless the data set is large.
  void AddTable(const std::string& name, const Strings& owners) {
    const std::vector<Column> columns = GenerateColumns();
    const bool has_unique_key = owners.empty() || random_.DrawPercent(40);
    const bool has_owner_column = !owners.empty() && random_.DrawPercent(60);
    RandomTable& table = result_.tables.emplace_back(RandomTable{name});
    Strings definitions;
    for (const auto& [description, pool, is_nullable] : columns) {
      table.columns.push_back(description);
      definitions.push_back(
          fmt::format("{} {}{}", description.name, pool.type, is_nullable ? "" : " NOT NULL"));
    }
    std::string& toml = result_.federation_toml;
    toml += fmt::format("\n[tables.{}]\n", name);
    if (has_unique_key && random_.DrawPercent(85)) toml += "unique = [['k']]\n";
    if (owners.empty()) {
      toml += "public = true\n";
      if (options_.IsLarge()) {
        AddComputedRows(name, "public", columns, kLargeLookupRows, true, "");
      } else {
        AddRows(name, "public", columns, DrawSubset(keys_.values, keys_.values.size()), "");
      }
    } else {
      toml += fmt::format("owners = {}\nallow_row_level_release = true\n", FormatArray(owners));
      AddDeclarations(columns);
    }
    Strings owner_values;
    for (const std::string& owner : owners) {
      owner_values.push_back(fmt::format("{} = {}", owner, owner.substr(1)));
      const std::string row_suffix = has_owner_column ? ", " + owner.substr(1) : "";
      if (options_.IsLarge()) {
        const size_t row_count = options_.max_part_rows / random_.DrawOption<size_t>({1, 1, 2, 20});
        AddComputedRows(name, owner, columns, row_count, has_unique_key, row_suffix);
      } else {
        AddRows(name, owner, columns, DrawKeys(has_unique_key), row_suffix);
      }
    }
    if (has_owner_column) {
      table.columns.push_back({"site", ValueKind::kInteger});
      definitions.emplace_back("site INTEGER NOT NULL");
      toml += fmt::format("owner_column = {{ name = 'site', values = {{ {} }} }}\n",
                          fmt::join(owner_values, ", "));
    }
    result_.schema_sql += fmt::format("CREATE TABLE {} ({});\n", name, fmt::join(definitions, ", "));
  }

  void AddDeclarations(const std::vector<Column>& columns) {
    std::string& toml = result_.federation_toml;
    if (random_.DrawPercent(60))
      toml += fmt::format("keys = [['k'], ['k', '{}']]\n", columns[1].description.name);
    for (const auto& [description, pool, is_nullable] : columns) {
      const std::string& name = description.name;
      if (!key_viewers_.empty() && random_.DrawPercent(description.is_key ? 85 : 15)) {
        toml += fmt::format("visible_to.{} = {}\n", name, FormatArray(key_viewers_));
      }
      if (pool.kind == ValueKind::kDyadic || (description.is_key && options_.IsLarge())) continue;
      if (random_.DrawPercent(description.is_key ? 15 : 40)) {
        toml += fmt::format("domains.{} = {}\n", name,
                            description.is_key ? "'lookup.k'" : FormatArray(pool.values));
      }
      if (pool.kind != ValueKind::kString && random_.DrawPercent(40)) {
        toml += fmt::format("ranges.{} = {}\n", name, FormatArray({pool.values.front(), pool.values.back()}));
      }
    }
  }

  Strings DrawKeys(bool are_unique) {
    const size_t row_count = random_.DrawPercent(10) ? 0 : random_.DrawBetween(1, options_.max_part_rows);
    if (are_unique) return DrawSubset(keys_.values, std::min(row_count, keys_.values.size()));
    Strings keys;
    while (keys.size() < row_count)
      keys.push_back(keys_.values[random_.DrawBelow(1 + random_.DrawBelow(keys_.values.size()))]);
    return keys;
  }

  // At most the first row has a NULL key, so that unique keys stay unique.
  void AddRows(const std::string& table, const std::string& owner, const std::vector<Column>& columns,
               const Strings& keys, const std::string& row_suffix) {
    Strings rows;
    for (const std::string& key : keys) {
      const bool has_null_key =
          rows.empty() && owner != "public" && columns[0].is_nullable && random_.DrawPercent(70);
      std::string row = has_null_key ? "NULL" : "'" + key + "'";
      for (size_t index = 1; index < columns.size(); ++index) {
        const bool is_null = columns[index].is_nullable && random_.DrawPercent(25);
        row += is_null ? ", NULL" : ", '" + random_.DrawOption(columns[index].pool.values) + "'";
      }
      rows.push_back(fmt::format("({}{})", row, row_suffix));
    }
    if (rows.empty()) return;
    result_.data_sql +=
        fmt::format("-- owner: {}\nINSERT INTO {} VALUES {};\n", owner, table, fmt::join(rows, ", "));
  }

  // Computes the rows from their indexes, because a VALUES list of that size takes seconds to parse. Some
  // columns ascend, so that the statistics of row groups differ.
  void AddComputedRows(const std::string& table, const std::string& owner, const std::vector<Column>& columns,
                       size_t row_count, bool has_unique_key, const std::string& row_suffix) {
    Strings items;
    for (const auto& [description, pool, is_nullable] : columns) {
      const bool is_unique = has_unique_key && items.empty();
      const std::string hash = fmt::format("hash(range + {})", random_.DrawBelow(UINT32_MAX));
      std::string index = random_.DrawPercent(30)
                              ? fmt::format("range * {} // {}", pool.values.size(), row_count)
                              : fmt::format("({} % {})::BIGINT", hash, pool.values.size());
      if (is_unique) index = "range";
      std::string value =
          fmt::format("{}[1 + {}]", FormatArray(description.is_key ? Strings{} : pool.values), index);
      if (description.is_key)
        value =
            pool.kind == ValueKind::kString ? fmt::format("'{}' || ({})", pool.values.front(), index) : index;
      const std::string is_null = is_unique ? "range = 7" : hash + " // 65536 % 8 = 0";
      items.push_back(is_nullable && owner != "public" ? fmt::format("if({}, NULL, {})", is_null, value)
                                                       : value);
    }
    result_.data_sql += fmt::format("-- owner: {}\nINSERT INTO {} SELECT {}{} FROM range({});\n", owner,
                                    table, fmt::join(items, ", "), row_suffix, row_count);
  }

  RandomSource& random_;
  DataSetOptions options_;
  ValuePool keys_;
  Strings organizations_;
  Strings key_viewers_;
  RandomDataSet result_;
};

}  // namespace

RandomDataSet GenerateDataSet(RandomSource& random, const DataSetOptions& options) {
  return DataSetGenerator(random, options).Generate();
}

}  // namespace tercet
