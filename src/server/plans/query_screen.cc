#include "server/plans/query_screen.h"

#include <fmt/format.h>

#include "common/threads.h"
#include "compiler/disclosures.h"
#include "compiler/search/trial.h"
#include "server/isolation/catalog_json.h"

namespace tercet {
namespace {

using nlohmann::json;

json CompileAlone(const json& request) {
  auto options = request.at("options").get<CompileOptions>();
  options.defers_plan_refusals = request.at("defers_plan_refusals");
  CompilationSize size;
  const Catalog catalog = DecodeCatalog(request.at("catalog"));
  QueryPlan query = CompileAndMeasureQuery(catalog, request.at("query").get<QueryText>(), options, size);
  if (!query.refusal && !options.defers_plan_refusals)
    query.refusal = FindExceededLimit(catalog.federation.limits, query.cost, query.steps);
  const FeedbackPlan feedback = query.feedback.value_or(FeedbackPlan());
  const std::string guard_disclosure = DescribeDetail(/*detail=*/"", options.recipient);
  return {{"refusal", query.refusal},
          {"tables", query.tables},
          {"disclosures", query.disclosures},
          {"is_detail", !query.detail.empty()},
          {"feedback_recipients", feedback.recipients},
          {"has_few_owners", feedback.few_owners_cause.has_value()},
          {"has_guard", std::ranges::count(query.disclosures, guard_disclosure) > 0},
          {"shared_rows", query.cost.shared_rows},
          {"bytes", query.cost.bytes},
          {"rounds", query.cost.rounds},
          {"constant_bytes", size.constant_bytes},
          {"operation_count", size.operation_count},
          {"gate_counts", size.gate_counts}};
}

ScreenedQuery ScreenQuery(const json& request, const std::stop_token& stop_token) {
  try {
    const json response = CallIsolatedCached(kScreenQuery, request, kCompilationLimits, stop_token);
    return {.refusal = response.at("refusal").get<std::optional<std::string>>(),
            .tables = response.at("tables").get<std::vector<std::string>>(),
            .disclosures = response.at("disclosures").get<std::vector<std::string>>(),
            .is_detail = response.at("is_detail"),
            .feedback_recipients = response.at("feedback_recipients").get<std::set<std::string>>(),
            .has_few_owners = response.at("has_few_owners"),
            .has_guard = response.at("has_guard"),
            .size = {response.at("constant_bytes"), response.at("operation_count"),
                     response.at("gate_counts").get<std::map<uint64_t, uint64_t>>()},
            .cost = {response.at("shared_rows"), response.at("bytes"), response.at("rounds")}};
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

std::optional<std::string> BatchSizeLimit::AddQuery(const CompilationSize& size) {
  if (size.constant_bytes > kMaxConstantBytes) {
    return fmt::format(
        "the query's constants and public rows need {} MiB at every node, but the limit is {} MiB; filter or "
        "aggregate the parts that read no private table, or shorten their strings",
        size.constant_bytes >> 20, kMaxConstantBytes >> 20);
  }
  CompilationSize total{total_.constant_bytes + size.constant_bytes,
                        total_.operation_count + size.operation_count, total_.gate_counts};
  total.gate_counts.insert(size.gate_counts.begin(), size.gate_counts.end());
  uint64_t gate_count = 0;
  for (const auto& [hash, circuit_gate_count] : total.gate_counts) gate_count += circuit_gate_count;
  if (total.constant_bytes <= kMaxConstantBytes &&
      (total_.operation_count == 0 ||
       (total.operation_count <= kMaxOperationCount && gate_count <= kMaxGateCount))) {
    total_ = std::move(total);
    return std::nullopt;
  }
  return fmt::format(
      "with this query, the batch has {} MiB of constants and public rows, {} operations on shares and {} "
      "circuit gates, but the limits are {} MiB, {} operations and {} gates; put the query into another "
      "batch",
      total.constant_bytes >> 20, total.operation_count, gate_count, kMaxConstantBytes >> 20,
      kMaxOperationCount, kMaxGateCount);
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
    // The cached result must not depend on the other queries.
    json& guarded_names = request["options"]["guarded_queries"] = json::array();
    if (options.guarded_queries.contains(queries[index].name)) guarded_names.push_back(queries[index].name);
    results[index] = ScreenQuery(request, stop_token);
  };
  RunInParallel(queries.size(), screen_query, kMaxIsolatedCallsPerRequest);
  return results;
}

void ScreenGuardedQueries(const Catalog& catalog, const std::vector<QueryText>& queries,
                          const CompileOptions& options, std::vector<ScreenedQuery>& results,
                          const std::stop_token& stop_token) {
  std::vector<size_t> indexes;
  std::vector<QueryText> guarded_queries;
  for (size_t index = 0; index < queries.size(); ++index) {
    if (results[index].refusal || !results[index].has_guard ||
        !options.guarded_queries.contains(queries[index].name))
      continue;
    indexes.push_back(index);
    guarded_queries.push_back(queries[index]);
  }
  if (indexes.empty()) return;
  const std::vector<ScreenedQuery> guarded = ScreenQueries(catalog, guarded_queries, options, stop_token);
  for (size_t position = 0; position < indexes.size(); ++position) {
    ScreenedQuery& result = results[indexes[position]];
    result.is_fatal = guarded[position].is_fatal;
    result.disclosures = guarded[position].disclosures;
    result.size = guarded[position].size;
    result.cost = guarded[position].cost;
    if (!guarded[position].refusal) continue;
    result.refusal =
        "the query runs only without the guard against values of single rows, so use fewer counts and sums, "
        "or let all owners run `tercet approve --allow-detail`; with the guard, " +
        *guarded[position].refusal;
  }
}

std::vector<ScreenedQuery> ScreenWithGuards(const Catalog& catalog, const std::vector<QueryText>& queries,
                                            CompileOptions options, const std::stop_token& stop_token) {
  std::vector<ScreenedQuery> results = ScreenQueries(catalog, queries, options, stop_token);
  for (const QueryText& query : queries) options.guarded_queries.insert(query.name);
  ScreenGuardedQueries(catalog, queries, options, results, stop_token);
  return results;
}

BatchPlan CompileScreenedBatch(const Catalog& catalog, std::vector<QueryText>& queries,
                               const CompileOptions& options, const std::stop_token& stop_token) {
  const std::vector<ScreenedQuery> screened = ScreenQueries(catalog, queries, options, stop_token);
  std::vector<std::optional<std::string>> refusals;
  BatchSizeLimit limit;
  for (size_t index = 0; index < queries.size(); ++index) {
    const ScreenedQuery& query = screened[index];
    // A text that is merely refused is compiled again, since advice needs it.
    if (refusals.emplace_back(query.is_fatal ? query.refusal : limit.AddQuery(query.size)))
      queries[index].sql.clear();  // keeps its index, and is refused at once
  }
  BatchPlan plan = CompileBatch(catalog, queries, options);
  for (size_t index = 0; index < queries.size(); ++index) {
    std::optional<std::string>& refusal = plan.queries.at(index).refusal;
    if (refusals[index] || !refusal) refusal = refusals[index] ? refusals[index] : screened[index].refusal;
  }
  return plan;
}

}  // namespace tercet
