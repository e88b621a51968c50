// DuckDB with the schema and the public tables' rows. It binds SQL and evaluates whatever is public.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "plan/plan.h"

namespace tercet {

// If so, PublicDatabase::EvaluatePlan cannot evaluate `plan`, although it may be public.
bool ReadsLargePublicTable(const PlanPtr& plan, const Catalog& catalog);

// Has no access to files or extensions. Caches results. Thread-safe.
class PublicDatabase {
 public:
  explicit PublicDatabase(const Catalog& catalog);
  // For a catalog without public tables. `definitions` are the statements that create its tables.
  explicit PublicDatabase(const std::string& definitions);
  ~PublicDatabase();

  // DuckDB's syntax tree of `sql`, as JSON text. Like SerializePlan, it reports errors inside the JSON.
  std::string SerializeSyntaxTree(const std::string& sql);
  // The name and the type name of each column of the SELECT statement `sql`. The names are made distinct as
  // DuckDB's COPY does. Throws UserError.
  std::vector<std::pair<std::string, std::string>> DescribeColumns(const std::string& sql);
  // DuckDB's bound, unoptimized plan of `sql`, as JSON text.
  std::string SerializePlan(const std::string& sql);
  // The rows of a plan that reads no private table, in a deterministic order. Throws UserError, also if they
  // are too many to become constants of a program, or if a table has no snapshot.
  const std::vector<SqlRow>& EvaluatePlan(const PlanPtr& plan);
  // `expression` on each of `rows`, whose values belong to `columns`. std::nullopt if any row raises an
  // error.
  std::optional<std::vector<SqlValue>> EvaluateExpression(const ExpressionPtr& expression,
                                                          const std::vector<PlanColumn>& columns,
                                                          const std::vector<SqlRow>& rows);
  // The CountConstantBytes of the cached results, and the bytes of their statements.
  uint64_t CountCachedBytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
