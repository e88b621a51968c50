// A running coordinator or worker.
#pragma once

#include <memory>

#include "log/protocol.h"
#include "net/node_config.h"
#include "net/transport.h"
#include "runtime/timeouts.h"

namespace tercet {

class MirrorSender;

// The defaults suit a deployment; tests shorten the timeouts.
struct NodeOptions {
  LogTimeouts log_timeouts;
  RuntimeTimeouts runtime_timeouts;
  std::chrono::milliseconds repair_interval{2000};   // between checks of the snapshots' replicas
  std::chrono::milliseconds scrub_interval{10'000};  // between checks of one segment, or one batch's outputs
  bool owns_process = false;                         // as in RuntimeWorkerOptions
  EgressTap tap;
  FileSystem* file_system = &GetSystemFileSystem();     // for a coordinator's ChecksummedStores
  std::chrono::milliseconds list_loss_timeout{15'000};  // until a segment list that no node has is lost
  std::chrono::seconds compaction_delay{30};            // the least age of a snapshot that is compacted
  std::chrono::milliseconds lease_duration{4000};       // from a coordinator's last renewal until a takeover
  // StartVotingNode sets these three, and `file_system`, for the active coordinator.
  MirrorSender* mirror = nullptr;
  std::function<bool()> has_lease;
  std::function<void()>
      report_restart_failure;  // called once a restart of the services has failed repeatedly
};

// Serves on its own threads until it is destroyed. Destruction writes nothing that recovery needs, so it is
// equivalent to a crash.
class Node {
 public:
  virtual ~Node() = default;
};

// Returns once the node listens. Throws UserError if the configuration is invalid.
std::unique_ptr<Node> StartNode(const NodeConfig& config, const NodeOptions& options = {});

}  // namespace tercet
