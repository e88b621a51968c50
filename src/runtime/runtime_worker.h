// The worker's part of the runtime: it sends heartbeats to its coordinator, runs the tasks that the
// coordinator assigns, and serves its files to the organization's other nodes (docs/runtime.md).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "catalog/federation.h"
#include "common/files.h"
#include "local/job.h"
#include "local/snapshot/segment_store.h"
#include "net/node_config.h"
#include "runtime/batch_spec.h"
#include "runtime/timeouts.h"

namespace tercet {

class Transport;

// Builds a job from LocalJobRequest::parameters. Runs on a thread that may block.
using LocalJobFactory = std::function<std::shared_ptr<const LocalJob>(const std::string& parameters)>;

struct RuntimeWorkerOptions {
  std::map<std::string, LocalJobFactory> job_factories;  // by LocalJobRequest::kind
  std::function<BatchPlan(const Catalog&, const std::vector<QueryText>&, const CompileOptions&)>
      compile_batch = CompileBatch;
  FileSystem* checkpoint_file_system = &GetSystemFileSystem();  // must outlive the worker
  RuntimeTimeouts timeouts;
  bool owns_process = false;  // so its resident memory counts against the budget
};

// Keeps its files in "runtime" below the state directory. Stop the transport before destroying this object.
class RuntimeWorker {
 public:
  // Registers handlers, so construct it before Transport::StartServing. Reports the content of `segments`
  // with each heartbeat, and removes a segment that a task finds corrupt.
  RuntimeWorker(Transport& transport, const NodeConfig& config, Federation federation, SegmentStore& segments,
                RuntimeWorkerOptions options = {});
  ~RuntimeWorker();

  // Whether the coordinator has addressed this process within the heartbeat timeout. Thread-safe.
  bool IsConnected() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tercet
