#include "runtime/execution/input_supply.h"

#include <fmt/format.h>

#include <ranges>

#include "local/query/layout_columns.h"
#include "local/query/layout_partition.h"
#include "local/query/relation_errors.h"
#include "mpc/hybrid_index.h"
#include "mpc/input_sharing.h"
#include "runtime/support/byte_list.h"
#include "runtime/support/random_id.h"

namespace tercet {
namespace {

// Returns the cleartext of an input of the Program.
using ColumnSource = std::function<ClearColumn(size_t input_id, const Operation& input)>;
using LayoutPartitions = std::map<size_t, LayoutPartition>;

DetachedCoroutine ShareChunk(std::shared_ptr<SecretRun> context, const InputChunk& chunk,
                             ColumnSource get_column) {
  const SendWindow::Permit permit =
      co_await context->services.send_window.AcquirePermit(context->assignment.run.ticket, chunk.byte_count);
  context->run->CheckNotStopped();
  std::array<std::string, kPartyCount> payloads;
  for (const size_t input_index : chunk.inputs) {
    const StageInput& input = context->stage.inputs[input_index];
    const Operation& operation = context->program.operations[input.value];
    const auto messages = ShareInput(operation, context->partition, get_column(input.input_id, operation));
    for (int party = 0; party < kPartyCount; ++party)
      AppendToByteList(GetBytes(messages[party]), payloads[party]);
  }
  const uint64_t sharing_id = GenerateRandomId();
  for (int party = 0; party < kPartyCount; ++party) {
    context->SendShares(party, GetChunkTag(chunk), {{sharing_id}, Payload(std::move(payloads[party]))},
                        permit);
  }
}

std::string GetKeyTag(const IndexPart& part) { return fmt::format("keys {}.{}", part.index, part.part); }

Payload EncodeKeyColumns(const std::vector<ClearColumn>& columns) {
  std::vector<uint64_t> limbs;
  for (const ClearColumn& column : columns)
    limbs.insert(limbs.end(), column.limbs.begin(), column.limbs.end());
  return Payload(std::move(limbs));
}

std::vector<ClearColumn> DecodeKeyColumns(const BatchPlan& plan, const HybridIndex::Part& part,
                                          const Payload& payload) {
  std::span<const uint64_t> limbs = payload.GetValues<uint64_t>();
  std::vector<ClearColumn> columns;
  for (const size_t bit_width : part.bit_widths) {
    ClearColumn column = ClearColumn::MakeZeros(plan.layouts[part.layout].shape.row_count, bit_width);
    Check(limbs.size() >= column.limbs.size(), "an owner's keys are shorter than the layout's capacity");
    std::ranges::copy(limbs.first(column.limbs.size()), column.limbs.begin());
    limbs = limbs.subspan(column.limbs.size());
    columns.push_back(std::move(column));
  }
  return columns;
}

// A partition's file has the columns of all stages, of which a task reads few.
std::map<size_t, std::set<std::string>> ListSectionsByLayout(const BatchPlan& plan, const Stage& stage,
                                                             const StageSupply& supply) {
  std::map<size_t, std::set<std::string>> sections;
  for (const size_t layout : supply.layouts) sections[layout] = {RelationErrors::kSection};
  for (const InputChunk& chunk : supply.owned_chunks) {
    for (const size_t input_index : chunk.inputs) {
      const size_t input_id = stage.inputs[input_index].input_id;
      sections[GetInputLayout(plan.inputs[input_id])].insert(GetPartitionSection(plan, input_id));
    }
  }
  for (const auto& [index, part] : supply.key_parts) {
    const HybridIndex::Part& definition = plan.hybrid_indexes[index].parts[part];
    for (size_t column = 0; column < definition.key_columns.size(); ++column)
      sections[definition.layout].insert(GetKeyColumnSection(index, part, column));
  }
  return sections;
}

LayoutPartitions LoadPartitions(const SecretRun& context, const StageSupply& supply) {
  const BatchPlan& plan = context.graph.GetPlan();
  LayoutPartitions partitions;
  for (const auto& [layout, sections] : ListSectionsByLayout(plan, context.stage, supply)) {
    try {
      partitions.try_emplace(
          layout, plan,
          context.services.files.ObtainSections(context.assignment.partition_files.at(layout), sections,
                                                context.run->GetStopToken()));
    } catch (const EnvironmentError& error) {
      context.run->CheckNotStopped();
      throw UnreadableInputError(error.what());
    }
  }
  return partitions;
}

DetachedCoroutine SupplyOwnedInputs(std::shared_ptr<SecretRun> context, const StageSupply& supply) {
  co_await context->services.blocking_pool.SwitchThread(context->assignment.run.ticket);
  const auto partitions = std::make_shared<const LayoutPartitions>(LoadPartitions(*context, supply));
  const BatchPlan& plan = context->graph.GetPlan();
  for (const IndexPart& part : supply.key_parts) {
    const LayoutPartition& partition =
        partitions->at(plan.hybrid_indexes[part.index].parts[part.part].layout);
    context->SendIndexKeys(part.index, GetKeyTag(part),
                           {.payload = EncodeKeyColumns(partition.GetKeyColumns(part.index, part.part))});
  }
  const ColumnSource get_column = [partitions, &plan](size_t input_id, const Operation& input) {
    return partitions->at(GetInputLayout(plan.inputs[input_id])).GetInput(input_id, input.bit_width);
  };
  for (const InputChunk& chunk : supply.owned_chunks)
    context->run->StartCoroutine(ShareChunk(context, chunk, get_column));
}

// The column of `index` that `input` supplies, at least `bit_width` wide.
ClearColumn SelectIndexColumn(const ClearIndex& index, const IndexInput& input, size_t bit_width) {
  if (input.kind == IndexInput::Kind::kKey) return index.keys.at(input.part).at(input.column);
  if (input.kind == IndexInput::Kind::kSort) return index.sort;
  if (input.kind == IndexInput::Kind::kCompaction) return index.compaction;
  if (input.kind != IndexInput::Kind::kIsGroupEnd) {
    const TileRouting routing = RouteIndexTiles(index, input.first_rows, input.tile_layout);
    const Permutation sources =
        InvertPermutation(input.kind == IndexInput::Kind::kSlotRouting ? routing.slot_destinations
                                                                       : routing.product_destinations);
    return {sources.size(), GetIndexBitWidth(sources.size()), {sources.begin(), sources.end()}};
  }
  ClearColumn column = ClearColumn::MakeZeros(index.is_group_end.row_count, bit_width);
  for (size_t row = 0; row < column.row_count; ++row) {
    column.limbs[row * column.GetLimbCount()] = index.is_group_end.limbs[row];
  }
  return column;
}

DetachedCoroutine SupplyIndexInputs(std::shared_ptr<SecretRun> context, size_t hybrid_index,
                                    const std::vector<InputChunk>& chunks) {
  co_await context->services.compute_pool.SwitchThread(context->assignment.run.ticket);
  const BatchPlan& plan = context->graph.GetPlan();
  std::vector<std::vector<ClearColumn>> keys;
  for (const HybridIndex::Part& part : plan.hybrid_indexes[hybrid_index].parts) {
    const std::string tag = GetKeyTag({.index = hybrid_index, .part = keys.size()});
    const RunMessage message = co_await context->inbox->ReceiveMessage(plan.layouts[part.layout].owner, tag);
    keys.push_back(DecodeKeyColumns(plan, part, message.payload));
  }
  const auto index = std::make_shared<const ClearIndex>(ComputeClearIndex(std::move(keys)));
  const ColumnSource get_column = [index, &plan](size_t input_id, const Operation& input) {
    return SelectIndexColumn(*index, std::get<IndexInput>(plan.inputs[input_id]), input.bit_width);
  };
  for (const InputChunk& chunk : chunks) context->run->StartCoroutine(ShareChunk(context, chunk, get_column));
}

}  // namespace

std::string GetChunkTag(const InputChunk& chunk) { return "input " + std::to_string(chunk.inputs.front()); }

std::vector<const InputChunk*> ListChunks(const StageSupply& supply) {
  std::vector<const InputChunk*> chunks;
  chunks.reserve(supply.owned_chunks.size());
  for (const InputChunk& chunk : supply.owned_chunks) chunks.push_back(&chunk);
  for (const InputChunk& chunk : supply.index_chunks | std::views::values | std::views::join)
    chunks.push_back(&chunk);
  return chunks;
}

void StartInputSupply(const std::shared_ptr<SecretRun>& context) {
  const StageSupply* supply = FindValue(context->node.supplies, context->services.organization);
  if (supply == nullptr) return;
  if (!supply->layouts.empty()) context->run->StartCoroutine(SupplyOwnedInputs(context, *supply));
  for (const auto& [hybrid_index, chunks] : supply->index_chunks) {
    context->run->StartCoroutine(SupplyIndexInputs(context, hybrid_index, chunks));
  }
}

}  // namespace tercet
