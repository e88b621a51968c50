// Measures the CPU time of the secret stage of a batch at any scale, from manifests (docs/benchmarks.md).
//
// It evaluates one task of each partitioned stage with all three parties on one thread, and multiplies by the
// stage's task count. Supplied inputs are zeros and random permutations. It omits the transport, the disk and
// the cleartext sort of a hybrid index.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <pthread.h>

#include <CLI/CLI.hpp>
#include <map>

#include "mpc/input_sharing.h"
#include "mpc/task_evaluator.h"
#include "runtime/execution/speed_monitor.h"
#include "runtime/support/allocator.h"
#include "server/client/client.h"
#include "server/plans/manifest_file.h"

namespace tercet {
namespace {

template <typename Element>
using PerParty = std::array<Element, kPartyCount>;

// Evaluates partition 0 of stages, in topological order.
class StageSampler {
 public:
  explicit StageSampler(const Program& program) : program_(program) {}

  // Returns each party's CPU seconds.
  PerParty<double> RunTask(size_t stage_index) {
    seconds_ = {};
    const Stage& stage = program_.stages[stage_index];
    std::vector<PerParty<ShareMessage>> inputs;
    inputs.reserve(stage.inputs.size());
    for (const StageInput& input : stage.inputs) inputs.push_back(EncodeInput(input));
    PerParty<std::optional<TaskEvaluator>> evaluators;
    for (int party = 0; party < kPartyCount; ++party) {
      const auto load_input = [&, party](size_t index) {
        const ShareMessage message = std::move(inputs[index][party]);
        if (stage.inputs[index].source != StageInput::Source::kSupplier)
          return DeserializeShares(message.bytes);
        return ReceiveInput(program_.operations[stage.inputs[index].value], 0, party, message);
      };
      ChargeParty(party, [&] {
        evaluators[party].emplace(program_, TaskDefinition{stage_index, 0, party, MakeKey(party),
                                                           MakeKey(GetNextParty(party)), load_input});
      });
    }
    RunRounds(evaluators);
    for (int party = 0; party < kPartyCount; ++party) {
      ChargeParty(party, [&] {
        for (const Shares& shares : evaluators[party]->TakeExports())
          exports_[stage_index][party].push_back(SerializeShares(shares));
        evaluators[party].reset();
      });
    }
    return seconds_;
  }

 private:
  static PairKey MakeKey(int pair) { return {static_cast<uint8_t>(pair)}; }

  // The thread's name lets `perf report --comm` select a party.
  void ChargeParty(int party, const std::function<void()>& function) {
    pthread_setname_np(pthread_self(), fmt::format("party{}", party).c_str());
    const auto start_time = GetThreadCpuTime();
    function();
    seconds_[party] += std::chrono::duration<double>(GetThreadCpuTime() - start_time).count();
    pthread_setname_np(pthread_self(), "benchmark");
  }

  void RunRounds(PerParty<std::optional<TaskEvaluator>>& evaluators) {
    for (PerParty<RoundMessages> received;;) {
      PerParty<std::optional<RoundMessages>> sent;
      for (int party = 0; party < kPartyCount; ++party)
        ChargeParty(party, [&] { sent[party] = evaluators[party]->RunRound(std::move(received[party])); });
      if (!sent[0]) return;
      for (int party = 0; party < kPartyCount; ++party) {
        received[GetPreviousParty(party)].next = std::move(sent[party]->previous);
        received[GetNextParty(party)].previous = std::move(sent[party]->next);
      }
    }
  }

  PerParty<ShareMessage> EncodeInput(const StageInput& input) {
    const Operation& definition = program_.operations[input.value];
    PerParty<ShareMessage> messages;
    if (input.source != StageInput::Source::kSupplier) {
      for (int party = 0; party < kPartyCount; ++party)
        messages[party] = SerializeShares(MakeImport(input, party));
      return messages;
    }
    ClearColumn column = ClearColumn::MakeZeros(definition.shape.row_count, definition.bit_width);
    if (definition.kind == ShareKind::kPermutation)
      std::ranges::copy(GeneratePermutation({}, column.row_count), column.limbs.begin());
    const auto share_column = [&] { messages = ShareInput(definition, 0, column); };
    const std::optional<int> supplier = std::get<operation::Input>(definition.parameters).supplier_party;
    supplier ? ChargeParty(*supplier, share_column) : share_column();
    return messages;
  }

  // The exports of a stage that was not evaluated are zeros. An exchange repeats partition 0's subpartition.
  Shares MakeImport(const StageInput& input, int party) const {
    const Operation& definition = program_.operations[input.value];
    if (!exports_.contains(input.source_stage)) {
      if (definition.kind == ShareKind::kPermutation) return PermutationShares();
      return definition.kind == ShareKind::kBoolean ? MakeZeroShares<BitPlanes>(definition)
                                                    : MakeZeroShares<RingVector>(definition);
    }
    Shares shares = DeserializeShares(exports_.at(input.source_stage)[party][input.export_index].bytes);
    if (input.source != StageInput::Source::kExchange) return shares;
    return ConcatenateShares(std::vector(program_.stages[input.source_stage].partition_count,
                                         SliceSubpartition(shares, 0, definition.shape.partition_count)));
  }

  template <typename Vector>
  static Shares MakeZeroShares(const Operation& definition) {
    const Vector zeros = Vector::MakeZeros(definition.shape.row_count, definition.bit_width);
    return PartyShares<Vector>{zeros, zeros};
  }

  const Program& program_;
  std::map<size_t, PerParty<std::vector<ShareMessage>>> exports_;  // by stage
  PerParty<double> seconds_{};
};

void MeasureStages(const Program& program, size_t min_task_count) {
  StageSampler sampler(program);
  PerParty<double> total_seconds{};
  double total_gigabytes = 0;
  fmt::print("stage tasks operations      GB CPU seconds of each party\n");
  for (size_t index = 0; index < program.stages.size(); ++index) {
    const Stage& stage = program.stages[index];
    if (stage.partition_count < min_task_count) continue;
    const double gigabytes = static_cast<double>(ComputeStageCost(program, stage).total_bytes) / 1e9;
    fmt::print("{:5} {:5} {:10} {:7.2f} ", index, stage.partition_count, stage.operations.size(), gigabytes);
    try {
      PerParty<double> seconds = sampler.RunTask(index);
      for (int party = 0; party < kPartyCount; ++party) {
        seconds[party] *= static_cast<double>(stage.partition_count);
        total_seconds[party] += seconds[party];
      }
      total_gigabytes += gigabytes;
      fmt::print("{:7.0f}\n", fmt::join(seconds, " "));
    } catch (const std::logic_error& error) {
      fmt::print("not measured, because its inputs are invalid: {}\n", error.what());
    }
  }
  fmt::print("{:22} {:7.2f} {:7.0f}\n", "total", total_gigabytes, fmt::join(total_seconds, " "));
}

int RunBenchmark(int argument_count, char** arguments) {
  constexpr uint64_t kThreadBudgetBytes = uint64_t{3} << 30;
  CLI::App app("Measure the CPU time of the secret stage of a batch");
  std::filesystem::path federation_path;
  std::filesystem::path manifest_path;
  std::vector<std::filesystem::path> query_paths;
  size_t min_task_count = 100;
  app.add_option("federation", federation_path, "The federation file")->required();
  app.add_option("manifests", manifest_path, "From `tercet explain --save-manifests`")->required();
  app.add_option("queries", query_paths, "SQL files")->required();
  app.add_option("--min-tasks", min_task_count, "Skip stages with fewer tasks")->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);

  ConfigureAllocator(kThreadBudgetBytes);
  const Federation federation = LoadFederation(federation_path);
  const BatchPlan plan =
      CompileBatch(MakeCatalog(federation, ReadManifestFile(manifest_path, federation)),
                   ReadQueryFiles(query_paths), {.recipient = federation.recipients.at(0)});
  MeasureStages(plan.program, min_task_count);
  return 0;
}

}  // namespace
}  // namespace tercet

int main(int argc, char** argv) {
  try {
    return tercet::RunBenchmark(argc, argv);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
