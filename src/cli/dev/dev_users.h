// What the owners and the analyst of a one-machine federation would do by hand.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cli/dev/dev_federation.h"
#include "server/client/client.h"

namespace tercet {

class DevUsers {
 public:
  // Returns once every coordinator is ready and has all its workers.
  explicit DevUsers(DevFederation& federation);

  // An empty `recipient` is the federation's default.
  Client& GetRecipientClient(const std::string& recipient);
  // Adds the files DIRECTORY/<organization>/<table>/* and DIRECTORY/public/<table>/*.
  void AddSnapshots(const std::filesystem::path& data_directory);
  // Approves on behalf of every owner. An empty `recipient` is the federation's default.
  void ApproveQueries(const std::vector<QueryText>& queries, const std::string& recipient);
  // Runs one batch, and writes each released answer and report.json. Returns whether all were released.
  bool RunBatch(const std::vector<QueryText>& queries, const std::string& recipient,
                const std::filesystem::path& output_directory);

 private:
  void AddTableSnapshots(const std::filesystem::path& data_directory, bool is_public);

  DevFederation& federation_;
  std::vector<std::string> organizations_;
  std::map<std::string, std::unique_ptr<Client>> clients_;
  double snapshot_seconds_ = 0;
  double approval_seconds_ = 0;
};

}  // namespace tercet
