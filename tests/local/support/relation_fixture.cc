#include "tests/local/support/relation_fixture.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "compiler/import/importer.h"
#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"
#include "tests/local/support/example_federation.h"

namespace tercet {
namespace {

constexpr size_t kWorkerCount = 4;
constexpr size_t kThreadCount = 4;

const std::string kSchema = R"(
  CREATE TABLE rates (currency VARCHAR NOT NULL, rate DECIMAL(8,4) NOT NULL);
  CREATE TABLE loans (id BIGINT NOT NULL, customer VARCHAR, currency VARCHAR, amount DECIMAL(18,2),
                      days INTEGER, code VARCHAR, weight DOUBLE);
  CREATE TABLE trades (id BIGINT NOT NULL, customer VARCHAR, currency VARCHAR NOT NULL, amount DECIMAL(18,2));
  CREATE TABLE payments (loan BIGINT, units HUGEINT);
  CREATE TABLE balances (bank SMALLINT NOT NULL, loan BIGINT NOT NULL, day DATE, amount DECIMAL(12,2));
  CREATE TABLE capital (total DECIMAL(18,2));
  CREATE TABLE register (customer VARCHAR, sector VARCHAR);
)";

const std::string kDeclarations = R"(
  [tables.rates]
  public = true
  unique = [["currency"]]
  [tables.loans]
  owners = ["a"]
  keys = [["customer"]]
  domains.currency = "rates.currency"
  [tables.trades]
  owners = ["a"]
  keys = [["customer"]]
  domains.currency = "rates.currency"
  [tables.payments]
  owners = ["a"]
  [tables.balances]
  owners = ["a"]
  owner_column = { name = "bank", values = { a = 3 } }
  keys = [["loan"]]
  [tables.capital]
  owners = ["a"]
  [tables.register]
  owners = ["b"]
)";

const std::vector<std::pair<std::string, std::string>> kData = {
    {"rates", "VALUES ('EUR', 1), ('USD', 0.9), ('JPY', 0.0061), ('CHF', 1.1)"},
    {"loans",
     "SELECT i, 'customer number ' || nullif(hash(i) % 700, 0), ['EUR', 'USD', 'JPY'][i % 4], "
     "nullif(hash(i, 1) % 900, 3)::INTEGER / 4 - 50, hash(i, 2) % 200, if(i = 4321, 'x', (i % 9)::VARCHAR), "
     "i % 64 / 8 FROM range(9000) AS t(i)"},
    {"trades",
     "SELECT i, 'customer number ' || nullif(400 + hash(i, 3) % 600, 500), ['EUR', 'USD', 'JPY'][i % 3 + 1], "
     "i / 2 FROM range(4500) AS t(i)"},
    {"payments", "SELECT nullif(hash(i, 4) % 3000, 1), (1::HUGEINT << 100) + i FROM range(8500) AS t(i)"},
    {"balances",
     "SELECT 3, i % 900, DATE '2026-01-31' + 30 * nullif(i // 900, 2)::INTEGER, hash(i, 5) % 999 / 4 FROM "
     "range(4400) AS t(i)"},
    {"capital", "VALUES (1000)"}};

ValueBounds GetTypeBounds(const SqlType& type) {
  return {.range = IsExactType(type) ? GetTypeRange(type) : Range{}, .max_length = 24};
}

}  // namespace

RelationFixture::RelationFixture()
    : federation_(MakeFederation(kSchema, kDeclarations), kWorkerCount, kThreadCount),
      reference_(DuckDbDatabase()) {
  reference_.Execute(kSchema);
  for (const auto& [table, query] : kData) SetRows(table, query);
  database_ = std::make_unique<PublicDatabase>(federation_.GetCatalog());
}

void RelationFixture::SetRows(const std::string& table, const std::string& query) {
  federation_.AddQuery(table, "a", query);
  reference_.Execute(fmt::format("DELETE FROM {0}; INSERT INTO {0} {1}", table, query));
}

PlanPtr RelationFixture::ImportPlan(const std::string& sql) {
  const PlanPtr plan = ImportQuery(*database_, federation_.GetCatalog(), sql).root;
  return PruneColumns(plan, GetColumnIds(plan->columns));
}

size_t RelationBatch::AddQuery(const std::string& sql, size_t key_count, const std::string& keys_sql,
                               Shape shape) {
  const PlanPtr relation = fixture_.ImportPlan(sql);
  const PlanPtr key_source = keys_sql.empty() ? relation : fixture_.ImportPlan(keys_sql);
  const std::vector<PlanColumn> key_columns(key_source->columns.begin(),
                                            key_source->columns.begin() + key_count);
  Aggregate distinct;
  for (const PlanColumn& column : key_columns) distinct.groups.push_back(MakeColumn(column));
  const size_t layout = plan_.layouts.size();
  const size_t index = plan_.relations.size();
  plan_.relations.push_back({relation, key_count});
  plan_.relations.push_back({MakeNode(distinct, {key_source}, key_columns), key_count});
  plan_.layouts.push_back({"a", index + 1, shape});
  queries_.push_back({plan_.inputs.size(), plan_.inputs.size() + 1, relation->columns.size(), shape});
  plan_.inputs.emplace_back(ErrorInput{layout, {index}});
  const auto add_column = [&](const ExpressionPtr& value) {
    plan_.inputs.emplace_back(
        ColumnInput{layout, index, MakeBoolean(true), value, GetTypeBounds(value->type)});
  };
  add_column(MakeBoolean(true));
  for (const PlanColumn& column : relation->columns) {
    add_column(MakePredicate(Function::kIsNotNull, {MakeColumn(column)}));
    add_column(MakeColumn(column));
  }
  return queries_.size() - 1;
}

std::vector<size_t> RelationBatch::GetInputIds() const {
  std::vector<size_t> input_ids(plan_.inputs.size());
  std::iota(input_ids.begin(), input_ids.end(), 0);
  return input_ids;
}

QueryJob RelationBatch::MakeJob(const QueryJobOptions& options) const {
  const TestFederation& federation = fixture_.GetFederation();
  return {plan_, GetInputIds(), federation.GetCatalog(), "a", federation.GetSnapshots("a"), options};
}

void RelationBatch::Run(const QueryJobOptions& options) {
  inputs_.emplace(fixture_.GetFederation(), plan_, GetInputIds(), options);
}

std::vector<SqlRow> RelationBatch::GetRows(size_t query) const {
  const QueryInputs& ids = queries_.at(query);
  std::vector<SqlRow> rows;
  for (size_t partition = 0; partition < ids.shape.partition_count; ++partition) {
    std::vector<SqlRow> padded_rows(ids.shape.row_count);
    const ClearColumn presence = inputs_->GetInput(ids.presence, partition, 1);
    for (size_t column = 0; column < ids.column_count; ++column) {
      const size_t value_id = ids.presence + 2 * column + 2;
      const auto& input = std::get<ColumnInput>(plan_.inputs[value_id]);
      const ClearColumn not_null = inputs_->GetInput(value_id - 1, partition, 1);
      const ClearColumn values = inputs_->GetInput(
          value_id, partition, GetEncodedRange(input.value->type, input.bounds).GetBitWidth());
      for (size_t row = 0; row < padded_rows.size(); ++row) {
        if (presence.limbs[row] == 0) continue;
        padded_rows[row].push_back(not_null.limbs[row] != 0
                                       ? DecodeValue(values.GetValue(row), input.value->type, input.bounds)
                                       : SqlValue{});
      }
    }
    std::ranges::copy_if(padded_rows, std::back_inserter(rows),
                         [](const SqlRow& row) { return !row.empty(); });
  }
  return rows;
}

size_t RelationBatch::CountFailedPartitionsWithRows(size_t query) const {
  const QueryInputs& ids = queries_.at(query);
  size_t partition_count = 0;
  for (size_t partition = 0; partition < ids.shape.partition_count; ++partition) {
    const bool has_error = inputs_->GetInput(ids.error, partition, kErrorClassCount).limbs[0] != 0;
    const bool has_rows = std::ranges::count(inputs_->GetInput(ids.presence, partition, 1).limbs, 1) > 0;
    partition_count += has_error && has_rows ? 1 : 0;
  }
  return partition_count;
}

uint64_t RelationBatch::GetErrorWord(size_t query) const {
  uint64_t word = 0;
  for (size_t partition = 0; partition < queries_.at(query).shape.partition_count; ++partition) {
    word |= inputs_->GetInput(queries_[query].error, partition, kErrorClassCount).limbs[0];
  }
  return word;
}

}  // namespace tercet
