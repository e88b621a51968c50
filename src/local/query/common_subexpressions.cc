#include "local/query/common_subexpressions.h"

#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Each costs a nested SELECT, of which DuckDB allows a limited number.
constexpr size_t kMaxProjectionCount = 3;

// Extracts the outermost repeated subexpressions of one node.
class SubexpressionExtractor {
 public:
  SubexpressionExtractor(const PlanPtr& node, ColumnAllocator& allocator)
      : node_(node), allocator_(allocator), columns_(node->inputs[0]->columns) {}

  PlanPtr RewriteNode(size_t max_projection_count) {
    if (const auto* aggregate = node_->GetIf<Aggregate>()) {
      for (const ExpressionPtr& group : aggregate->groups) CountUses(group, true);
      for (const AggregateCall& call : aggregate->calls) {
        for (const ExpressionPtr& argument : call.arguments) CountUses(argument, call.filter == nullptr);
      }
    } else {
      for (const ExpressionPtr& expression : GetExpressions(node_->op)) CountUses(expression, true);
    }
    Operator op = MapExpressions(
        node_->op, [this](const ExpressionPtr& expression) { return ReplaceRepeated(expression); });
    if (definitions_.empty()) return node_;
    PlanPtr input = MakeProjection(node_->inputs[0], columns_, definitions_);
    if (max_projection_count > 1)
      input = SubexpressionExtractor(input, allocator_).RewriteNode(max_projection_count - 1);
    return MakeNode(std::move(op), {input}, node_->columns);
  }

 private:
  struct Uses {
    size_t count = 0;
    bool is_unconditional = false;
    ExpressionPtr column;  // once it is extracted
  };

  void CountUses(const ExpressionPtr& expression, bool is_unconditional) {
    // Some functions need an argument that DuckDB's binder can evaluate.
    if (IsColumn(expression) || GetColumns(expression).empty()) return;
    Uses& uses = uses_[GetFingerprint(expression)];
    uses.is_unconditional |= is_unconditional;
    if (uses.count++ > 0) return;
    const bool is_lazy =
        expression->kind == ExpressionKind::kCase ||
        IsCallOf(expression, {Function::kCoalesce, Function::kAnd, Function::kOr, Function::kIn});
    for (size_t index = 0; index < expression->arguments.size(); ++index)
      CountUses(expression->arguments[index],
                is_unconditional && !IsCallOf(expression, {Function::kTry}) && (index == 0 || !is_lazy));
  }

  ExpressionPtr ReplaceRepeated(const ExpressionPtr& expression) {
    const auto found = uses_.find(GetFingerprint(expression));
    if (found == uses_.end()) return expression;
    Uses& uses = found->second;
    if (uses.count == 1 || !uses.is_unconditional)
      return MapArguments(expression,
                          [this](const ExpressionPtr& argument) { return ReplaceRepeated(argument); });
    if (!uses.column) {
      uses.column = MakeColumn(columns_.emplace_back(allocator_.AllocateColumn(expression->type)));
      definitions_[uses.column->column] = expression;
    }
    return uses.column;
  }

  const PlanPtr node_;
  ColumnAllocator& allocator_;
  std::map<std::string, Uses> uses_;  // by fingerprint
  std::vector<PlanColumn> columns_;   // of the new Project
  Substitution definitions_;
};

}  // namespace

PlanPtr ExtractCommonSubexpressions(const PlanPtr& node, ColumnAllocator& allocator) {
  return SubexpressionExtractor(node, allocator).RewriteNode(kMaxProjectionCount);
}

}  // namespace tercet
