#include "plan/substitution_size.h"

#include <algorithm>

#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr size_t kMaxCopiedNodeCount = 1'000;

size_t CountNodes(const ExpressionPtr& expression) {
  size_t count = 1;
  for (const ExpressionPtr& argument : expression->arguments) count += CountNodes(argument);
  return count;
}

void CountReferences(const ExpressionPtr& expression, std::map<ColumnId, size_t>& counts) {
  if (IsColumn(expression)) ++counts[expression->column];
  for (const ExpressionPtr& argument : expression->arguments) CountReferences(argument, counts);
}

}  // namespace

bool CanSubstitute(const std::vector<ExpressionPtr>& expressions, const Substitution& definitions) {
  return std::ranges::all_of(expressions, [&](const ExpressionPtr& expression) {
    std::map<ColumnId, size_t> reference_counts;
    CountReferences(expression, reference_counts);
    size_t added_count = 0;
    size_t max_definition_size = 0;
    for (const auto& [column, reference_count] : reference_counts) {
      if (!definitions.contains(column)) continue;
      const size_t definition_size = CountNodes(definitions.at(column)) - 1;
      added_count += reference_count * definition_size;
      max_definition_size = std::max(max_definition_size, definition_size);
    }
    return added_count <= max_definition_size + kMaxCopiedNodeCount;
  });
}

}  // namespace tercet
