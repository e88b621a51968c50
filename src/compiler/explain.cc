#include "compiler/explain.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <span>
#include <utility>

#include "mpc/clear_column.h"

namespace tercet {
namespace {

using Json = nlohmann::ordered_json;

struct StageSummary {
  std::vector<std::string> queries;  // that need the stage
  std::set<std::string> suppliers;
  std::set<size_t> source_stages;
  uint64_t shared_rows = 0;  // that owners supply to it
};

std::vector<StageSummary> SummarizeStages(const BatchPlan& plan) {
  const Program& program = plan.program;
  std::vector<StageSummary> summaries(program.stages.size());
  for (size_t stage = 0; stage < summaries.size(); ++stage) {
    std::set<size_t> layouts;
    for (const StageInput& input : program.stages[stage].inputs) {
      if (input.source != StageInput::Source::kSupplier) {
        summaries[stage].source_stages.insert(input.source_stage);
        continue;
      }
      summaries[stage].suppliers.insert(GetSupplier(plan, input.input_id));
      if (const auto* column = std::get_if<ColumnInput>(&plan.inputs[input.input_id]))
        layouts.insert(column->layout);
    }
    for (const size_t layout : layouts)
      summaries[stage].shared_rows += plan.layouts[layout].shape.GetTotalRowCount();
  }
  for (const QueryPlan& query : plan.queries) {
    if (query.refusal) continue;
    std::set<size_t> pending;
    for (const size_t output : ListOutputs(query)) pending.insert(program.outputs[output].stage);
    while (!pending.empty()) {
      StageSummary& summary = summaries[pending.extract(std::prev(pending.end())).value()];
      summary.queries.push_back(query.name);
      pending.insert(summary.source_stages.begin(), summary.source_stages.end());
    }
  }
  return summaries;
}

// The padded keys that other owners send to the builders of hybrid indexes. Each column has whole limbs.
uint64_t CountKeyBytes(const BatchPlan& plan) {
  std::set<size_t> used_indexes;
  for (const ValueId value : ListInputs(plan.program)) {
    const size_t input_id = std::get<operation::Input>(plan.program.operations[value].parameters).input_id;
    if (const auto* input = std::get_if<IndexInput>(&plan.inputs[input_id]))
      used_indexes.insert(input->index);
  }
  uint64_t byte_count = 0;
  for (const size_t index : used_indexes) {
    for (const HybridIndex::Part& part : plan.hybrid_indexes[index].parts) {
      const RowLayout& layout = plan.layouts[part.layout];
      if (layout.owner == plan.hybrid_indexes[index].organization) continue;
      for (const size_t bit_width : part.bit_widths)
        byte_count += layout.shape.GetTotalRowCount() * ClearColumn::MakeZeros(1, bit_width).limbs.size() *
                      sizeof(uint64_t);
    }
  }
  return byte_count;
}

// Indents the first line of `text` by two spaces, and the others by six.
std::string Indent(std::string_view text) {
  std::string indented;
  for (const auto line : std::views::split(text, '\n')) {
    if (!line.empty())
      indented +=
          fmt::format("{:{}}{}\n", "", indented.empty() ? 2 : 6, std::string_view(line.begin(), line.end()));
  }
  return indented;
}

// The bytes and the padded rows in two columns, then the description and the steps, indented by the depth.
std::string FormatOperator(const PhysicalOperator& node) {
  constexpr std::string_view kLineFormat = "{:>9} {:>16}  {:{}}{}\n";
  std::string text = fmt::format(kLineFormat, FormatBytes(node.bytes), fmt::format("{} rows", node.row_count),
                                 "", 2 * node.depth, node.description);
  std::map<std::string, size_t> step_counts;
  for (const std::string& step : node.steps) ++step_counts[step];
  for (std::string step : node.steps) {
    const size_t count = std::exchange(step_counts.at(step), 0);
    if (count == 0) continue;
    if (count > 1) step += fmt::format(" ({} times)", count);
    for (const auto line : std::views::split(step, '\n')) {
      if (!line.empty())
        text += fmt::format(kLineFormat, "", "", "", 2 * node.depth,
                            "| " + std::string(line.begin(), line.end()));
    }
  }
  return text;
}

Json ConvertOperators(const QueryPlan& query) {
  Json nodes = Json::array();
  for (const auto& [depth, description, steps, row_count, bytes] : query.operators)
    nodes.push_back({{"depth", depth},
                     {"operator", description},
                     {"steps", steps},
                     {"rows", row_count},
                     {"bytes", bytes}});
  return nodes;
}

std::string FormatQuery(const QueryPlan& query) {
  if (query.refusal) return fmt::format("{}: refused\n{}", query.name, Indent(*query.refusal));
  std::string text = fmt::format("{}: {}\n", query.name, FormatCost(query.cost));
  for (const PhysicalOperator& node : query.operators) text += FormatOperator(node);
  for (const std::string& disclosure : query.disclosures) text += Indent("discloses: " + disclosure);
  return text;
}

std::span<const DeclarationAdvice> GetAdvice(const AdviceByQuery& advice, const QueryPlan& query) {
  const auto found = advice.find(query.name);
  return found == advice.end() ? std::span<const DeclarationAdvice>() : found->second;
}

std::string FormatAdvice(const DeclarationAdvice& advice, const QueryPlan& query) {
  const std::string effect = query.refusal
                                 ? "lets the query run in " + FormatBytes(advice.bytes)
                                 : fmt::format("saves {} of {}", FormatBytes(query.cost.bytes - advice.bytes),
                                               FormatBytes(query.cost.bytes));
  return Indent(fmt::format("advice: this line in [tables.{}] {}, if {}:\n{}", advice.table, effect,
                            advice.assumption, advice.line));
}

Json ConvertCost(const QueryCost& cost) {
  return {{"shared_rows", cost.shared_rows}, {"bytes", cost.bytes}, {"rounds", cost.rounds}};
}

}  // namespace

std::string FormatPlanText(const Catalog& catalog, const BatchPlan& plan, const AdviceByQuery& advice) {
  std::string text;
  for (const QueryPlan& query : plan.queries) {
    text += FormatQuery(query);
    for (const DeclarationAdvice& entry : GetAdvice(advice, query)) text += FormatAdvice(entry, query);
    text += "\n";
  }
  const std::vector<StageSummary> summaries = SummarizeStages(plan);
  if (summaries.empty()) return text;
  constexpr std::string_view kRowFormat = "{:>5}  {:>5}  {:>11}  {:>8}  {:>6}  {}\n";
  text += fmt::format("Secret stages, at {}:\n", fmt::join(catalog.federation.computing_parties, ", "));
  text += fmt::format(kRowFormat, "stage", "tasks", "shared rows", "bytes", "rounds", "queries");
  for (size_t index = 0; index < summaries.size(); ++index) {
    const Stage& stage = plan.program.stages[index];
    const std::vector<std::string>& queries = summaries[index].queries;
    text +=
        fmt::format(kRowFormat, index, stage.partition_count, summaries[index].shared_rows,
                    FormatBytes(stage.task_bytes * stage.partition_count), stage.round_count,
                    queries.size() <= 1 ? fmt::format("{}", fmt::join(queries, ""))
                                        : fmt::format("{} and {} more", queries.front(), queries.size() - 1));
  }
  text += fmt::format("\nBatch: {}\n", FormatCost(plan.cost));
  if (const uint64_t key_bytes = CountKeyBytes(plan); key_bytes > 0)
    text += fmt::format("Keys to index builders: {} more\n", FormatBytes(key_bytes));
  return text + fmt::format("Plan hash: {}\n", plan.hash);
}

std::string FormatPlanJson(const Catalog& catalog, const BatchPlan& plan, const AdviceByQuery& advice) {
  Json result = ConvertCost(plan.cost);
  result.update({{"key_bytes", CountKeyBytes(plan)},
                 {"plan_hash", plan.hash},
                 {"recipient", plan.recipient},
                 {"queries", Json::array()},
                 {"stages", Json::array()}});
  for (const QueryPlan& query : plan.queries) {
    Json& entry = result["queries"].emplace_back(Json{{"name", query.name}, {"refusal", nullptr}});
    if (query.refusal) entry["refusal"] = *query.refusal;
    entry.update(ConvertCost(query.cost));
    entry.update({{"tables", query.tables},
                  {"steps", query.steps},
                  {"operators", ConvertOperators(query)},
                  {"disclosures", query.disclosures},
                  {"advice", Json::array()}});
    for (const auto& [table, line, assumption, bytes, key] : GetAdvice(advice, query)) {
      entry["advice"].push_back(
          {{"table", table}, {"line", line}, {"assumption", assumption}, {"bytes", bytes}});
    }
  }
  const std::vector<StageSummary> summaries = SummarizeStages(plan);
  for (size_t index = 0; index < summaries.size(); ++index) {
    const Stage& stage = plan.program.stages[index];
    Json& entry = result["stages"].emplace_back(Json{{"stage", index},
                                                     {"location", catalog.federation.computing_parties},
                                                     {"suppliers", summaries[index].suppliers},
                                                     {"source_stages", summaries[index].source_stages},
                                                     {"queries", summaries[index].queries},
                                                     {"tasks", stage.partition_count},
                                                     {"task_memory_bytes", stage.peak_memory_bytes}});
    entry.update(ConvertCost(
        {summaries[index].shared_rows, stage.task_bytes * stage.partition_count, stage.round_count}));
  }
  return result.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::vector<std::vector<std::string>> ListStageQueries(const BatchPlan& plan) {
  std::vector<std::vector<std::string>> queries;
  for (StageSummary& summary : SummarizeStages(plan)) queries.push_back(std::move(summary.queries));
  return queries;
}

std::vector<bool> MarkNeededOperations(const BatchPlan& plan, const QueryPlan& query) {
  const std::vector<Operation>& operations = plan.program.operations;
  std::vector<bool> is_needed(operations.size());
  for (const size_t output : ListOutputs(query)) is_needed[plan.program.outputs[output].value] = true;
  for (size_t value = operations.size(); value-- > 0;) {
    if (!is_needed[value]) continue;
    for (const ValueId operand : operations[value].operands) is_needed[operand] = true;
  }
  return is_needed;
}

std::string FormatCost(const QueryCost& cost) {
  return fmt::format("{} shared rows, {}, {} rounds", cost.shared_rows, FormatBytes(cost.bytes), cost.rounds);
}

std::string FormatBytes(uint64_t byte_count) {
  auto amount = static_cast<double>(byte_count);
  for (const char* unit : {"B", "kB", "MB", "GB"}) {
    if (amount < 999.5) return fmt::format("{:.3g} {}", amount, unit);
    amount /= 1000;
  }
  return fmt::format("{:.1f} TB", amount);
}

}  // namespace tercet
