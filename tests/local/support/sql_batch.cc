#include "tests/local/support/sql_batch.h"

#include "tests/local/support/batch_inputs.h"

namespace tercet {

void AddSnapshots(const SqlDataSet& data_set, TestFederation& federation) {
  for (const auto& [table, rows] : data_set.catalog.public_rows) federation.AddRows(table, "", rows);
  for (const auto& [table, parts] : data_set.parts) {
    for (const auto& [owner, part] : parts) federation.AddRows(table, owner, part.rows);
  }
}

std::vector<SqlResult> RunSqlBatch(const TestFederation& federation, const Catalog& catalog,
                                   const std::vector<std::string>& queries, CompileOptions options) {
  std::vector<QueryText> texts;
  texts.reserve(queries.size());
  for (const std::string& sql : queries) texts.push_back({"q" + std::to_string(texts.size()), sql});
  options.recipient = catalog.federation.recipients.front();
  const BatchPlan plan = CompileBatch(catalog, texts, options);
  const HarnessResult run = RunProgram(plan.program, BatchInputs(federation, plan).GetProvider());
  std::vector<SqlResult> results;
  results.reserve(queries.size());
  for (const QueryPlan& query : plan.queries) {
    results.push_back({query.refusal,
                       query.refusal ? Answer() : DecodeAnswer(query.columns, run.outputs.at(query.output))});
  }
  return results;
}

}  // namespace tercet
