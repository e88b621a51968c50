// The dataflow graph that the three computing parties evaluate, cut into stages. Immutable and public.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "mpc/operation.h"

namespace tercet {

// bytes[sender][receiver] among the computing parties.
using LinkBytes = std::array<std::array<uint64_t, kPartyCount>, kPartyCount>;

struct StageInput {
  enum class Source {
    kSupplier,       // an organization shares it: see input_sharing.h
    kSamePartition,  // partition p of the export
    kExchange,   // ConcatenateShares of subpartition p (SliceSubpartition) of every partition of the export,
                 // in order
    kBroadcast,  // partition 0 of the export
  };

  ValueId value = 0;  // Program::operations[value] has the kind, shape and bit width
  Source source = Source::kSupplier;
  size_t input_id = 0;      // for kSupplier
  size_t source_stage = 0;  // otherwise: the export is stages[source_stage].exports[export_index]
  size_t export_index = 0;
};

// Runs as one task per partition. A supplied input of a few rows may be listed by several stages; their
// sharings of it need not be the same.
struct Stage {
  size_t partition_count = 1;
  std::vector<ValueId> operations;  // ascending; includes the inputs. Local ones may recur in other stages.
  std::vector<StageInput> inputs;
  std::vector<ValueId> exports;  // what a task's checkpoint holds
  // If set, the exports of any attempt with an equal key and equal sources can replace those of a task.
  std::optional<CacheKey> cache_key;

  // Estimates for one task.
  uint64_t peak_memory_bytes = 0;  // at one party
  uint64_t task_bytes = 0;         // among the parties, without input sharing
  uint64_t round_count = 0;
  std::vector<uint64_t> round_bytes;  // task_bytes, by round
  // Of all tasks, with the inputs that computing parties supply. Zero for a stage with little traffic.
  LinkBytes link_bytes{};
};

// The index of `value` in stage.operations, which contains it.
size_t FindOperationIndex(const Stage& stage, ValueId value);

// A Boolean value of one partition, freshly re-randomized: stages[stage].exports[export_index].
struct ProgramOutput {
  ValueId value = 0;
  size_t stage = 0;
  size_t export_index = 0;
};

struct Program {
  std::vector<Operation> operations;  // in topological order. These ValueIds are not the builder's.
  std::vector<Stage> stages;          // in topological order
  std::vector<ProgramOutput> outputs;
};

// Exact, except for comparison sorts, whose traffic depends on a random shuffle.
struct ProgramCost {
  LinkBytes link_bytes{};        // protocols, and inputs that computing parties supply
  uint64_t input_bytes = 0;      // all input sharing between organizations
  uint64_t total_bytes = 0;      // protocols and input_bytes
  uint64_t round_count = 0;      // along the longest chain of stages
  uint64_t input_row_count = 0;  // the sum over all inputs of their rows in all partitions
};

ProgramCost ComputeProgramCost(const Program& program);
// The byte counts of all tasks of one stage.
ProgramCost ComputeStageCost(const Program& program, const Stage& stage);

// ProgramCost::total_bytes by Operation::label, for labels below `label_count`. An operation without a label
// has that of its last operand.
std::vector<uint64_t> ComputeLabelBytes(const Program& program, size_t label_count);

// The operation::Input operations of `program`, ascending.
std::vector<ValueId> ListInputs(const Program& program);

// SHA-256, in hexadecimal, of everything that determines the parties' messages.
std::string HashProgram(const Program& program);

}  // namespace tercet
