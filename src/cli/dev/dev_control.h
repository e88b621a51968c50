// How `tercet dev status|kill|...` reach the background process of `tercet dev up`: over a Transport whose
// only trusted CA is created for the purpose. Its client's key lies in the state directory, owner-only.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "cli/dev/dev_federation.h"
#include "net/transport.h"

namespace tercet {

class DevControlServer {
 public:
  // `request_shutdown` must not block.
  DevControlServer(DevFederation& federation, const std::function<void()>& request_shutdown);
  ~DevControlServer();

 private:
  std::filesystem::path session_file_;
  std::unique_ptr<Transport> transport_;
};

// Throws UserError if no federation is running in the state directory.
class DevControlClient {
 public:
  explicit DevControlClient(std::filesystem::path state_directory);

  // {"nodes": [{"name", "address", "state", "process_id", "restarts", "peak_resident_bytes"}],
  //  "links": [{"from", "to", "bytes", "is_blocked"}]}
  nlohmann::json GetStatus();
  void ApplyAction(NodeAction action, const std::vector<std::string>& targets);
  // Blocks the links from `first_side` to `second_side`, and back unless `is_one_way`. An empty
  // `second_side` means all other organizations. Adds to earlier partitions.
  void Partition(const std::vector<std::string>& first_side, const std::vector<std::string>& second_side,
                 bool is_one_way);
  void Heal();
  // Returns once every node has ended.
  void ShutDown();

 private:
  nlohmann::json CallServer(const MessageType& type, nlohmann::json header = {});

  std::filesystem::path state_directory_;
  Endpoint endpoint_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace tercet
