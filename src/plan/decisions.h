// The points at which the compiler has several correct ways to continue.
//
// Each has a default, which an estimate selects. The plan search (compiler/search/plan_search.h) compiles an
// expensive query again with other alternatives, and compares the exact costs of the programs.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace tercet {

// In the order in which the compiler reaches them.
enum class DecisionKind { kJoinOrder, kRewrite, kKey, kCompaction, kMethod };

struct DecisionId {
  DecisionKind kind = DecisionKind::kRewrite;
  // Describes the subject without ColumnIds. The copies of an inlined subquery then have equal decisions, and
  // keep sharing their work.
  std::string name;

  auto operator<=>(const DecisionId&) const = default;
};

struct Decision {
  DecisionId id;
  size_t alternative_count = 2;  // in descending order of promise; alternative 0 is the default
  // For a decision of the lowering: the index of its PhysicalOperator. The search skips it unless that
  // operator and those above it send more than `added_bytes`, an estimate of what an alternative adds.
  std::optional<size_t> operator_index;
  uint64_t added_bytes = 0;
};

using Alternatives = std::map<DecisionId, size_t>;

// The decisions of one compilation of one query.
class Decisions {
 public:
  Decisions() = default;
  // A decision that `alternatives` lacks takes its default, or with a `random_seed` a pseudorandom
  // alternative.
  Decisions(Alternatives alternatives, std::optional<uint64_t> random_seed)
      : alternatives_(std::move(alternatives)), random_seed_(random_seed) {}

  // Returns an alternative below decision.alternative_count.
  size_t Choose(Decision decision);
  // The same, without adding `decision` to the history.
  size_t GetAlternative(const Decision& decision) const;
  // For a decision between applying something and not applying it.
  bool ChooseBoolean(DecisionId id, bool default_value);

  const Alternatives& GetAlternatives() const { return alternatives_; }
  // The arguments of Choose that had several alternatives, in order.
  const std::vector<Decision>& GetHistory() const { return history_; }

 private:
  Alternatives alternatives_;
  std::optional<uint64_t> random_seed_;
  std::vector<Decision> history_;
};

}  // namespace tercet
