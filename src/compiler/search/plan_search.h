// Searches for the cheapest plan of one query (journal/plan_search.md).
//
// The first trial takes the default of every decision (plan/decisions.h). Each further trial changes one
// decision of the best trial so far, and replaces it if its program is cheaper. Budgets count operations,
// never time, so all organizations run the same trials.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>

#include "compiler/search/trial.h"

namespace tercet {

// The number of a batch's queries whose first trial has an index of a key list, by the list's fingerprint.
using KeyListUses = std::map<std::string, uint64_t>;

// The reference arguments must outlive the object. Different objects may run concurrently.
class PlanSearch {
 public:
  PlanSearch(const Catalog& catalog, PublicDatabase& database, const CompileOptions& options)
      : analyzer_(catalog, database), options_(options) {}

  PlanAnalyzer& GetAnalyzer() { return analyzer_; }

  // Must precede the functions below.
  void RunFirstTrial(Query imported, ScannedColumns read_columns, Alternatives alternatives);
  // Runs trials until their Trial::work reaches a budget that depends on this query alone, or no alternative
  // is left.
  void ImprovePlan(const KeyListUses& key_list_uses);
  // Repeats the rejected alternatives of key decisions, under other `key_list_uses`.
  void RetryKeyDecisions(const KeyListUses& key_list_uses);

  Trial& GetBestTrial() { return best_; }
  // Requires that the best trial is refused. No plan with another meaning replaces it (I9).
  std::string DescribeRefusal() const;
  // The fingerprints of the key lists of the best trial's indexes.
  std::set<std::string> ListKeyLists();

 private:
  using Change = std::pair<DecisionId, size_t>;

  uint64_t ComputeWorkBudget() const;
  std::optional<Change> FindNextChange() const;
  // Keeps `change` if it saves enough. Returns the work of its trial.
  uint64_t TryChange(const Change& change, const KeyListUses& key_list_uses);
  uint64_t ComputeScore(const Trial& trial, const KeyListUses& key_list_uses);

  PlanAnalyzer analyzer_;
  const CompileOptions& options_;
  Query imported_;
  ScannedColumns read_columns_;
  PassCache pass_cache_;
  Trial best_;
  std::set<Change> tried_changes_;
  std::map<DecisionKind, size_t> failure_counts_;
};

}  // namespace tercet
