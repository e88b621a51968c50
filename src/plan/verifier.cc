#include "plan/verifier.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

class NodeVerifier {
 public:
  NodeVerifier(const PlanPtr& plan, const Catalog& catalog, std::string_view producer)
      : plan_(plan), catalog_(catalog), producer_(producer) {}

  void Verify() {
    Require(GetColumns(plan_).size() == plan_->columns.size(), "two outputs have the same ColumnId");
    Require(HasExpectedInputCount(), "wrong number of inputs");
    if (plan_->GetIf<Union>() == nullptr) {
      for (const PlanPtr& input : plan_->inputs) {
        for (const PlanColumn& column : input->columns) {
          Require(input_types_.emplace(column.id, &column.type).second,
                  "the inputs have a ColumnId in common");
        }
      }
    }
    for (const ExpressionPtr& expression : GetExpressions(plan_->op)) VerifyExpression(*expression);
    std::visit(*this, plan_->op);
  }

  void operator()(const Scan& scan) const {
    const auto table = catalog_.federation.tables.find(scan.table);
    Require(table != catalog_.federation.tables.end(), "unknown table");
    Require(scan.column_indexes.size() == plan_->columns.size(), "wrong number of outputs");
    for (size_t index = 0; index < scan.column_indexes.size(); ++index) {
      Require(table->second.columns.at(scan.column_indexes[index]).type == plan_->columns[index].type,
              "an output has another type than the table's column");
    }
  }
  void operator()(const Values& values) const {
    for (const SqlRow& row : values.rows) Require(row.size() == plan_->columns.size(), "wrong row length");
  }
  void operator()(const Filter& filter) const {
    Require(filter.predicate->type == kBooleanType, "the predicate is not BOOLEAN");
    VerifyPassedColumns();
  }
  void operator()(const Project& project) const { VerifyDefinitions(project.expressions, 0); }
  void operator()(const Join& join) const {
    Require(join.condition->type == kBooleanType, "the condition is not BOOLEAN");
    VerifyPassedColumns();
  }
  void operator()(const Aggregate& aggregate) const {
    VerifyDefinitions(aggregate.groups, aggregate.calls.size());
  }
  void operator()(const Window& /*window*/) const { VerifyPassedColumns(); }
  void operator()(const Sort& /*sort*/) const { VerifyPassedColumns(); }
  void operator()(const Union& /*union_all*/) const {
    for (const PlanPtr& input : plan_->inputs) {
      Require(std::ranges::equal(input->columns, plan_->columns, {}, &PlanColumn::type, &PlanColumn::type),
              "an input has other types than the union");
    }
  }

 private:
  void Require(bool condition, std::string_view problem) const {
    if (condition) return;
    FailCheck(fmt::format("invalid plan after {}: {} in\n{}", producer_, problem, GetFingerprint(plan_)));
  }

  bool HasExpectedInputCount() const {
    const size_t count = plan_->inputs.size();
    if (plan_->GetIf<Scan>() != nullptr || plan_->GetIf<Values>() != nullptr) return count == 0;
    if (plan_->GetIf<Union>() != nullptr) return count >= 1;
    return count == (plan_->GetIf<Join>() != nullptr ? 2 : 1);
  }

  void VerifyExpression(const Expression& expression) const {
    if (expression.kind == ExpressionKind::kColumn) {
      const auto type = input_types_.find(expression.column);
      Require(type != input_types_.end(), "no input has a referenced column");
      Require(*type->second == expression.type, "a column is referenced with another type");
    }
    for (size_t index = 0; index < expression.arguments.size(); ++index) {
      const Expression& argument = *expression.arguments[index];
      if (expression.kind == ExpressionKind::kCase) {
        const bool is_condition = index % 2 == 0 && index + 1 < expression.arguments.size();
        Require(argument.type == (is_condition ? kBooleanType : expression.type), "a CASE is ill typed");
      }
      VerifyExpression(argument);
    }
  }

  void VerifyDefinitions(const std::vector<ExpressionPtr>& expressions, size_t call_count) const {
    Require(expressions.size() + call_count == plan_->columns.size(), "wrong number of outputs");
    for (size_t index = 0; index < expressions.size(); ++index) {
      Require(expressions[index]->type == plan_->columns[index].type,
              "an output has another type than its expression");
    }
  }

  void VerifyPassedColumns() const {
    const std::vector<PlanColumn> expected = RebuildNode(plan_, plan_->op, plan_->inputs)->columns;
    Require(std::ranges::equal(expected, plan_->columns,
                               [](const PlanColumn& left, const PlanColumn& right) {
                                 return left.id == right.id && left.type == right.type;
                               }),
            "the outputs differ from the inputs' columns");
  }

  const PlanPtr& plan_;
  const Catalog& catalog_;
  std::string_view producer_;
  std::map<ColumnId, const SqlType*> input_types_;
};

}  // namespace

void VerifyPlan(const PlanPtr& plan, const Catalog& catalog, std::string_view producer) {
  for (const PlanPtr& node : ListNodes(plan)) NodeVerifier(node, catalog, producer).Verify();
}

}  // namespace tercet
