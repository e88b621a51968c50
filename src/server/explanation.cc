#include "server/explanation.h"

#include <algorithm>

#include "common/text_table.h"
#include "compiler/explain.h"
#include "server/request_validation.h"

namespace tercet {

Explanation ExplainQueries(const Catalog& catalog, const std::vector<QueryText>& queries,
                           const std::string& recipient, bool is_json, bool includes_advice) {
  ValidateQueries(queries);
  const CompileOptions options{.recipient = ResolveRecipient(catalog.federation, recipient)};
  const BatchPlan plan = CompileBatch(catalog, queries, options);
  AdviceByQuery advice;
  for (size_t index = 0; includes_advice && index < queries.size(); ++index)
    advice[queries[index].name] = AdviseDeclarations(catalog, queries[index], plan.queries[index], options);
  return {
      EscapeControlCharacters((is_json ? FormatPlanJson : FormatPlanText)(catalog, plan, advice), "\n\t"),
      std::ranges::any_of(plan.queries, [](const QueryPlan& query) { return query.refusal.has_value(); })};
}

}  // namespace tercet
