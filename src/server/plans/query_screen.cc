#include "server/plans/query_screen.h"

#include <fmt/format.h>

#include "common/threads.h"
#include "server/isolation/catalog_json.h"

namespace tercet {
namespace {

using nlohmann::json;

json CompileAlone(const json& request) {
  auto options = request.at("options").get<CompileOptions>();
  options.defers_plan_refusals = request.at("defers_plan_refusals");
  const QueryPlan query =
      CompileBatch(DecodeCatalog(request.at("catalog")), {request.at("query").get<QueryText>()}, options)
          .queries.at(0);
  const FeedbackPlan feedback = query.feedback.value_or(FeedbackPlan());
  return {{"refusal", query.refusal},
          {"tables", query.tables},
          {"disclosures", query.disclosures},
          {"is_detail", !query.detail.empty()},
          {"feedback_recipients", feedback.recipients},
          {"has_few_owners", feedback.few_owners_cause.has_value()}};
}

ScreenedQuery ScreenQuery(const json& request, const std::stop_token& stop_token) {
  try {
    const json response = CallIsolatedCached(kScreenQuery, request, kCompilationLimits, stop_token);
    return {.refusal = response.at("refusal").get<std::optional<std::string>>(),
            .tables = response.at("tables").get<std::vector<std::string>>(),
            .disclosures = response.at("disclosures").get<std::vector<std::string>>(),
            .is_detail = response.at("is_detail"),
            .feedback_recipients = response.at("feedback_recipients").get<std::set<std::string>>(),
            .has_few_owners = response.at("has_few_owners")};
  } catch (const IsolatedCallError& error) {
    return {.refusal = DescribeFatalQuery(error), .is_fatal = true};
  }
}

}  // namespace

const IsolatedFunction kScreenQuery{"screen_query", CompileAlone};

std::string DescribeFatalQuery(const IsolatedCallError& error) {
  return fmt::format(
      "compiling the query {}; simplify its patterns, constants and repeated expressions, or split it",
      error.what());
}

std::vector<ScreenedQuery> ScreenQueries(const Catalog& catalog, const std::vector<QueryText>& queries,
                                         const CompileOptions& options, const std::stop_token& stop_token) {
  const json common_fields = {{"catalog", EncodeCatalog(catalog)},
                              {"options", options},
                              {"defers_plan_refusals", options.defers_plan_refusals}};
  std::vector<ScreenedQuery> results(queries.size());
  const auto screen_query = [&](size_t index) {
    json request = common_fields;
    request["query"] = queries[index];
    results[index] = ScreenQuery(request, stop_token);
  };
  RunInParallel(queries.size(), screen_query, kMaxIsolatedCallsPerRequest);
  return results;
}

BatchPlan CompileScreenedBatch(const Catalog& catalog, std::vector<QueryText>& queries,
                               const CompileOptions& options, const std::stop_token& stop_token) {
  const std::vector<ScreenedQuery> screened = ScreenQueries(catalog, queries, options, stop_token);
  for (size_t index = 0; index < queries.size(); ++index) {
    if (screened[index].is_fatal) queries[index].sql.clear();  // keeps its index, and is refused at once
  }
  BatchPlan plan = CompileBatch(catalog, queries, options);
  for (size_t index = 0; index < queries.size(); ++index) {
    if (screened[index].is_fatal) plan.queries.at(index).refusal = screened[index].refusal;
  }
  return plan;
}

}  // namespace tercet
