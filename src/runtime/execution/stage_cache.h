// One worker's copies of the checkpoints of stages that have a Stage::cache_key, for later batches.
//
// A batch imports them as its own checkpoints, with their attempt IDs. The leader then treats them like any
// checkpoint after a restart: it uses an attempt that three parties hold, repairs one that two hold, and
// otherwise runs the task. So no state of the cache can mix attempts or change an answer (I11), and its files
// may be deleted at any time.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "runtime/execution/checkpoint_store.h"
#include "runtime/task_graph.h"

namespace tercet {

// The view of one batch. Thread-safe. A failure of the cache is logged, not thrown.
class StageCache {
 public:
  // When a batch is loaded, the least recently used entries of other stages are removed down to this size.
  static constexpr uint64_t kMaxBytes = uint64_t{2} << 30;

  // `graph` must outlive the cache.
  StageCache(const std::filesystem::path& directory, const TaskGraph& graph, const BatchSpec& spec,
             uint64_t max_bytes = kMaxBytes);

  // Copies the cached checkpoints of the tasks of which `checkpoints` has no record.
  void ImportCheckpoints(CheckpointStore& checkpoints);
  // Does nothing unless the task's stage is cached.
  void SaveCheckpoint(TaskIndex task, const CheckpointRecord& record,
                      const std::function<void(CheckpointWriter&)>& write_sections);

 private:
  const TaskGraph& graph_;
  std::map<size_t, CheckpointStore> entries_;  // by stage; their tasks are the stage's partitions
};

}  // namespace tercet
