#include "compiler/import/read_columns.h"

#include <algorithm>
#include <variant>

namespace tercet::importer {
namespace {

// The table columns, aggregate calls and traced outputs from which a value is computed.
using Sources = std::set<std::variant<ColumnReference, const Json*, OperatorOutput>>;
// Those of each output of an operator.
using OutputSources = std::vector<Sources>;

// An unknown `input` index stands for all of them: the importer refuses the operator that it belongs to.
void CollectSources(const Json& json, const OutputSources& input, Sources& sources) {
  if (!json.is_structured()) return;
  if (!json.is_object() || json.value("expression_class", "") != "BOUND_REF") {
    for (const Json& member : json) CollectSources(member, input, sources);
  } else if (const auto index = json.at("index").get<size_t>(); index < input.size()) {
    sources.insert(input[index].begin(), input[index].end());
  } else {
    for (const Sources& column : input) sources.insert(column.begin(), column.end());
  }
}

void AppendOutputs(const Json& expressions, const OutputSources& input, OutputSources& outputs) {
  for (const Json& expression : expressions) CollectSources(expression, input, outputs.emplace_back());
}

// `json` without what differs between two occurrences of one expression.
Json RemoveAnnotations(Json json) {
  if (!json.is_structured()) return json;
  if (json.is_object()) {
    for (const char* key : {"alias", "query_location"}) json.erase(key);
  }
  for (Json& member : json) member = RemoveAnnotations(std::move(member));
  return json;
}

// An output counts once it reaches the answer. A column that selects, groups or orders rows counts at once.
class ReadColumnTracer {
 public:
  explicit ReadColumnTracer(const Federation& federation) : federation_(federation) {}

  ScannedColumns TracePlan(const Json& plan) {
    MarkOutputs(TraceOperator(plan));
    for (const auto& source : read_sources_) {
      if (const auto* column = std::get_if<ColumnReference>(&source))
        columns_[column->table].insert(column->column);
    }
    return std::move(columns_);
  }

  std::set<const Json*> TraceUnreadCalls(const Json& plan) {
    MarkOutputs(TraceOperator(plan));
    std::set<Json> read_calls;
    for (const Json* call : calls_) {
      if (read_sources_.contains(call)) read_calls.insert(RemoveAnnotations(*call));
    }
    std::erase_if(calls_, [&](const Json* call) {
      return read_sources_.contains(call) || read_calls.contains(RemoveAnnotations(*call));
    });
    return std::move(calls_);
  }

  std::set<OperatorOutput> TraceReadOutputs(const Json& plan, const std::set<const Json*>& operators,
                                            const std::set<const Json*>& unordered_readers) {
    traced_operators_ = operators;
    unordered_readers_ = unordered_readers;
    MarkOutputs(TraceOperator(plan));
    std::set<OperatorOutput> outputs;
    for (const auto& source : read_sources_) {
      if (const auto* output = std::get_if<OperatorOutput>(&source)) outputs.insert(*output);
    }
    return outputs;
  }

 private:
  OutputSources TraceOperator(const Json& json) {
    OutputSources outputs = TraceOutputs(json);
    if (unordered_readers_.contains(&json)) {
      for (Sources& sources : outputs) RemoveTracedOutputs(json, sources);
    }
    if (!traced_operators_.contains(&json)) return outputs;
    for (size_t index = 0; index < outputs.size(); ++index)
      outputs[index].emplace(OperatorOutput(&json, index));
    return outputs;
  }

  // Removes the outputs of the traced operator whose rows `json` only projects or filters.
  void RemoveTracedOutputs(const Json& json, Sources& sources) const {
    const std::string& type = GetString(json, "type");
    if (traced_operators_.contains(&json)) {
      std::erase_if(sources, [&](const auto& source) {
        const auto* output = std::get_if<OperatorOutput>(&source);
        return output != nullptr && output->first == &json;
      });
    } else if (type == "LOGICAL_PROJECTION" || type == "LOGICAL_FILTER") {
      RemoveTracedOutputs(json.at("children").at(0), sources);
    } else if (type == "LOGICAL_CTE_REF") {
      const auto definition = cte_definitions_.find(json.at("cte_index").get<uint64_t>());
      if (definition != cte_definitions_.end()) RemoveTracedOutputs(*definition->second, sources);
    }
  }

  OutputSources TraceOutputs(const Json& json) {
    const std::string& type = GetString(json, "type");
    if (type == "LOGICAL_MATERIALIZED_CTE") {
      ctes_[json.at("table_index").get<uint64_t>()] = TraceOperator(json.at("children").at(0));
      cte_definitions_[json.at("table_index").get<uint64_t>()] = &json.at("children").at(0);
      return TraceOperator(json.at("children").at(1));
    }
    if (type == "LOGICAL_CTE_REF" || type == "LOGICAL_DELIM_GET") {
      // A recursion's working table and a subquery's domain have only sources that are marked anyway.
      const auto cte =
          type == "LOGICAL_CTE_REF" ? ctes_.find(json.at("cte_index").get<uint64_t>()) : ctes_.end();
      return cte != ctes_.end() ? cte->second : OutputSources(json.at("chunk_types").size());
    }
    std::vector<OutputSources> inputs;
    for (const Json& child : json.at("children")) inputs.push_back(TraceOperator(child));
    if (type == "LOGICAL_DUMMY_SCAN") return OutputSources(1);
    if (type == "LOGICAL_GET" && inputs.empty()) return TraceScan(json);
    if (type == "LOGICAL_UNION" && HasValue(json, "setop_all")) return MergeInputs(inputs);
    if (inputs.size() == 2 && (type.ends_with("_JOIN") || type == "LOGICAL_CROSS_PRODUCT"))
      return TraceJoin(json, inputs[0], inputs[1]);
    if (inputs.size() == 1) {
      if (std::optional<OutputSources> outputs = TraceUnaryOperator(json, inputs[0])) return *outputs;
    }
    // Such as a recursion, or a set operation that compares rows.
    for (const OutputSources& input : inputs) MarkOutputs(input);
    return OutputSources(json.value("column_count", size_t{0}));
  }

  OutputSources TraceScan(const Json& json) {
    OutputSources outputs(std::max<size_t>(json.at("column_indexes").size(), 1));
    if (json.at("name") != "seq_scan") return outputs;
    const auto table = federation_.tables.find(GetString(json.at("function_data"), "table"));
    if (table == federation_.tables.end()) return outputs;
    std::set<size_t>& columns = columns_[table->first];
    for (const DisclosureRule& rule : table->second.disclosure_rules) columns.insert(rule.column);
    auto output = outputs.begin();
    for (const Json& column : json.at("column_indexes")) {
      const auto index = column.at("index").get<uint64_t>();
      if (index < table->second.columns.size())
        output->insert(ColumnReference{table->first, index});  // not the rowid
      ++output;
    }
    return outputs;
  }

  // std::nullopt for an unknown operator.
  std::optional<OutputSources> TraceUnaryOperator(const Json& json, const OutputSources& input) {
    static const std::set<std::string> kRowSelectors = {"LOGICAL_FILTER", "LOGICAL_ORDER_BY", "LOGICAL_LIMIT",
                                                        "LOGICAL_DISTINCT"};
    const std::string& type = GetString(json, "type");
    OutputSources outputs;
    if (kRowSelectors.contains(type)) {
      MarkMembers(json, input);
      if (!HasValue(json, "projection_map")) return input;
      for (const Json& index : json.at("projection_map")) {
        outputs.push_back(index.get<size_t>() < input.size() ? input[index.get<size_t>()] : Sources());
      }
    } else if (type == "LOGICAL_PROJECTION") {
      AppendOutputs(json.at("expressions"), input, outputs);
    } else if (type == "LOGICAL_WINDOW" || type == "LOGICAL_UNNEST") {
      if (type == "LOGICAL_UNNEST") MarkMembers(json, input);
      outputs = input;
      AppendOutputs(json.at("expressions"), input, outputs);
    } else if (type == "LOGICAL_AGGREGATE_AND_GROUP_BY") {
      AppendOutputs(json.at("groups"), input, outputs);
      MarkOutputs(outputs);
      for (const Json& call : json.at("expressions")) {
        calls_.insert(&call);
        CollectSources(call, input, outputs.emplace_back(Sources{&call}));
        if (unordered_readers_.contains(&call))
          RemoveTracedOutputs(json.at("children").at(0), outputs.back());
      }
      outputs.resize(outputs.size() + json.at("grouping_functions").size());
    } else if (type == "LOGICAL_EXPRESSION_GET") {
      MarkMembers(json, input);
      outputs.resize(json.at("expr_types").size());
    } else {
      return std::nullopt;
    }
    return outputs;
  }

  OutputSources TraceJoin(const Json& json, const OutputSources& left, const OutputSources& right) {
    OutputSources both = left;
    both.insert(both.end(), right.begin(), right.end());
    for (const auto& [key, member] : json.items()) {
      if (key == "conditions") {
        for (const Json& condition : member) {
          CollectSources(condition.at("left"), left, read_sources_);
          CollectSources(condition.at("right"), right, read_sources_);
        }
      } else if (key != "children") {
        CollectSources(member, both, read_sources_);
      }
    }
    const std::string type = json.value("join_type", "INNER");
    if (type == "SEMI" || type == "ANTI" || type == "MARK") both.resize(left.size());
    if (type == "MARK") both.emplace_back();
    return both;
  }

  static OutputSources MergeInputs(const std::vector<OutputSources>& inputs) {
    OutputSources outputs;
    for (const OutputSources& input : inputs) {
      outputs.resize(std::max(outputs.size(), input.size()));
      for (size_t index = 0; index < input.size(); ++index)
        outputs[index].insert(input[index].begin(), input[index].end());
    }
    return outputs;
  }

  // Marks what the operator's own expressions read.
  void MarkMembers(const Json& json, const OutputSources& input) {
    for (const auto& [key, member] : json.items()) {
      if (key != "children") CollectSources(member, input, read_sources_);
    }
  }

  void MarkOutputs(const OutputSources& outputs) {
    for (const Sources& sources : outputs) read_sources_.insert(sources.begin(), sources.end());
  }

  const Federation& federation_;
  std::map<uint64_t, OutputSources> ctes_;           // by DuckDB's table index
  std::map<uint64_t, const Json*> cte_definitions_;  // likewise
  Sources read_sources_;
  std::set<const Json*> calls_;
  std::set<const Json*> traced_operators_;
  std::set<const Json*> unordered_readers_;
  ScannedColumns columns_;
};

}  // namespace

ScannedColumns ListReadColumns(const Json& plan, const Federation& federation) {
  return ReadColumnTracer(federation).TracePlan(plan);
}

std::set<const Json*> ListUnreadCalls(const Json& plan, const Federation& federation) {
  return ReadColumnTracer(federation).TraceUnreadCalls(plan);
}

std::set<OperatorOutput> ListReadOutputs(const Json& plan, const Federation& federation,
                                         const std::set<const Json*>& operators,
                                         const std::set<const Json*>& unordered_readers) {
  return ReadColumnTracer(federation).TraceReadOutputs(plan, operators, unordered_readers);
}

}  // namespace tercet::importer
