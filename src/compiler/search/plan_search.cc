#include "compiler/search/plan_search.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "compiler/search/refusal_note.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/canonical_plan.h"

namespace tercet {
namespace {

// In units of Trial::work.
constexpr uint64_t kMaxQueryWork = 400'000;
// Every node compiles a batch before it starts, so a search may take only this fraction of its query's time
// on the links.
constexpr uint64_t kLinkTimeDivisor = 8;
// The second pass of the search gets this fraction of the first pass's budget.
constexpr uint64_t kRetryBudgetDivisor = 4;

// Other queries are likelier to share the operations of a default, so a change must save at least this.
uint64_t GetMinSaving(uint64_t bytes) { return std::min<uint64_t>(bytes / 32, 250'000'000); }

// The bytes of operators[index] and of its descendants. A method changes only the form in which they deliver
// their rows, so the part of each input is limited by its row count.
uint64_t CountSubtreeBytes(const std::vector<PhysicalOperator>& operators, size_t index) {
  constexpr uint64_t kMaxBytesPerRow = 4096;
  uint64_t bytes = operators[index].bytes;
  for (size_t next = index + 1; next < operators.size() && operators[next].depth > operators[index].depth;
       ++next) {
    if (operators[next].depth == operators[index].depth + 1)
      bytes += std::min(CountSubtreeBytes(operators, next),
                        MultiplyBounds(operators[next].row_count, kMaxBytesPerRow));
  }
  return bytes;
}

// The bytes of the ancestors of operators[index], and with `includes_inputs` of its subtree.
uint64_t CountAffectedBytes(const std::vector<PhysicalOperator>& operators, size_t index,
                            bool includes_inputs) {
  uint64_t bytes = includes_inputs ? CountSubtreeBytes(operators, index) : 0;
  for (size_t depth = operators[index].depth; index-- > 0;) {
    if (operators[index].depth >= depth) continue;
    depth = operators[index].depth;
    bytes += operators[index].bytes;
  }
  return bytes;
}

bool CanSaveEnough(const Trial& trial, const Decision& decision) {
  if (trial.refusal || !decision.operator_index) return true;
  return CountAffectedBytes(trial.lowered.operators, *decision.operator_index,
                            decision.id.kind != DecisionKind::kCompaction) >
         AddBounds(decision.added_bytes, GetMinSaving(trial.cost->bytes));
}

// The number of keys in each key list of `index`, by a name that also tells hybrid from oblivious indexes.
std::map<std::string, uint64_t> CountKeysByList(PlanAnalyzer& analyzer, const PlannedIndex& index) {
  const std::string builder = FindIndexBuilder(analyzer, index.relations).value_or("");
  std::map<std::string, uint64_t> key_counts;
  for (const KeyedRelation& relation : index.relations) {
    for (const PlanPtr& key_list : relation.GetKeyLists())
      key_counts[GetFingerprint(key_list) + builder] = CountListedKeys(analyzer, key_list);
  }
  return key_counts;
}

}  // namespace

void PlanSearch::RunFirstTrial(Query imported, ScannedColumns read_columns, Alternatives alternatives) {
  read_columns_ = std::move(read_columns);
  imported_ = std::move(imported);
  best_ =
      RunTrial(analyzer_, imported_, read_columns_, options_, std::move(alternatives), nullptr, pass_cache_);
}

void PlanSearch::ImprovePlan(const KeyListUses& key_list_uses) {
  const uint64_t work_budget = ComputeWorkBudget();
  for (uint64_t work = 0; work + best_.work <= work_budget;) {
    const std::optional<Change> change = FindNextChange();
    if (!change) return;
    tried_changes_.insert(*change);
    work += TryChange(*change, key_list_uses);
  }
}

std::string PlanSearch::DescribeRefusal() const {
  return best_.refusal.value() + GetRefusalNote(imported_.root);
}

void PlanSearch::RetryKeyDecisions(const KeyListUses& key_list_uses) {
  const uint64_t work_budget = ComputeWorkBudget() / kRetryBudgetDivisor;
  uint64_t work = 0;
  for (const Change& change : tried_changes_) {
    if (change.first.kind == DecisionKind::kKey &&
        !best_.decisions.GetAlternatives().contains(change.first) && work + best_.work <= work_budget)
      work += TryChange(change, key_list_uses);
  }
}

uint64_t PlanSearch::ComputeWorkBudget() const {
  if (best_.refusal) return kMaxQueryWork;
  const Network& network = analyzer_.GetCatalog().federation.network;
  const uint64_t bytes_per_microsecond = network.GetBytesPerRound() / network.delay_ms / 1000 + 1;
  return std::min(best_.cost->bytes / bytes_per_microsecond / kLinkTimeDivisor, kMaxQueryWork);
}

uint64_t PlanSearch::TryChange(const Change& change, const KeyListUses& key_list_uses) {
  Alternatives alternatives = best_.decisions.GetAlternatives();
  alternatives[change.first] = change.second;
  Trial trial =
      RunTrial(analyzer_, imported_, read_columns_, options_, std::move(alternatives), &best_, pass_cache_);
  const uint64_t work = trial.work;
  const uint64_t best_score = ComputeScore(best_, key_list_uses);
  const uint64_t score = ComputeScore(trial, key_list_uses);
  spdlog::debug("alternative {} of decision \"{}\" scores {} bytes against {}, with work {}", change.second,
                change.first.name, score, best_score, trial.work);
  if (std::tuple(trial.refusal.has_value(), trial.lowered.has_assumption, score) <
      std::tuple(best_.refusal.has_value(), best_.lowered.has_assumption,
                 best_score - GetMinSaving(best_score))) {
    best_ = std::move(trial);
  } else {
    ++failure_counts_[change.first.kind];
  }
  return work;
}

std::set<std::string> PlanSearch::ListKeyLists() {
  std::set<std::string> fingerprints;
  for (const PlannedIndex& index : best_.query.indexes) {
    for (const auto& [fingerprint, key_count] : CountKeysByList(analyzer_, index))
      fingerprints.insert(fingerprint);
  }
  return fingerprints;
}

// Kinds take turns, so that one with many useless alternatives cannot use up the budget. Compactions save the
// most, and have the first turn. Within a kind, all second alternatives precede the third ones, from the
// leaves up. Compactions start at the root, because a low one takes the key index from the joins above it.
std::optional<PlanSearch::Change> PlanSearch::FindNextChange() const {
  const auto get_rank = [&](const Change& change) {
    const DecisionKind kind = change.first.kind;
    return std::tuple(failure_counts_.contains(kind) ? failure_counts_.at(kind) : 0,
                      kind != DecisionKind::kCompaction, kind, change.second);
  };
  std::optional<Change> next;
  for (const Decision& decision : best_.decisions.GetHistory()) {
    if (!CanSaveEnough(best_, decision)) continue;
    const bool prefers_later = decision.id.kind == DecisionKind::kCompaction;
    for (size_t alternative = 1; alternative < decision.alternative_count; ++alternative) {
      Change change{decision.id, alternative};
      if (!tried_changes_.contains(change) && (!next || get_rank(change) < get_rank(*next) ||
                                               (prefers_later && get_rank(change) == get_rank(*next))))
        next = std::move(change);
    }
  }
  return next;
}

// The trial's cost in bytes. The queries that use a key list pay equal parts of its rows' share of an index.
uint64_t PlanSearch::ComputeScore(const Trial& trial, const KeyListUses& key_list_uses) {
  if (!trial.cost) return UINT64_MAX;
  uint64_t score =
      ConvertToBytes({trial.cost->bytes, trial.cost->rounds}, analyzer_.GetCatalog().federation.network);
  for (const auto& [index, operator_index] : trial.lowered.index_operators) {
    const PhysicalOperator& node = trial.lowered.operators[operator_index];
    uint64_t shared_bytes = 0;
    for (const auto& [fingerprint, key_count] : CountKeysByList(analyzer_, trial.query.indexes[index])) {
      const uint64_t bytes = node.bytes / node.row_count * key_count;
      if (key_list_uses.contains(fingerprint)) shared_bytes += bytes - bytes / key_list_uses.at(fingerprint);
    }
    score -= std::min(shared_bytes, node.bytes);
  }
  return score;
}

}  // namespace tercet
