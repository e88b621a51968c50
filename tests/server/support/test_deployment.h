// A federation of real nodes in this process, connected by mutual TLS on loopback.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/files.h"
#include "server/client/client.h"
#include "server/node/node.h"
#include "tests/common/support/wait_until.h"
#include "tests/net/support/port_reservations.h"
#include "tests/server/support/crashing_disk.h"

namespace tercet {

// Replaces parts of a TestDeployment.
struct DeploymentOptions {
  std::string schema;
  std::string policy;  // the federation file without its organizations
  // Sees each message that leaves an organization, on the sender's I/O threads.
  std::function<void(const std::string& sender, const EgressKey& key, std::string_view type_name,
                     const Message& message)>
      tap;
  // Of heartbeats, repairs and scrubbing. A longer one costs less CPU time, and slows recovery.
  std::chrono::milliseconds periodic_interval{50};
};

// The computing parties are office, which owns nothing, north and south. The table `sales` belongs to north,
// south and west. Answers go to office or to auditor, which neither computes nor owns data. North has three
// workers, and every other organization one. Nodes are named "north/coordinator", "north/worker1" and so on.
class TestDeployment {
 public:
  struct SentMessage {
    std::string sender;
    EgressKey key;
    std::string bytes;  // the header and the payload
  };

  // Returns once every organization is ready.
  TestDeployment();
  explicit TestDeployment(DeploymentOptions options);
  ~TestDeployment();

  void StartNode(const std::string& node);
  void StopNode(const std::string& node);
  // Restarts the node with an empty state directory.
  void WipeNode(const std::string& node);
  // Wipes the coordinator, and restarts it on a disk that the test can fail.
  CrashingDisk& InstallCrashingDisk(const std::string& node);
  // Applies to the node's next start.
  NodeConfig& GetNodeConfig(const std::string& node) { return node_configs_.at(node); }
  std::filesystem::path GetStateDirectory(const std::string& node) const;
  // The files in a directory of the node's state; none if the directory is missing.
  std::vector<std::string> ListStateFiles(const std::string& node, const std::string& directory) const;

  // The organization's owner.
  Client& GetClient(const std::string& organization) { return *clients_.at(organization); }
  std::filesystem::path GetUserConfigPath(const std::string& organization, Role role) const;
  // Writes a file below the workers' import directory, and returns its path.
  std::string WriteInputFile(const std::string& name, const std::string& content) const;
  // Adds a snapshot of `sales` from CSV rows of (id, region, amount).
  AddedSnapshot AddSales(const std::string& owner, const std::string& rows);
  // Adds the public table `regions`, and two sales for each owner.
  void AddDefaultSnapshots();
  void ApproveAtAllOwners(const std::vector<QueryText>& queries, const std::string& recipient = "");

  // Every message so far that left an organization and is not of class kControl.
  std::vector<SentMessage> ListDataMessages() const;
  // Whether any message that left an organization contains `text`.
  bool HasSentText(const std::string& text) const;

 private:
  // Returns the organization's section of the federation file.
  std::string CreateOrganization(const std::string& organization, size_t worker_count);

  DeploymentOptions options_;
  TemporaryDirectory directory_;
  PortReservations ports_;
  std::map<std::string, NodeConfig> node_configs_;
  mutable std::mutex mutex_;
  std::vector<SentMessage> sent_messages_;
  std::map<std::string, CrashingDisk> crashing_disks_;
  std::map<std::string, std::unique_ptr<Node>> nodes_;
  std::map<std::string, std::unique_ptr<Client>> clients_;
};

inline const QueryText kTotalQuery{
    "total", "SELECT region, sum(amount) AS total FROM sales GROUP BY region ORDER BY region"};
inline const std::string kTotalAnswer = "region,total\nEU,111.50\nUS,222.00\n";  // over AddDefaultSnapshots
inline const QueryText kCountQuery{"count", "SELECT count(*) AS sale_count FROM sales"};

// Waits for the batch, and returns the query's answer as CSV.
std::string FetchCsv(Client& client, const std::string& batch_id, const std::string& query_name);

}  // namespace tercet
