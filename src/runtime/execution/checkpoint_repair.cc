#include "runtime/execution/checkpoint_repair.h"

#include "mpc/shares.h"
#include "runtime/support/byte_list.h"

namespace tercet {
namespace {

std::string GetSectionTag(size_t section) { return "section " + std::to_string(section); }

DetachedCoroutine SendComponents(std::shared_ptr<SecretRun> context) {
  const TaskIndex task = context->assignment.task;
  const int repaired_party = context->assignment.run.repaired_party;
  const CheckpointRecord& record = context->assignment.checkpoints.at(task).record;
  context->SendShares(repaired_party, "record",
                      {.words = {record.attempt, record.lineage, record.round_count}});

  co_await context->services.blocking_pool.SwitchThread();
  for (size_t section = 0; section < context->node.section_count; ++section) {
    std::string components;
    for (const Payload& element :
         SplitByteList(context->ReadSections({{task, record.attempt, section}})[0])) {
      const Shares shares = DeserializeShares(element.GetValues<uint8_t>());
      AppendToByteList(GetBytes(ExtractRepairMessage(shares, context->party, repaired_party)), components);
    }
    context->SendShares(repaired_party, GetSectionTag(section), {.payload = Payload(std::move(components))});
  }
}

std::string CombineComponents(const RunMessage& from_previous, const RunMessage& from_next) {
  const std::vector<Payload> previous_components = SplitByteList(from_previous.payload);
  const std::vector<Payload> next_components = SplitByteList(from_next.payload);
  Check(previous_components.size() == next_components.size(), "the holders sent different numbers of values");
  std::string section;
  for (size_t index = 0; index < previous_components.size(); ++index) {
    const Shares shares = RepairShares(CopyToShareMessage(previous_components[index]),
                                       CopyToShareMessage(next_components[index]));
    AppendToByteList(GetBytes(SerializeShares(shares)), section);
  }
  return section;
}

DetachedCoroutine ReceiveComponents(std::shared_ptr<SecretRun> context) {
  const int previous_party = GetPreviousParty(context->party);
  const int next_party = GetNextParty(context->party);
  co_await context->services.compute_pool.SwitchThread();
  const RunMessage previous_record = co_await context->ReceiveFromParty(previous_party, "record");
  const RunMessage next_record = co_await context->ReceiveFromParty(next_party, "record");
  if (previous_record.words != next_record.words)
    throw EnvironmentError("the holders have different attempts");
  const std::vector<uint64_t>& words = next_record.words;
  const CheckpointRecord record{words.at(0), words.at(1), words.at(2), true};

  std::vector<std::string> sections;
  for (size_t section = 0; section < context->node.section_count; ++section) {
    const RunMessage from_previous =
        co_await context->ReceiveFromParty(previous_party, GetSectionTag(section));
    const RunMessage from_next = co_await context->ReceiveFromParty(next_party, GetSectionTag(section));
    sections.push_back(CombineComponents(from_previous, from_next));
  }
  co_await context->services.blocking_pool.SwitchThread();
  context->WriteCheckpoint(record, [&](CheckpointWriter& writer) {
    for (const std::string& section : sections) writer.AppendSection(section);
  });
}

}  // namespace

DetachedCoroutine RepairCheckpoint(std::shared_ptr<SecretRun> context) {
  const bool is_repaired = context->party == context->assignment.run.repaired_party;
  return is_repaired ? ReceiveComponents(std::move(context)) : SendComponents(std::move(context));
}

}  // namespace tercet
