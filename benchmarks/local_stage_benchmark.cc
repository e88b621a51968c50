// One owner's local stage of the nightly batch, on one core. TERCET_DATA_DIRECTORY names the output directory
// of examples/nightly/generate.py.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <cstdlib>

#include "compiler/compiler.h"
#include "local/job_runner.h"
#include "tests/local/support/batch_inputs.h"

namespace tercet {
namespace {

const std::filesystem::path kNightlyDirectory = TERCET_SOURCE_DIRECTORY "/examples/nightly";
const std::string kOwner = "bank1";

std::filesystem::path GetDataDirectory() {
  const char* directory = std::getenv("TERCET_DATA_DIRECTORY");
  if (directory == nullptr) throw std::runtime_error("set TERCET_DATA_DIRECTORY to generated nightly data");
  return directory;
}

struct Workload {
  Workload() : federation(LoadFederation(kNightlyDirectory / "hybrid.toml"), 1, 8) {
    federation.AddDirectory(GetDataDirectory());
    std::vector<QueryText> queries;
    for (const std::string& name : GetSystemFileSystem().ListDirectory(kNightlyDirectory / "queries")) {
      queries.push_back({name, ReadFile(kNightlyDirectory / "queries" / name)});
    }
    plan = CompileBatch(federation.GetCatalog(), queries, {.recipient = "office"});
  }

  TestFederation federation;
  BatchPlan plan;
};

const Workload& GetWorkload() {
  static const Workload kWorkload;
  return kWorkload;
}

// Runs `job`, and reports rows per second and the bytes of all task outputs.
void MeasureJob(benchmark::State& state, const LocalJob& job, uint64_t row_count) {
  const TemporaryDirectory directory;
  for ([[maybe_unused]] auto iteration : state)
    RunJob(job, &GetWorkload().federation.GetStore(), directory.GetPath());
  uint64_t byte_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.GetPath())) {
    if (entry.is_regular_file()) byte_count += entry.file_size();
  }
  state.SetItemsProcessed(state.iterations() * row_count);
  state.counters["tasks"] = job.GetTasks().size();
  state.counters["output_bytes"] = byte_count;
}

void RunQueryJob(benchmark::State& state) {
  const auto& [federation, plan] = GetWorkload();
  const auto snapshots = federation.GetSnapshots(kOwner);
  uint64_t row_count = 0;
  for (const auto& [table, snapshot] : snapshots) {
    for (const Segment& segment : ListSegments(snapshot)) row_count += segment.row_count;
  }
  const QueryJob job(plan, GetInputIds(plan.program), federation.GetCatalog(), kOwner, snapshots,
                     {.use_clustering = state.range(0) != 0, .share_scans = state.range(1) != 0});
  MeasureJob(state, job, row_count);
  state.counters["refused_queries"] =
      std::ranges::count_if(plan.queries, [](const QueryPlan& query) { return query.refusal.has_value(); });
}

BENCHMARK(RunQueryJob)
    ->ArgNames({"clustering", "shared_scans"})
    ->Args({1, 1})
    ->Args({0, 1})
    ->Args({1, 0})
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace tercet
