#include "plan/visibility_verifier.h"

#include <fmt/format.h>

#include "catalog/publisher_copy.h"
#include "common/error.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

bool IsPerOwner(const PlanPtr& plan) {
  const auto* aggregate = plan->GetIf<Aggregate>();
  const auto* window = plan->GetIf<Window>();
  return (aggregate != nullptr && aggregate->is_per_owner) || (window != nullptr && window->is_per_owner);
}

// A publisher's copy counts as its public table.
ScannedColumns ListSchemaColumns(const PlanPtr& plan) {
  ScannedColumns schema_columns;
  for (auto& [name, columns] : ListScannedColumns(plan))
    schema_columns[GetSchemaTableName(name)].merge(columns);
  return schema_columns;
}

}  // namespace

void VerifyVisibility(const PlanPtr& original, const PlanPtr& rewritten, PlanAnalyzer& analyzer,
                      std::string_view producer) {
  const auto fail = [&](const std::string& problem) {
    FailCheck(fmt::format("invalid plan after {}: {}", producer, problem));
  };
  const ScannedColumns approved = ListSchemaColumns(original);
  for (const auto& [name, columns] : ListSchemaColumns(rewritten)) {
    if (!approved.contains(name)) fail("it reads the further table " + name);
    const TableDefinition& table = analyzer.GetCatalog().federation.tables.at(name);
    for (const size_t column : columns) {
      const bool is_owner_column = table.owner_column && table.owner_column->column == column;
      if (!is_owner_column && !approved.at(name).contains(column))
        fail(fmt::format("it reads the further column {}.{}", name, table.columns[column].name));
    }
  }
  for (const PlanPtr& node : ListNodes(rewritten)) {
    if (IsPerOwner(node) && analyzer.GetPlacement(node->inputs.front()).placement == Placement::kSecret)
      fail("an operator of each owner reads secret rows");
  }
}

}  // namespace tercet
