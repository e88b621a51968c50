#include "runtime/execution/secret_run.h"

#include "runtime/protocol.h"

namespace tercet {

SecretRun::SecretRun(WorkerServices& services, std::shared_ptr<LoadedBatch> batch,
                     SecretAssignment assignment, std::shared_ptr<Run> run)
    : services(services),
      batch(std::move(batch)),
      assignment(std::move(assignment)),
      run(std::move(run)),
      inbox(std::make_shared<Inbox>(services.compute_pool, this->run->GetStopToken())),
      graph(this->batch->graph),
      program(graph.GetPlan().program),
      stage_index(graph.GetStageIndex(this->assignment.task)),
      node(graph.GetStages()[stage_index]),
      stage(program.stages[stage_index]),
      partition(graph.GetPartition(this->assignment.task)),
      party(graph.FindParty(services.organization)) {}

void SecretRun::SendShares(int receiver_party, const std::string& slot, RunMessage message,
                           SendWindow::Permit permit) {
  SendMessage(kDeliverShares, graph.GetParties()[receiver_party], GetStageLabel(stage_index),
              EncodeRunMessage(assignment.run.id, slot, std::move(message)), std::move(permit));
}

void SecretRun::SendIndexKeys(size_t hybrid_index, const std::string& slot, RunMessage message) {
  SendMessage(kDeliverIndexKeys, graph.GetPlan().hybrid_indexes[hybrid_index].organization,
              GetIndexLabel(hybrid_index), EncodeRunMessage(assignment.run.id, slot, std::move(message)), {});
}

// The recipient comes from this worker's own plan, and TLS authenticates it. The leader supplies only its
// address.
void SecretRun::SendMessage(const MessageType& type, const std::string& recipient, const std::string& label,
                            Message message, SendWindow::Permit permit) {
  message.batch_id = batch->spec.batch_id;
  message.label = label;
  const Endpoint endpoint{recipient, assignment.run.participants.at(recipient).address};
  auto callback = [complete = run->BeginOperation(), permit = std::move(permit)](
                      const std::exception_ptr& error, const Message&) mutable {
    permit = nullptr;
    complete(error);
  };
  services.transport.CallAsync(endpoint, type, std::move(message), std::move(callback),
                               {.stop_token = run->GetStopToken()});
}

std::vector<Payload> SecretRun::ReadSections(const std::vector<SectionAddress>& sections) const {
  const auto start_time = RuntimeClock::now();
  std::map<std::string, std::vector<size_t>> indexes_by_address;
  for (size_t index = 0; index < sections.size(); ++index) {
    indexes_by_address[assignment.checkpoints.at(sections[index].task).address].push_back(index);
  }
  std::vector<Payload> contents(sections.size());
  for (const auto& [address, indexes] : indexes_by_address) {
    SectionRequest request{.job_id = GetBatchJobId(batch->spec.batch_id)};
    for (const size_t index : indexes) request.sections.push_back(sections[index]);
    const std::vector<Payload> received =
        address == services.address
            ? batch->checkpoints.ReadSections(request.sections)
            : FetchSections(services.transport, address, request, run->GetStopToken());
    for (size_t position = 0; position < indexes.size(); ++position)
      contents[indexes[position]] = received[position];
  }
  if (!sections.empty()) run->LogStep("checkpoints_read", start_time);
  return contents;
}

void SecretRun::WriteCheckpoint(const CheckpointRecord& record,
                                const std::function<void(CheckpointWriter&)>& write_sections) const {
  const auto start_time = RuntimeClock::now();
  batch->cache.SaveCheckpoint(assignment.task, record, write_sections);
  batch->checkpoints.WriteCheckpoint(assignment.task, record, node.has_output, write_sections,
                                     run->GetStopToken());
  run->LogStep("checkpoint_written", start_time);
  run->CheckNotStopped();
}

}  // namespace tercet
