#include <gmock/gmock.h>

#include "compiler/compiler.h"
#include "tests/compiler/support/sql_corpus.h"

namespace tercet {
namespace {

size_t CountRelations(const std::vector<std::string>& select_lists) {
  std::vector<QueryText> queries;
  queries.reserve(select_lists.size());
  for (const std::string& select_list : select_lists)
    queries.push_back({select_list, "SELECT " + select_list + " FROM events"});
  const BatchPlan plan = CompileBatch(GetSqlDataSet("boundaries").catalog, queries, {.recipient = "office"});
  std::set<size_t> relations;
  for (const Operation& operation : plan.program.operations) {
    const auto* input = std::get_if<operation::Input>(&operation.parameters);
    if (input == nullptr) continue;
    if (const auto* column = std::get_if<ColumnInput>(&plan.inputs[input->input_id]))
      relations.insert(column->relation);
  }
  return relations.size();
}

TEST(RelationMergingTest, ComputesTheColumnsOfOneTableTogether) {
  EXPECT_EQ(CountRelations({"sum(id), min(id), max(d)"}), 1);
}

TEST(RelationMergingTest, SeparatesColumnsWhoseErrorsFailDifferentQueries) {
  EXPECT_EQ(CountRelations({"sum(id), min(id), max(d)", "sum(id), sum(id * id), min(d)"}), 3);
}

}  // namespace
}  // namespace tercet
