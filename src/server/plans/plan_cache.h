// The plans that this process compiled last.
//
// The submitter, the other coordinators and the workers each compile a batch for themselves (I1). A
// submission announces its queries to all of them first, so that they compile at the same time and find
// the plan here once the batch is accepted (journal/concurrent_compilation.md).
#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <string>

#include "common/files.h"
#include "server/api/compile_input.h"

namespace tercet {

// A batch of more queries is large: its compilation must not delay that of an interactive query.
inline constexpr size_t kMaxSmallQueryCount = 4;

// Thread-safe.
class PlanCache {
 public:
  // Keeps the SearchResults of large batches in `state_directory`.
  PlanCache(const Federation& federation, std::filesystem::path state_directory, FileSystem& file_system)
      : federation_(federation), state_directory_(std::move(state_directory)), file_system_(file_system) {}

  // CompileBatch of `input`. Concurrent calls with equal input share one compilation.
  std::shared_ptr<const BatchPlan> CompilePlan(const CompileInput& input);

 private:
  struct Entry {
    std::string input_hash;
    std::shared_future<std::shared_ptr<const BatchPlan>> plan;
    bool is_large = false;
    uint64_t constant_bytes = 0;
  };

  BatchPlan RunCompiler(const CompileInput& input, const std::string& input_hash);
  // Evicts older entries if too many are large, or if their constants take too much memory.
  void RecordPlanSize(const std::string& input_hash, const BatchPlan& plan);

  const Federation& federation_;
  const std::filesystem::path state_directory_;
  FileSystem& file_system_;
  std::mutex large_compilation_mutex_;
  std::mutex mutex_;
  std::deque<Entry> entries_;  // oldest first
};

}  // namespace tercet
