// Facts about each node of a plan that follow from public metadata alone.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "plan/plan.h"
#include "plan/value_bounds.h"

namespace tercet {

class PublicDatabase;
struct RelationSignature;

enum class Placement {
  kPublic,  // reads no private table
  kLocal,   // equals the union of its results at each owner, where other owners' parts are empty
  kSecret,
};

// An owner column's one value at each owner. The values are pairwise distinct.
using OwnerValues = std::map<std::string, SqlValue>;
using BoundsByColumn = std::map<ColumnId, ValueBounds>;

struct NodePlacement {
  Placement placement = Placement::kPublic;
  std::set<std::string> owners;                   // of the private tables below
  std::map<ColumnId, OwnerValues> owner_columns;  // kLocal only
  // kLocal only: the node can output rows on empty private tables, so only its one owner may evaluate it.
  bool has_rows_without_input = false;
};

struct ColumnProperties {
  // In a secret node, exact arithmetic never overflows, so the range may exceed that of the type.
  ValueBounds bounds;
  // kLocal only: the column's one value at each owner, if it is an owner column.
  std::optional<OwnerValues> owner_values;
  // The organizations that annotations allow to see the column, given all that affects it (I3).
  std::set<std::string> visible_to;
};

struct PlanProperties {
  Placement placement = Placement::kPublic;
  std::set<std::string> owners;  // of the private tables below
  std::map<ColumnId, ColumnProperties> columns;
};

// Columns of one table, in the order of the columns that were traced to them.
struct KeyOrigin {
  std::string table;
  std::vector<size_t> column_indexes;

  auto operator<=>(const KeyOrigin&) const = default;
};

// Computes and caches properties. `owner` restricts a question about a kLocal node to that owner's rows.
// NULLs count as equal throughout. Bounds saturate at UINT64_MAX.
class PlanAnalyzer {
 public:
  PlanAnalyzer(const Catalog& catalog, PublicDatabase& database);
  ~PlanAnalyzer();

  // With the tables of AddPublisherCopies.
  const Catalog& GetCatalog() const;
  PublicDatabase& GetDatabase() const;

  const PlanProperties& GetProperties(const PlanPtr& plan);
  // Parts of GetProperties that are cheaper to compute.
  const NodePlacement& GetPlacement(const PlanPtr& plan);
  const BoundsByColumn& GetColumnBounds(const PlanPtr& plan);
  // The bounds of `expression` on the rows of `input`, evaluated where `input` is placed.
  ValueBounds GetBounds(const PlanPtr& input, const ExpressionPtr& expression);
  uint64_t GetRowBound(const PlanPtr& plan, const std::optional<std::string>& owner = std::nullopt);
  uint64_t GetDistinctBound(const PlanPtr& plan, const ColumnSet& columns,
                            const std::optional<std::string>& owner = std::nullopt);
  // A bound on the number of rows that agree on `columns`.
  uint64_t GetGroupSizeBound(const PlanPtr& plan, const ColumnSet& columns,
                             const std::optional<std::string>& owner = std::nullopt);
  // True if rows that agree on `determinants` agree on `dependents`.
  bool IsDetermined(const PlanPtr& plan, const ColumnSet& determinants, const ColumnSet& dependents);
  // True if no two rows agree on `columns`.
  bool IsUnique(const PlanPtr& plan, const ColumnSet& columns);
  // kLocal only: true if no two rows of one owner agree on `columns`.
  bool IsUniquePerOwner(const PlanPtr& plan, const ColumnSet& columns);
  // kLocal only: private tables such that each row's values of `columns` occur, unchanged and together, in
  // a row of the same owner's part of one of them. Sorted and distinct. Empty if there are no such tables.
  std::vector<KeyOrigin> TraceOrigins(const PlanPtr& plan, const std::vector<ColumnId>& columns);
  // kLocal and kPublic only: the names by which Catalog::size_bounds refers to the rows and columns of
  // `plan`.
  const RelationSignature& GetSignature(const PlanPtr& plan);

 private:
  struct State;
  std::unique_ptr<const Catalog> extended_catalog_;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
