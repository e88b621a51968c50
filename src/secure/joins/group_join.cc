// Gives each probe row one row that aggregates its matches on a key index, where no later operator needs the
// single matches: whether another bank lends to the borrower, or the other banks' total or maximum.
//
// The build blocks that agree on the constants in the condition are a "source". Each probe block may exclude
// one source, as `a.owner <> b.owner` does. KeyTotals computes the aggregates, so no pair is formed.
#include <algorithm>
#include <bit>

#include "plan/expression_traits.h"
#include "secure/joins/index_lookup.h"
#include "secure/joins/key_totals.h"

namespace tercet {
namespace {

// Per row of the index and bit of the count: four permutations, and two tests.
constexpr uint64_t kBitsPerCountBit = 14;
constexpr uint64_t kRoundCount = 10;
// Per row of the index: a transfer, or two scans and three permutations.
constexpr uint64_t kWordsPerSum = 8;
constexpr uint64_t kWordsPerExtreme = 36;

// Build blocks that agree on all columns that are read after the lookup.
struct BuildClass {
  std::vector<std::vector<size_t>> sources;  // indexes of build blocks
  // For each probe block that can match, by its index: the source that it excludes.
  std::map<size_t, std::optional<size_t>> exclusions;
};

class GroupJoin final : public JoinMethod {
 public:
  GroupJoin(const JoinRequest& request, std::vector<KeyPair> key)
      : request_(request),
        context_(request.context),
        index_(*request.probe.index),
        key_(std::move(key)),
        result_(request.MakeCandidates(
            key_, "on the " + index_.GetName() + ", by counting the owners of each key")) {}

  // False if the method does not apply. With `separates_constants`, only `<>` excludes sources, and the
  // constants of other conjuncts, such as `a.month = b.month`, form classes.
  bool PlanClasses(bool separates_constants) {
    if (!ClassifyColumns(separates_constants)) return false;
    const std::vector<Block>& blocks = request_.build.blocks;
    const std::vector<std::vector<size_t>> sources = GroupByConstants(blocks, source_columns_);
    std::vector<Block> first_blocks;
    for (const std::vector<size_t>& source : sources) {
      const Block& first = first_blocks.emplace_back(blocks[source.front()]);
      // A source must count once per key.
      const auto is_aligned = [&](size_t index) { return blocks[index].space == first.space; };
      if (!std::ranges::all_of(source, is_aligned) && !request_.IsBuildUnique(key_, source_columns_))
        return false;
    }
    // The blocks of a source agree only on the columns of these conjuncts.
    const ConstantMatcher matcher(context_, MakeConjunction(decided_conjuncts_), request_.probe.blocks,
                                  blocks);
    for (const std::vector<size_t>& indexes : GroupByConstants(first_blocks, class_columns_)) {
      BuildClass& members = classes_.emplace_back();
      for (const size_t index : indexes) members.sources.push_back(sources[index]);
      if (!FindExclusions(matcher, members) || !CanAggregate(members)) return false;
    }
    return classes_.size() < sources.size();
  }

  JoinEstimate EstimateCost() const override {
    JoinEstimate estimate{.cost = {.rounds = kRoundCount},
                          .pair_count = request_.CountPairs(classes_.size()),
                          .keeps_probe_index = true};
    uint64_t bit_count = 0;
    for (const auto& [column, function] : aggregations_)
      bit_count += (function == Function::kSum ? kWordsPerSum : kWordsPerExtreme) *
                   GetColumnBitWidth(request_.build.blocks, {column});
    for (const BuildClass& members : classes_) {
      estimate.cost.bytes +=
          EstimateTransfer(index_.GetGrouping().GetShape().GetTotalRowCount(),
                           bit_count + kBitsPerCountBit * std::bit_width(members.sources.size()))
              .bytes;
    }
    return estimate;
  }

  JoinCandidates FindCandidates() const override {
    JoinCandidates result = result_;
    result.keeps_probe_index = true;
    for (const KeyPair& pair : key_) result.build_key_columns.push_back({pair.build->column});
    for (const Block& probe : request_.probe.blocks) result.blocks.push_back({probe});
    for (const BuildClass& members : classes_) AppendCandidates(members, result.blocks);
    return result;
  }

 private:
  // If `conjunct` compares a build column with the probe row, the column's extreme decides whether any row
  // matches. An OR of such comparisons needs one extreme of each column.
  bool AddDecidingExtremes(const ExpressionPtr& conjunct, std::map<ColumnId, Function>& extremes) const {
    if (IsCallOf(conjunct, {Function::kOr})) {
      return std::ranges::all_of(conjunct->arguments, [&](const ExpressionPtr& alternative) {
        return AddDecidingExtremes(alternative, extremes);
      });
    }
    if (!IsOrderComparison(conjunct)) return false;
    const ColumnSet probe_columns = GetColumns(request_.probe_plan);
    const ExpressionPtr comparison =
        ReadsOnly(conjunct->arguments[1], probe_columns) ? conjunct : MirrorComparison(conjunct);
    const ExpressionPtr& operand = comparison->arguments[0];
    if (!IsColumn(operand) || probe_columns.contains(operand->column) ||
        !ReadsOnly(comparison->arguments[1], probe_columns))
      return false;
    const Function function =
        IsCallWith(comparison, FunctionProperty::kHoldsIfLess) ? Function::kMin : Function::kMax;
    return extremes.emplace(operand->column, function).first->second == function;
  }

  // False if later operators need the single matches.
  bool ClassifyColumns(bool separates_constants) {
    const bool outputs_matches = request_.node->GetIf<Join>()->type <= JoinType::kFull;
    RowUses uses = outputs_matches ? request_.options.uses : RowUses{.can_merge_rows = true};
    const ColumnSet build_columns = GetColumns(request_.build_plan);
    for (const auto& [column, functions] : uses.aggregated_columns) {
      const bool is_of_build = build_columns.contains(column);
      if (is_of_build ? functions.size() > 1 : functions.contains(Function::kSum)) return false;
      if (is_of_build) aggregations_[column] = *functions.begin();
    }

    for (const ExpressionPtr& conjunct : std::exchange(result_.residuals, {}))
      (request_.constants.Decides(conjunct) ? decided_conjuncts_ : result_.residuals).push_back(conjunct);
    const ColumnSet decided_columns = GetColumns(MakeConjunction(decided_conjuncts_));
    const std::vector<ExpressionPtr>& residuals = result_.residuals;
    if (std::map<ColumnId, Function> extremes;
        aggregations_.empty() && residuals.size() == 1 && AddDecidingExtremes(residuals.front(), extremes)) {
      aggregations_ = std::move(extremes);
    } else {
      for (const ExpressionPtr& conjunct : residuals) uses.read_columns.merge(GetColumns(conjunct));
    }
    for (const ExpressionPtr& conjunct : decided_conjuncts_) {
      if (separates_constants && !IsCallOf(conjunct, {Function::kNotEqual}))
        uses.read_columns.merge(GetColumns(conjunct));
    }
    for (const KeyPair& pair : key_) {
      if (aggregations_.contains(pair.build->column)) return false;
      uses.read_columns.erase(pair.build->column);
    }
    for (const ColumnId column : build_columns) {
      if (uses.read_columns.contains(column)) class_columns_.push_back(column);
      if (uses.read_columns.contains(column) || decided_columns.contains(column))
        source_columns_.push_back(column);
    }
    return uses.can_merge_rows && std::ranges::all_of(class_columns_, [&](ColumnId column) {
             return !aggregations_.contains(column) && IsConstantPerBlock(request_.build.blocks, column);
           });
  }

  // False if a probe block excludes several sources, but not all.
  bool FindExclusions(const ConstantMatcher& matcher, BuildClass& members) const {
    for (size_t probe = 0; probe < request_.probe.blocks.size(); ++probe) {
      std::vector<size_t> excluded;
      for (size_t source = 0; source < members.sources.size(); ++source) {
        if (!matcher.CanMatch(probe, members.sources[source].front())) excluded.push_back(source);
      }
      if (excluded.size() == members.sources.size()) continue;
      if (excluded.size() > 1) return false;
      members.exclusions[probe] = excluded.empty() ? std::nullopt : std::optional(excluded.front());
    }
    return true;
  }

  // Whether all blocks lie in parts of the index, and no two sources in the same.
  bool HasSeparateParts(const BuildClass& members) const {
    std::map<size_t, size_t> sources_by_space;
    for (size_t source = 0; source < members.sources.size(); ++source) {
      for (const size_t build : members.sources[source]) {
        if (sources_by_space.emplace(request_.build.blocks[build].space, source).first->second != source)
          return false;
      }
    }
    return !sources_by_space.contains(index_.GetGroupSpace()) &&
           std::ranges::count(request_.probe.blocks, index_.GetGroupSpace(), &Block::space) == 0;
  }

  // Whether the blocks lie where KeyTotals needs them for `aggregations_`.
  bool CanAggregate(const BuildClass& members) const {
    const bool has_extremes =
        std::ranges::any_of(aggregations_, [](const auto& entry) { return entry.second != Function::kSum; });
    const auto is_suitable = [&](size_t probe_space, size_t build_space, bool is_excluded) {
      if (!has_extremes) return !is_excluded || probe_space == build_space;
      return std::max(probe_space, build_space) < index_.GetGroupSpace() &&
             is_excluded == (probe_space == build_space);
    };
    const bool has_sums =
        std::ranges::any_of(aggregations_, [](const auto& entry) { return entry.second == Function::kSum; });
    if (!has_sums && (!has_extremes || HasSeparateParts(members))) return true;
    for (const auto& [probe, excluded] : members.exclusions) {
      for (size_t source = 0; source < members.sources.size(); ++source) {
        for (const size_t build : members.sources[source]) {
          if (!is_suitable(request_.probe.blocks[probe].space, request_.build.blocks[build].space,
                           excluded == source))
            return false;
        }
      }
    }
    return true;
  }

  KeyTotals MakeTotals(const BuildClass& members) const {
    std::vector<std::vector<Block>> sources;
    for (const std::vector<size_t>& indexes : members.sources) {
      std::vector<Block>& source = sources.emplace_back();
      for (const size_t index : indexes) {
        Block& block = source.emplace_back(request_.build.blocks[index]);
        for (const KeyPair& pair : key_) {
          if (!pair.matches_nulls)
            block.is_valid = Conjoin(block.is_valid, block.columns.at(pair.build->column).not_null);
        }
      }
    }
    std::set<KeyTotals::Target> targets;
    for (const auto& [probe, excluded] : members.exclusions)
      targets.insert({request_.probe.blocks[probe].space, excluded});
    return {context_, index_, std::move(sources), std::move(targets)};
  }

  // The build columns in the rows of `probe`.
  Block MakeCandidate(const BuildClass& members, const Block& probe) const {
    Block candidate{.shape = probe.shape};
    for (const auto& [column, value] : request_.build.blocks[members.sources.front().front()].columns) {
      // Nothing reads the other columns. A constant would claim that all matches agree on them.
      candidate.columns[column] =
          std::ranges::count(class_columns_, column) > 0
              ? value
              : context_.GetRows(probe.shape).Reencode(MakeConstantValue({}, value.type), value.bounds);
    }
    for (const KeyPair& pair : key_)
      candidate.columns[pair.build->column] = probe.columns.at(pair.probe->column);
    return candidate;
  }

  void AppendCandidates(const BuildClass& members, std::vector<ProbeBlock>& blocks) const {
    const KeyTotals totals = MakeTotals(members);
    const std::map<KeyTotals::Target, Condition> has_rows = totals.TestHasRows();
    std::map<ColumnId, std::map<KeyTotals::Target, SecretValue>> results;
    for (const auto& [column, function] : aggregations_)
      results[column] =
          function == Function::kSum ? totals.SumColumn(column) : totals.FindExtremes(column, function);
    for (const auto& [probe, excluded] : members.exclusions) {
      const KeyTotals::Target target{blocks[probe].probe.space, excluded};
      Block& candidate = blocks[probe].candidates.emplace_back(MakeCandidate(members, blocks[probe].probe));
      candidate.is_valid = has_rows.at(target);
      for (const auto& [column, values] : results) candidate.columns[column] = values.at(target);
    }
  }

  const JoinRequest& request_;
  SecureContext& context_;
  const KeyIndex& index_;
  std::vector<KeyPair> key_;
  JoinCandidates result_;                         // without blocks
  std::vector<ExpressionPtr> decided_conjuncts_;  // by the constants of the blocks
  std::map<ColumnId, Function> aggregations_;     // of build columns
  std::vector<ColumnId> class_columns_;
  std::vector<ColumnId> source_columns_;  // include `class_columns_`
  std::vector<BuildClass> classes_;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanGroupJoin(const JoinRequest& request) {
  const std::optional<std::vector<KeyPair>> key = FindIndexKey(request);
  if (!key || HasOneSpace(request.build.blocks) ||
      request.probe.blocks.size() * request.build.blocks.size() > kMaxComparedBlocks)
    return nullptr;
  for (const bool separates_constants : {false, true}) {
    auto method = std::make_unique<GroupJoin>(request, *key);
    if (method->PlanClasses(separates_constants)) return method;
  }
  return nullptr;
}

}  // namespace tercet
