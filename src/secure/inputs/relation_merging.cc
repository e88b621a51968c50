#include "secure/inputs/relation_merging.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

struct RelationUses {
  bool has_columns = false;
  std::set<size_t> error_inputs;
  bool is_key_list = false;
};

// By relation, for the inputs that the program reads. Omits the key lists of hybrid indexes, which no hidden
// column may fail (I3).
std::map<size_t, RelationUses> FindUses(const BatchPlan& plan) {
  std::set<size_t> input_ids;
  for (const Operation& operation : plan.program.operations) {
    if (const auto* input = std::get_if<operation::Input>(&operation.parameters))
      input_ids.insert(input->input_id);
  }
  for (const OwnerGrouping& grouping : plan.owner_groupings) {
    for (const OwnerGrouping::Part& part : grouping.parts) {
      input_ids.insert(part.keys.begin(), part.keys.end());
      input_ids.insert(part.filters.begin(), part.filters.end());
    }
  }
  std::map<size_t, RelationUses> uses;
  for (const size_t input_id : input_ids) {
    if (const auto* column = std::get_if<ColumnInput>(&plan.inputs[input_id]))
      uses[column->relation].has_columns = true;
    const auto* errors = std::get_if<ErrorInput>(&plan.inputs[input_id]);
    if (errors == nullptr) continue;
    uses[plan.layouts[errors->layout].keys].error_inputs.insert(input_id);
    for (const size_t relation : errors->relations) uses[relation].error_inputs.insert(input_id);
  }
  for (const RowLayout& layout : plan.layouts) uses[layout.keys].is_key_list = true;
  for (const HybridIndex& index : plan.hybrid_indexes) {
    for (const HybridIndex::Part& part : index.parts) uses.erase(plan.layouts[part.layout].keys);
  }
  std::erase_if(uses, [](const auto& entry) {
    return entry.second.error_inputs.empty() || (!entry.second.has_columns && !entry.second.is_key_list);
  });
  return uses;
}

// The first of `relations` gets the columns of all.
void MergeGroup(BatchPlan& plan, const std::vector<size_t>& relations,
                const std::map<size_t, RelationSource>& sources) {
  std::vector<ColumnId> columns;
  for (const size_t relation : relations) {
    for (const ColumnId column : sources.at(relation).columns) {
      if (std::ranges::count(columns, column) == 0) columns.push_back(column);
    }
  }
  const PlanPtr merged = Canonicalize(PruneColumns(sources.at(relations.front()).plan, columns));
  for (const size_t relation : relations) {
    const std::vector<PlanColumn>& old_columns = plan.relations[relation].plan->columns;
    Substitution renaming;
    for (size_t index = 0; index < old_columns.size(); ++index) {
      const auto position = std::ranges::find(columns, sources.at(relation).columns[index]) - columns.begin();
      renaming[old_columns[index].id] = MakeColumn(merged->columns[position]);
    }
    // An owner may also evaluate an input that the program does not read, for its errors.
    for (InputSource& source : plan.inputs) {
      auto* input = std::get_if<ColumnInput>(&source);
      if (input == nullptr || input->relation != relation) continue;
      input->relation = relations.front();
      if (input->selector) input->selector = Substitute(input->selector, renaming);
      input->value = Substitute(input->value, renaming);
    }
  }
  plan.relations[relations.front()].plan = merged;
}

}  // namespace

void MergeRelations(BatchPlan& plan, const std::map<size_t, RelationSource>& sources) {
  const std::map<size_t, RelationUses> uses = FindUses(plan);
  // By source, key and ErrorInputs. A key list comes first, because layouts refer to it.
  std::map<std::tuple<PlanPtr, std::vector<ColumnId>, std::set<size_t>>, std::vector<size_t>> groups;
  for (const auto& [relation, use] : uses) {
    const auto source = sources.find(relation);
    if (source == sources.end()) continue;
    std::vector<ColumnId> key = source->second.columns;
    key.resize(plan.relations[relation].key_count);
    std::vector<size_t>& group = groups[{source->second.plan, key, use.error_inputs}];
    group.insert(use.is_key_list ? group.begin() : group.end(), relation);
  }
  for (const std::vector<size_t>& relations : std::views::values(groups)) {
    if (relations.size() > 1) MergeGroup(plan, relations, sources);
  }
}

}  // namespace tercet
