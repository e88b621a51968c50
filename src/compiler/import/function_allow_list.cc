#include "compiler/import/function_allow_list.h"

#include <set>
#include <string_view>

#include "compiler/import/bound_json.h"

namespace tercet::importer {

Function ResolveScalarFunction(const std::string& name) {
  static const std::set<std::string_view> kVolatileNames = {"random",
                                                            "setseed",
                                                            "uuid",
                                                            "uuidv4",
                                                            "uuidv7",
                                                            "gen_random_uuid",
                                                            "now",
                                                            "today",
                                                            "get_current_time",
                                                            "get_current_timestamp",
                                                            "transaction_timestamp",
                                                            "nextval",
                                                            "currval",
                                                            "version"};
  if (const auto function = FindFunction(FunctionKind::kScalar, name)) return *function;
  if (kVolatileNames.contains(name) || name.starts_with("current_")) {
    RefuseConstruct("function " + name + ", which is volatile or depends on the clock or the session,",
                    "every organization must compute the same value, so write it as a literal");
  }
  RefuseConstruct("function " + name, "use the scalar functions that docs/sql.md lists");
}

void CheckArguments(Function function, const std::vector<ExpressionPtr>& arguments) {
  constexpr int kMaxCount = 1000;
  if (function == Function::kAge && arguments.size() == 1)
    RefuseConstruct("age with one argument, which depends on the clock,", "pass both dates");
  if (function != Function::kRepeat && function != Function::kLpad && function != Function::kRpad) return;
  const Expression& count = *arguments.at(1);
  if (count.kind != ExpressionKind::kConstant || count.value > SqlValue(BigInt(kMaxCount))) {
    RefuseConstruct("function " + GetFunctionName(function) + " with a variable or large count",
                    "pass a constant of at most " + std::to_string(kMaxCount));
  }
}

Function ResolveAggregateFunction(const std::string& name) {
  if (const auto function = FindFunction(FunctionKind::kAggregate, name)) return *function;
  if (name.starts_with("approx_") || name == "reservoir_quantile") {
    RefuseConstruct("aggregate " + name + ", whose result is an estimate,",
                    "use count(DISTINCT x) or quantile_disc(x, fraction)");
  }
  RefuseConstruct("aggregate " + name, "use the aggregates that docs/sql.md lists");
}

}  // namespace tercet::importer
