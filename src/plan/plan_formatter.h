// Formats plans and expressions for people: explain output, error messages and plan tests.
#pragma once

#include <map>
#include <string>

#include "catalog/federation.h"
#include "plan/plan.h"

namespace tercet {

// Display names. A column without one is shown as "#" followed by its ID.
using ColumnNames = std::map<ColumnId, std::string>;

// Names each column of `plan` and its descendants after its definition, such as "loans.amount" or
// "sum(loans.amount)". A column whose definition is long gets no name.
ColumnNames InferColumnNames(const PlanPtr& plan, const Federation& federation);

// One line, such as "(#1 + 2) * #3".
std::string FormatExpression(const ExpressionPtr& expression, const ColumnNames& names = {});
// One line for the root of `plan`, such as "Join left ON #1 = #4".
std::string FormatNode(const PlanPtr& plan, const ColumnNames& names = {});
// One line per node, with inputs indented by two spaces. A node with several parents is expanded once.
std::string FormatPlan(const PlanPtr& plan, const ColumnNames& names = {});

}  // namespace tercet
