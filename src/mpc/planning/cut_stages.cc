// An operation is either pinned to one stage or recomputed by every stage that needs it. The recomputed ones
// are constants, small inputs, the results of exchanges, and local operations on those or on earlier levels.
// They therefore neither join the stages of different queries nor form stages of their own.
#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "common/error.h"
#include "mpc/planning/assign_phases.h"
#include "mpc/planning/cached_values.h"
#include "mpc/planning/plan_program.h"
#include "mpc/planning/tiers.h"
#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// An input of one partition and at most this size is shared again for each stage that reads it.
constexpr uint64_t kSmallInputBytes = 4096;
// A partitioned component with less traffic per task joins another one instead of adding tasks.
constexpr uint64_t kSmallTaskBytes = uint64_t{256} << 10;
// A tier's operations fall into many components once its shared values are inputs. They are packed into
// stages with up to this much traffic per task.
constexpr uint64_t kPackedTaskBytes = uint64_t{64} << 20;

bool IsLocalAndReplicated(const Operation& operation) {
  return GetKernel(operation).IsRecomputable(operation) && operation.sharing.IsReplicated();
}

// Moves each input, and local operations on inputs alone, to the level of its first consumer.
void SinkInputs(std::span<const Operation> operations, std::vector<uint32_t>& levels) {
  std::vector<bool> is_movable;
  for (const Operation& operation : operations) {
    const bool has_movable_operands =
        std::ranges::all_of(operation.operands, [&](ValueId operand) { return is_movable[operand]; });
    is_movable.push_back(operation.Is<operation::Input>() ||
                         (IsLocalAndReplicated(operation) && has_movable_operands));
    if (is_movable.back()) levels[is_movable.size() - 1] = UINT32_MAX;
  }
  for (size_t value = operations.size(); value-- > 0;) {
    const uint32_t operand_level = levels[value] - (operations[value].IsCrossPartition() ? 1 : 0);
    for (const ValueId operand : operations[value].operands) {
      if (is_movable[operand]) levels[operand] = std::min(levels[operand], operand_level);
    }
  }
}

// The operations whose level decides that `stage` evaluates them. One that needs no earlier message may recur
// in several stages, and SinkInputs or recomputation places it.
std::vector<ValueId> ListOwnValues(const Program& program, const Stage& stage) {
  std::vector<ValueId> values;
  for (const ValueId value : stage.operations) {
    const Operation& operation = program.operations[value];
    if (operation.Is<operation::Input>() ||
        std::ranges::binary_search(stage.inputs, value, {}, &StageInput::value))
      continue;
    const auto is_listed = [&](ValueId operand) { return std::ranges::binary_search(values, operand); };
    if (!IsLocalAndReplicated(operation) || std::ranges::any_of(operation.operands, is_listed))
      values.push_back(value);
  }
  return values;
}

// Refines each level into phases. Returns whether any stage has several.
bool AddPhases(const Program& program, const std::vector<uint32_t>& groups, std::vector<uint32_t>& levels) {
  for (uint32_t& level : levels) level *= kMaxPhaseCount;
  bool has_phases = false;
  for (const Stage& stage : program.stages) {
    std::vector<ValueId> values = ListOwnValues(program, stage);
    // A one-party value of an earlier group or level takes its phase from the stage of that one.
    const auto get_rank = [&](ValueId value) {
      return std::pair(groups[value], levels[value] / kMaxPhaseCount);
    };
    std::pair<uint32_t, uint32_t> stage_rank;
    for (const ValueId value : values) stage_rank = std::max(stage_rank, get_rank(value));
    std::erase_if(values, [&](ValueId value) {
      return program.operations[value].sharing.IsOneParty() && get_rank(value) < stage_rank;
    });
    const std::vector<uint32_t> phases = AssignPhases(program.operations, values);
    for (size_t index = 0; index < values.size(); ++index) {
      levels[values[index]] += phases[index];
      has_phases |= phases[index] > 0;
    }
  }
  return has_phases;
}

class StageCutter {
 public:
  StageCutter(OperationGraph graph, std::vector<uint32_t> levels)
      : outputs_(std::move(graph.outputs)),
        program_{std::move(graph.operations)},
        levels_(std::move(levels)),
        is_pinned_(levels_.size()),
        parents_(levels_.size()),
        homes_(levels_.size(), kNone),
        export_indexes_(levels_.size(), kNone),
        last_stages_(levels_.size(), kNone) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  // `groups` is the result of AssignTierGroups.
  Program Cut(const std::vector<uint32_t>& groups) && {
    SinkInputs(program_.operations, levels_);
    const bool has_tiers = SeparateGroups(groups);
    PinOperations();
    CreateStages(MergeSmallComponents(has_tiers));
    for (const Operation& operation : program_.operations) {
      if (!operation.Is<operation::Load>()) continue;
      for (const ValueId store : operation.operands) ExportValue(store);
    }
    for (uint32_t stage = 0; stage < program_.stages.size(); ++stage) AddDependencies(stage);
    for (const ValueId output : outputs_)
      program_.outputs.push_back({output, homes_[output], ExportValue(output)});
    return std::move(program_);
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  // The root of each component, by (level, partition count).
  using ComponentGroups = std::map<std::pair<uint32_t, size_t>, std::vector<ValueId>>;

  ValueId FindRoot(ValueId value) {
    while (parents_[value] != value) value = parents_[value] = parents_[parents_[value]];
    return value;
  }

  // Raises the levels of each group above those of all earlier groups. Returns whether any level changes.
  bool SeparateGroups(const std::vector<uint32_t>& groups) {
    if (groups.empty() || std::ranges::max(groups) == 0) return false;
    std::map<std::pair<uint32_t, uint32_t>, uint32_t> ranks;
    for (ValueId value = 0; value < levels_.size(); ++value)
      ranks.try_emplace({groups[value], levels_[value]});
    for (uint32_t next_rank = 0; auto& [key, rank] : ranks) rank = next_rank++;
    for (ValueId value = 0; value < levels_.size(); ++value)
      levels_[value] = ranks[{groups[value], levels_[value]}];
    return true;
  }

  void PinOperations() {
    for (const Operation& operation : program_.operations) {
      if (operation.IsCrossPartition()) is_pinned_[operation.operands[0]] = true;
    }
    for (ValueId value = 0; value < levels_.size(); ++value) {
      const Operation& operation = program_.operations[value];
      const bool is_small_input =
          operation.Is<operation::Input>() && operation.shape.partition_count == 1 &&
          GetPackedSize(operation.shape.row_count, operation.bit_width) <= kSmallInputBytes;
      if (!is_small_input && !operation.IsCrossPartition() && !operation.Is<operation::Load>() &&
          !IsLocalAndReplicated(operation))
        is_pinned_[value] = true;
      for (const ValueId operand : operation.operands) {
        if (!is_pinned_[operand] || levels_[operand] != levels_[value]) continue;
        is_pinned_[value] = true;
        parents_[FindRoot(value)] = FindRoot(operand);
      }
    }
  }

  // Components of one level do not depend on each other, so merging them creates no cycle.
  ComponentGroups MergeSmallComponents(bool has_tiers) {
    ComponentGroups groups;
    std::vector<uint64_t> task_bytes(levels_.size());
    std::set<uint32_t> store_levels;  // a cached group needs a stage of its own
    for (ValueId value = 0; value < levels_.size(); ++value) {
      if (!is_pinned_[value]) continue;
      const size_t partition_count = program_.operations[value].shape.partition_count;
      if (FindRoot(value) == value) groups[{levels_[value], partition_count}].push_back(value);
      if (program_.operations[value].Is<operation::Store>()) store_levels.insert(levels_[value]);
      if (partition_count > 1)
        task_bytes[FindRoot(value)] += DeclareOperation(program_.operations, {value, 0}).GetTotalBytes();
    }
    for (auto& [key, roots] : groups) {
      if (key.second == 1 || store_levels.contains(key.first)) continue;
      const ValueId largest = std::ranges::max(roots, {}, [&](ValueId root) { return task_bytes[root]; });
      ValueId open_root = largest;
      for (const ValueId root : roots) {
        if (root == largest) continue;
        if (task_bytes[root] < kSmallTaskBytes) {
          parents_[root] = largest;
        } else if (has_tiers && task_bytes[open_root] + task_bytes[root] <= kPackedTaskBytes) {
          parents_[root] = open_root;
          task_bytes[open_root] += task_bytes[root];
        } else {
          open_root = root;
        }
      }
      std::erase_if(roots, [&](ValueId root) { return parents_[root] != root; });
    }
    return groups;
  }

  void CreateStages(const ComponentGroups& groups) {
    for (const auto& [key, roots] : groups) {
      for (const ValueId root : roots) {
        homes_[root] = program_.stages.size();
        program_.stages.push_back({.partition_count = key.second});
      }
    }
    for (ValueId value = 0; value < levels_.size(); ++value) {
      if (!is_pinned_[value]) continue;
      last_stages_[value] = homes_[value] = homes_[FindRoot(value)];
      program_.stages[homes_[value]].operations.push_back(value);
    }
  }

  size_t ExportValue(ValueId value) {
    Check(program_.operations[value].sharing.IsReplicated(),
          "a value that is not replicated would leave its task");
    std::vector<ValueId>& exports = program_.stages[homes_[value]].exports;
    if (export_indexes_[value] == kNone) {
      export_indexes_[value] = exports.size();
      exports.push_back(value);
    }
    return export_indexes_[value];
  }

  // How a stage obtains `value`, or nothing if it computes it.
  std::optional<StageInput> DescribeInput(uint32_t stage, ValueId value) {
    using Source = StageInput::Source;
    const Operation& operation = program_.operations[value];
    // A party's cleartext never enters a checkpoint. A later stage derives it again from the shares.
    if (operation.sharing.IsOneParty()) return std::nullopt;
    if (is_pinned_[value] && homes_[value] != stage)
      return StageInput{value, Source::kSamePartition, 0, homes_[value], ExportValue(value)};
    if (const auto* input = std::get_if<operation::Input>(&operation.parameters)) {
      return StageInput{value, Source::kSupplier, input->input_id};
    }
    if (const auto* load = std::get_if<operation::Load>(&operation.parameters)) {
      const ValueId store = operation.operands[load->position];
      return StageInput{value, Source::kSamePartition, 0, homes_[store], ExportValue(store)};
    }
    if (!operation.IsCrossPartition()) return std::nullopt;
    const ValueId source = operation.operands[0];
    return StageInput{value, operation.Is<operation::Exchange>() ? Source::kExchange : Source::kBroadcast, 0,
                      homes_[source], ExportValue(source)};
  }

  // Adds the stage's inputs and the operations that it recomputes.
  void AddDependencies(uint32_t index) {
    Stage& stage = program_.stages[index];
    for (size_t i = 0; i < stage.operations.size(); ++i) {
      const ValueId value = stage.operations[i];
      if (const std::optional<StageInput> input = DescribeInput(index, value)) {
        stage.inputs.push_back(*input);
        continue;
      }
      for (const ValueId operand : program_.operations[value].operands) {
        if (std::exchange(last_stages_[operand], index) != index) stage.operations.push_back(operand);
      }
    }
    std::ranges::sort(stage.operations);
    std::ranges::sort(stage.inputs, {}, &StageInput::value);
  }

  std::vector<ValueId> outputs_;
  Program program_;
  std::vector<uint32_t> levels_;
  std::vector<bool> is_pinned_;
  std::vector<ValueId> parents_;  // a disjoint-set forest of pinned operations
  std::vector<uint32_t> homes_;   // the stage of a pinned operation
  std::vector<uint32_t> export_indexes_;
  std::vector<uint32_t> last_stages_;  // the last stage that listed the operation
};

}  // namespace

// Cuts twice: the phases of the first cut's stages refine the levels of the second.
Program CutStages(OperationGraph graph, const std::vector<uint32_t>& output_tiers) {
  const std::vector<uint32_t> groups = AssignTierGroups(graph, output_tiers);
  std::vector<uint32_t> levels = ComputeLevels(graph.operations);
  SeparateCachedLevels(graph.operations, levels);
  const std::vector<ValueId> outputs = graph.outputs;
  Program program = StageCutter(std::move(graph), levels).Cut(groups);
  if (AddPhases(program, groups, levels))
    program = StageCutter({std::move(program.operations), outputs}, std::move(levels)).Cut(groups);
  AssignCacheKeys(program);
  return program;
}

}  // namespace tercet
