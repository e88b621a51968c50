#include "tests/leakage/support/tapped_deployment.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "common/threads.h"

namespace tercet {

std::string LinkMessage::EncodeBytes() const {
  std::string bytes;
  nlohmann::json::to_msgpack(message.header, bytes);
  return bytes.append(message.payload.GetBytes());
}

class LogCapture::Sink : public spdlog::sinks::base_sink<std::mutex> {
 public:
  std::vector<std::string> ListLines() {
    const std::scoped_lock lock(mutex_);
    return lines_;
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    lines_.emplace_back(message.payload.begin(), message.payload.end());
  }
  void flush_() override {}

  std::vector<std::string> lines_;
};

LogCapture::LogCapture() : sink_(std::make_shared<Sink>()), previous_logger_(spdlog::default_logger()) {
  const auto logger = std::make_shared<spdlog::logger>("capture", sink_);
  logger->set_level(spdlog::level::debug);
  spdlog::set_default_logger(logger);
}

LogCapture::~LogCapture() { spdlog::set_default_logger(previous_logger_); }

std::vector<std::string> LogCapture::ListLines() const { return sink_->ListLines(); }

TappedDeployment::TappedDeployment(Policy policy, std::function<void(const LinkMessage&)> observe_message)
    : observe_message_(std::move(observe_message)),
      nodes_({kLeakageSchema, FormatPolicy(policy), std::bind_front(&TappedDeployment::RecordMessage, this),
              std::chrono::milliseconds(400)}) {}

void TappedDeployment::RecordMessage(const std::string& sender, const EgressKey& key,
                                     std::string_view type_name, const Message& message) {
  LinkMessage tapped{sender, key, std::string(type_name), message};
  if (observe_message_) observe_message_(tapped);
  const std::scoped_lock lock(mutex_);
  messages_.push_back(std::move(tapped));
}

void TappedDeployment::AddSnapshots(const DataSet& data_set) {
  RunInParallel(kOrganizations.size(), [&](size_t index) {
    const std::string& owner = kOrganizations[index];
    if (!data_set.contains(owner)) return;
    GetClient(owner).AddSnapshot(
        {GetOwnedTable(owner), {nodes_.WriteInputFile(owner + ".csv", FormatCsvFile(owner, data_set))}});
  });
}

void TappedDeployment::SubmitBatch(const std::string& batch_id, const std::vector<QueryText>& queries,
                                   const std::string& recipient) {
  nodes_.ApproveAtAllOwners(queries, recipient);
  GetClient("office").Approve({queries, recipient});
  GetClient("office").Submit({batch_id, queries, recipient});
}

std::map<std::string, BatchStatus> TappedDeployment::WaitForBatch(const std::string& batch_id) {
  std::map<std::string, BatchStatus> statuses;
  for (const std::string& organization : kOrganizations)
    statuses[organization] = GetClient(organization).WaitForBatch(batch_id);
  return statuses;
}

std::vector<LinkMessage> TappedDeployment::TakeMessages() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(messages_, {});
}

}  // namespace tercet
