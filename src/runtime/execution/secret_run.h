// One organization's part in one run of a secret task: the context of its coroutines.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/execution/loaded_batch.h"
#include "runtime/execution/worker_services.h"

namespace tercet {

// Thread-safe. Its coroutines share it; the inbox closes when the last one ends.
class SecretRun {
 public:
  SecretRun(WorkerServices& services, std::shared_ptr<LoadedBatch> batch, SecretAssignment assignment,
            std::shared_ptr<Run> run);

  // These do not block. The run stays incomplete until the message is acknowledged, and fails if it is lost.
  // `permit` is held until then.
  void SendShares(int receiver_party, const std::string& tag, const RunMessage& message,
                  const SendWindow::Permit& permit = {});
  void SendIndexKeys(size_t hybrid_index, const std::string& tag, const RunMessage& message);

  auto ReceiveFromParty(int sender_party, std::string tag) {
    return inbox->ReceiveMessage(graph.GetParties()[sender_party], std::move(tag));
  }

  // Blocks. Reads sections of the assignment's checkpoints, wherever in the organization they are.
  std::vector<Payload> ReadSections(const std::vector<SectionAddress>& sections) const;
  // Blocks.
  void WriteCheckpoint(const CheckpointRecord& record,
                       const std::function<void(CheckpointWriter&)>& write_sections) const;

  WorkerServices& services;
  const std::shared_ptr<LoadedBatch> batch;
  const SecretAssignment assignment;
  const std::shared_ptr<Run> run;
  const std::shared_ptr<Inbox> inbox;
  const TaskGraph& graph;
  const Program& program;
  const size_t stage_index;
  const StageNode& node;
  const Stage& stage;
  const size_t partition;
  const int party;  // or kNoParty

 private:
  void SendFragments(const MessageType& type, const std::string& recipient, const std::string& label,
                     std::vector<Message> fragments, const SendWindow::Permit& permit);
};

}  // namespace tercet
