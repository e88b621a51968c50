#include "tests/mpc/support/three_party_harness.h"

#include <gtest/gtest.h>

#include <array>
#include <memory>
#include <random>

#include "common/error.h"
#include "mpc/input_sharing.h"

namespace tercet {
namespace {

// Checkpoints pass through their serialized form, as they do in the runtime.
struct TaskCheckpoint {
  PerParty<std::vector<ShareMessage>> exports;
};

// Each test draws the same sequence whenever it runs, so that its outcome is reproducible.
// --gtest_random_seed selects another sequence.
void FillSeededBytes(std::span<std::byte> bytes) {
  thread_local const testing::TestInfo* seeded_test = nullptr;
  thread_local std::mt19937_64 random(0);
  const testing::TestInfo* test = testing::UnitTest::GetInstance()->current_test_info();
  if (std::exchange(seeded_test, test) != test) random.seed(0x5eed + GTEST_FLAG_GET(random_seed));
  std::ranges::generate(bytes, [] { return static_cast<std::byte>(random()); });
}

class ProgramRunner {
 public:
  ProgramRunner(const Program& program, const InputProvider& provide_input, const HarnessOptions& options)
      : program_(program), provide_input_(provide_input), options_(options), random_(options.seed) {}

  HarnessResult Run() && {
    for (size_t stage = 0; stage < program_.stages.size(); ++stage) RunStage(stage);
    for (const ProgramOutput& output : program_.outputs) {
      PerParty<Shares>& shares = result_.output_shares.emplace_back();
      for (int party = 0; party < kPartyCount; ++party) {
        std::vector<Shares> partitions(program_.stages[output.stage].partition_count);
        for (size_t partition = 0; partition < partitions.size(); ++partition)
          partitions[partition] = LoadExport(output.stage, partition, party, output.export_index);
        shares[party] = ConcatenateShares(partitions);
      }
      result_.outputs.push_back(OpenShares(shares));
    }
    for (const ValueId input : ListInputs(program_)) {
      result_.cost.input_row_count += program_.operations[input].shape.GetTotalRowCount();
    }
    return std::move(result_);
  }

 private:
  void RunStage(size_t index) {
    const Stage& stage = program_.stages[index];
    uint64_t start_round = 0;
    for (const StageInput& input : stage.inputs) {
      if (input.source != StageInput::Source::kSupplier)
        start_round = std::max(start_round, end_rounds_.at(input.source_stage));
    }
    checkpoints_.emplace_back();
    uint64_t round_count = 0;
    for (size_t partition = 0; partition < stage.partition_count; ++partition) {
      round_count = std::max(round_count, RunTask(index, partition));
    }
    end_rounds_.push_back(start_round + round_count);
    result_.cost.round_count = std::max(result_.cost.round_count, end_rounds_.back());
  }

  // Returns the number of rounds.
  uint64_t RunTask(size_t stage, size_t partition) {
    std::vector<PerParty<Shares>> supplied;
    for (const StageInput& input : program_.stages[stage].inputs)
      supplied.push_back(SupplyInput(input, partition));
    PerParty<PairKey> keys;
    for (PairKey& key : keys) std::ranges::generate(key, [&] { return static_cast<uint8_t>(random_()); });
    if (options_.edit_keys) options_.edit_keys(keys);
    PerParty<std::unique_ptr<TaskEvaluator>> evaluators;
    for (int party = 0; party < kPartyCount; ++party) {
      const auto load_input = [&, party](size_t i) {
        return LoadInput(program_.stages[stage].inputs[i], partition, party, supplied[i][party]);
      };
      evaluators[party] = std::make_unique<TaskEvaluator>(
          program_, TaskDefinition{stage, partition, party, keys[party], keys[GetNextParty(party)],
                                   load_input, options_.parallel_for});
    }
    TappedMessage position{stage, partition};
    for (PerParty<RoundMessages> inboxes; RunRound(evaluators, inboxes, position);) ++position.round;
    TaskCheckpoint& checkpoint = checkpoints_[stage].emplace_back();
    for (int party = 0; party < kPartyCount; ++party) {
      for (const Shares& shares : evaluators[party]->TakeExports())
        checkpoint.exports[party].push_back(SerializeShares(shares));
    }
    return position.round;
  }

  // Returns false once the task is complete.
  bool RunRound(PerParty<std::unique_ptr<TaskEvaluator>>& evaluators, PerParty<RoundMessages>& inboxes,
                const TappedMessage& position) {
    PerParty<std::optional<RoundMessages>> sent;
    for (int party = 0; party < kPartyCount; ++party) {
      sent[party] = evaluators[party]->RunRound(std::move(inboxes[party]));
      Check(sent[party].has_value() == sent[0].has_value(), "the parties disagree on the number of rounds");
    }
    if (!sent[0]) return false;
    for (int party = 0; party < kPartyCount; ++party) {
      RecordMessage(position, party, GetPreviousParty(party), sent[party]->previous);
      RecordMessage(position, party, GetNextParty(party), sent[party]->next);
      inboxes[GetPreviousParty(party)].next = std::move(sent[party]->previous);
      inboxes[GetNextParty(party)].previous = std::move(sent[party]->next);
    }
    return true;
  }

  void RecordMessage(const TappedMessage& position, int sender, int receiver, const ShareMessage& message) {
    result_.cost.link_bytes[sender][receiver] += message.bytes.size();
    result_.cost.total_bytes += message.bytes.size();
    if (options_.tap)
      options_.tap({position.stage, position.partition, position.round, sender, receiver, &message});
  }

  PerParty<Shares> SupplyInput(const StageInput& input, size_t partition) {
    if (input.source != StageInput::Source::kSupplier) return {};
    const Operation& definition = program_.operations[input.value];
    const std::optional<int> supplier = std::get<operation::Input>(definition.parameters).supplier_party;
    PerParty<ShareMessage> messages = ShareInput(
        definition, partition, provide_input_(input.input_id, partition, definition), FillSeededBytes);
    PerParty<Shares> shares;
    for (int party = 0; party < kPartyCount; ++party) {
      shares[party] = ReceiveInput(definition, partition, party, messages[party]);
      if (party == supplier) continue;
      const size_t size = messages[party].bytes.size();
      result_.cost.input_bytes += size;
      result_.cost.total_bytes += size;
      if (supplier) result_.cost.link_bytes[*supplier][party] += size;
    }
    if (options_.edit_input_shares) options_.edit_input_shares(definition, partition, shares);
    return shares;
  }

  Shares LoadExport(size_t stage, size_t partition, int party, size_t export_index) const {
    return DeserializeShares(checkpoints_.at(stage).at(partition).exports[party].at(export_index).bytes);
  }

  Shares LoadInput(const StageInput& input, size_t partition, int party, const Shares& supplied) const {
    const Operation& definition = program_.operations[input.value];
    if (input.source == StageInput::Source::kSupplier) return supplied;
    if (input.source != StageInput::Source::kExchange) {
      const size_t source_partition = input.source == StageInput::Source::kBroadcast ? 0 : partition;
      return LoadExport(input.source_stage, source_partition, party, input.export_index);
    }
    std::vector<Shares> subpartitions;
    subpartitions.reserve(program_.stages[input.source_stage].partition_count);
    for (size_t source = 0; source < program_.stages[input.source_stage].partition_count; ++source) {
      subpartitions.push_back(
          SliceSubpartition(LoadExport(input.source_stage, source, party, input.export_index), partition,
                            definition.shape.partition_count));
    }
    return ConcatenateShares(subpartitions);
  }

  const Program& program_;
  const InputProvider& provide_input_;
  const HarnessOptions& options_;
  std::mt19937_64 random_;
  std::vector<std::vector<TaskCheckpoint>> checkpoints_;  // by stage and partition
  std::vector<uint64_t> end_rounds_;
  HarnessResult result_;
};

}  // namespace

HarnessResult RunProgram(const Program& program, const InputProvider& provide_input,
                         const HarnessOptions& options) {
  return ProgramRunner(program, provide_input, options).Run();
}

ClearColumn MakeColumn(const std::vector<BigInt>& values, size_t bit_width) {
  ClearColumn column = ClearColumn::MakeZeros(values.size(), bit_width);
  for (size_t row = 0; row < values.size(); ++row) column.SetValue(row, values[row]);
  return column;
}

std::vector<BigInt> GetColumnValues(const ClearColumn& column) {
  std::vector<BigInt> values(column.row_count);
  for (size_t row = 0; row < values.size(); ++row) values[row] = column.GetValue(row);
  return values;
}

}  // namespace tercet
