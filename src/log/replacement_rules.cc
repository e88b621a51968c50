// The rules of LogState for the replacement of a computing party.
#include <fmt/format.h>

#include "common/error.h"
#include "log/log_state.h"

namespace tercet {

void LogState::SetParties(const ComputingParties& parties) {
  parties_ = parties;
  policy_changes_.SetParties(parties);
}

// Its certificate authorizes it, and the sequencer chains no second one.
void LogState::ApplyRecord(const LogEntry& /*entry*/, const PartyReplacement& record) {
  replacement_ = record;
  SetParties(record.ApplyTo(parties_));
  for (const std::string& batch_id : unfinished_batch_ids_) {
    for (QueryOutcome& outcome : GetBatch(batch_id).outcomes) {
      if (outcome.kind == QueryOutcome::Kind::kPending) outcome.outputs = {};
    }
  }
}

void LogState::ApplyRecord(const LogEntry& entry, const ReplanRecord& record) {
  LoggedBatch& batch = GetBatch(record.batch_id);
  if (entry.statement.author != parties_[0])
    throw UserError(fmt::format("only {} replans batches", parties_[0]));
  if (!replacement_ || batch.record->has_replaced_party || batch.IsFinished()) return;
  BatchRecord replanned = *batch.record;
  replanned.has_replaced_party = true;
  replanned.plan_hash = record.plan_hash;
  replanned.build_id = record.build_id;
  replanned.index_builders = record.index_builders;
  replanned.keeps_replaced_builder = record.keeps_replaced_builder;
  // An earlier output that needed no receipt needs none now.
  for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kCommitted))
    batch.outcomes[query].is_received |= !replanned.is_partitioned;
  replanned.is_partitioned |= record.is_partitioned;
  batch.record = std::make_shared<const BatchRecord>(std::move(replanned));
}

}  // namespace tercet
