// The core time and the output bytes per row of `snapshot add`, in tasks of the shape that a table of a
// billion rows has. TERCET_FEDERATION names a federation file, and TERCET_TABLE_DIRECTORY a directory
// DATA/OWNER/TABLE.
#include <benchmark/benchmark.h>

#include <cstdlib>
#include <ctime>

#include "local/snapshot/snapshot_tasks.h"
#include "tests/local/support/test_federation.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kTableRows = 1'000'000'000;

fs::path GetPathVariable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  if (value == nullptr) throw std::runtime_error("set " + name);
  return value;
}

std::vector<fs::path> ListFiles(const fs::path& directory) {
  return {fs::directory_iterator(directory), fs::directory_iterator()};
}

// Repeats the files of `directory` up to kTableRows.
SnapshotRequest MakeRequest(const TestFederation& federation, const fs::path& directory) {
  SnapshotRequest request{.table = directory.filename(),
                          .owner = directory.parent_path().filename(),
                          .domain_tables = federation.GetSnapshots("")};
  for (const fs::path& path : ListFiles(directory))
    request.files.push_back(
        InspectSourceFile(federation.GetCatalog().federation.tables.at(request.table), path));
  for (uint64_t index = 0, row_count = 0; row_count < kTableRows; ++index)
    row_count += request.files.emplace_back(SourceFile(request.files[index])).row_count;
  return request;
}

// Runs one task of each kind. It reads all outputs of the preceding one, instead of one output of each of
// many.
void RunSnapshotTasks(benchmark::State& state) {
  const fs::path directory = GetPathVariable("TERCET_TABLE_DIRECTORY");
  TestFederation federation(LoadFederation(GetPathVariable("TERCET_FEDERATION")));
  for (const ColumnDefinition& column :
       federation.GetCatalog().federation.tables.at(directory.filename()).columns) {
    if (const auto& source = column.domain_source)
      federation.AddFiles(source->table, "", ListFiles(directory / "../../public" / source->table));
  }
  const SnapshotJob job(federation.GetCatalog(), MakeRequest(federation, directory));
  const auto row_count = static_cast<double>(job.GetTasks().front().weight);
  const TemporaryDirectory output_directory;
  for ([[maybe_unused]] auto iteration : state) {
    LocalTaskFiles files;
    const auto measure_task = [&](const std::string& kind, size_t bundle_count,
                                  const std::function<void()>& run_task) {
      fs::create_directories(files.output_directory = output_directory.GetPath() / kind);
      const std::clock_t start = std::clock();
      run_task();
      state.counters[kind + "_ns"] =
          1e9 / CLOCKS_PER_SEC * static_cast<double>(std::clock() - start) / row_count;
      files.inputs.clear();
      for (size_t index = 0; index < bundle_count; ++index) {
        files.inputs.push_back(GetOutputPath(files.output_directory, kFirstBundleOutput + index));
        state.counters[kind + "_bytes"] +=
            static_cast<double>(fs::file_size(files.inputs.back())) / row_count;
      }
    };
    const SnapshotSpecification& specification = job.GetSpecification();
    measure_task("split", specification.bucket_count, [&] { job.RunTask(0, files, {}); });
    measure_task("merge", specification.key_task_count, [&] {
      state.counters["segment_bytes"] =
          static_cast<double>(RunMergeTask({specification, {}, files, {}}).segments.at(0).byte_count) /
          row_count;
    });
    measure_task("key", 0, [&] { RunKeyTask({specification, {}, files, {}}); });
  }
}

BENCHMARK(RunSnapshotTasks)->Iterations(1)->MeasureProcessCPUTime()->Unit(benchmark::kSecond);

}  // namespace
}  // namespace tercet
