// Functional dependencies and distinct counts of one relation. Uniqueness, row bounds, distinct bounds and
// group sizes are all one question on this graph: which variables determine which, and how many values have
// they?
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "plan/expression.h"

namespace tercet {

inline constexpr uint64_t kUnbounded = std::numeric_limits<uint64_t>::max();

// Both saturate at kUnbounded.
uint64_t AddBounds(uint64_t left, uint64_t right);
uint64_t MultiplyBounds(uint64_t left, uint64_t right);

// Something that has one value in each row: a column, a column that was projected away, the identity of a
// contributing row, its owner, or a declared key. NULL is a value.
using Variable = size_t;
using Variables = std::vector<Variable>;

// Bounds on the number of distinct values of a variable.
struct ValueCount {
  uint64_t total = kUnbounded;
  std::map<std::string, uint64_t> by_owner;  // meaningful while the relation is local
};

struct DependencyGraph {
  struct Dependency {
    Variables determinants;
    Variables dependents;
  };

  Variable AddVariable(ValueCount count = {});
  void AddDependency(Variables determinants, Variables dependents);
  // Adds a variable that is equivalent to the combination of `members`.
  Variable AddComposite(const Variables& members, ValueCount count = {});
  // States that at most `group_size` rows agree on `key`.
  void BoundGroupSize(Variables key, ValueCount group_size);
  Variables GetVariables(const ColumnSet& column_ids) const;

  // True if rows that agree on `known` agree on `targets`.
  bool Determines(const Variables& known, const Variables& targets) const;
  // A bound on the combinations of `targets` among the rows that agree on `known`, and belong to
  // `owner_name`.
  uint64_t CountCombinations(const Variables& known, const Variables& targets,
                             const std::optional<std::string>& owner_name) const;

  std::vector<ValueCount> counts;  // by variable
  std::vector<Dependency> dependencies;
  std::map<ColumnId, Variable> columns;
  std::vector<Variables> declared_keys;  // the column variables of each key that has a manifest bound
  Variable row = 0;                      // differs between any two rows
  Variable owner = 0;                    // of the row, while the relation is local
};

}  // namespace tercet
