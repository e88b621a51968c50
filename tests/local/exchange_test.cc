#include "local/exchange.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "common/error.h"

namespace tercet {
namespace {

constexpr size_t kOutputCount = 4;

TEST(ExchangeTest, PreservesValuesOfEveryType) {
  const TemporaryDirectory directory;
  // The small limit makes both sides write several files.
  TaskDatabase database(directory.GetPath(), {}, {.memory_bytes = 32 << 20});
  DuckDbConnection& connection = database.GetConnection();
  connection.Execute(R"(CREATE TABLE sent AS SELECT i,
      CASE i WHEN 3000 THEN 1::HUGEINT << 126 WHEN 9000 THEN -1000000000000000000 ELSE nullif(i - 5, 9) END AS wide,
      if(i = 5000, 10000000000, -i / 8)::DECIMAL(38,8) AS total, (i / 1e9)::DECIMAL(38,30) AS fraction,
      ~i::UHUGEINT AS wide_unsigned, ~i::UBIGINT AS unsigned, nullif(i % 3, 2)::BOOLEAN AS flag,
      ['nan', '-inf', '0.1'][i % 4]::DOUBLE AS ratio, ['infinity', '1969-12-31'][i % 3]::DATE AS day,
      to_months(i::INTEGER) AS period, repeat(nullif(i, 7) || 'ä', i % 50) AS text
      FROM range(20000) AS t(i))");
  const RowSet schema = connection.QueryRows("FROM sent LIMIT 0");
  std::vector<NamedColumn> columns;
  columns.reserve(schema.column_names.size());
  for (size_t index = 0; index < schema.column_names.size(); ++index)
    columns.push_back({schema.column_names[index], schema.column_types[index]});
  ExchangeWriter writer(database);
  writer.SendRows("hashed", "sent", columns, "i % 3", {0, kOutputCount});
  writer.SendRows("counted", "sent", {}, "", {0, kOutputCount});

  for (size_t output = 0; output < kOutputCount; ++output) {
    const std::filesystem::path path = database.MakeTemporaryPath();
    BundleWriter bundle(path);
    writer.WriteSections(output, bundle);
    bundle.FinishFile({});
    ExchangeReader reader(database);
    reader.DeclareChannel("hashed", columns);
    reader.DeclareChannel("counted", {});
    VisitBundle(path, [&](const std::string& name, std::string content) {
      reader.AddSection(name, std::move(content));
    });
    reader.WriteFiles();
    const auto read_texts = [&](const std::string& source) {
      return connection.QueryRows(fmt::format("SELECT COLUMNS(*)::VARCHAR FROM {} ORDER BY 1", source)).rows;
    };
    EXPECT_TRUE(read_texts(reader.GetSource("hashed")) ==
                read_texts(fmt::format("sent WHERE i % 3 = {}", output)));
    EXPECT_THAT(read_texts(reader.GetSource("counted")), testing::SizeIs(20000));
  }
}

TEST(ExchangeTest, DetectsChangedTemporaryFiles) {
  const TemporaryDirectory directory;
  const TemporaryDirectory output_directory;
  TaskDatabase database(directory.GetPath(), {});
  const std::vector<NamedColumn> columns = {{"range", kBigintType}};
  ExchangeWriter writer(database);
  writer.SendRows("rows", "range(1000)", columns, "", {0, 1});
  const std::filesystem::path path = output_directory.GetPath() / "bundle";
  BundleWriter bundle(path);
  writer.WriteSections(0, bundle);
  bundle.FinishFile({});
  ExchangeReader reader(database);
  reader.DeclareChannel("rows", columns);
  VisitBundle(path, [&](const std::string& name, std::string content) {
    reader.AddSection(name, std::move(content));
  });
  reader.WriteFiles();
  reader.VerifyFiles();

  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.GetPath())) {
    if (!entry.is_regular_file()) continue;
    std::string content = ReadFile(entry.path());
    content[content.size() / 2] ^= 1;
    std::ofstream(entry.path(), std::ios::binary) << content;
  }
  BundleWriter second_bundle(output_directory.GetPath() / "second");
  EXPECT_THROW(writer.WriteSections(0, second_bundle), EnvironmentError);
  EXPECT_THROW(reader.VerifyFiles(), EnvironmentError);
}

TEST(ExchangeTest, LimitsTheSentBytes) {
  const TemporaryDirectory directory;
  TaskDatabase database(directory.GetPath(), {}, {.spill_bytes = 100'000});
  const std::optional<QueryError> error = database.CatchQueryError([&] {
    ExchangeWriter(database).SendRows("rows", "(SELECT repeat(range::VARCHAR, 1000) AS text FROM range(100))",
                                      {{"text", kVarcharType}}, "", {0, 1});
  });
  EXPECT_TRUE(error.value().is_limit_exceeded);
}

}  // namespace
}  // namespace tercet
