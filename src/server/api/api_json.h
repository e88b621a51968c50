// The JSON form of the values that nodes and clients exchange.
#pragma once

#include <nlohmann/json.hpp>

#include "compiler/compiler_json.h"
#include "log/record_json.h"
#include "server/api/api.h"
#include "server/api/row_encoding.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SqlType, kind, name, precision, scale)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SnapshotInfo, version, table, owner, manifest, unix_time, is_pinned,
                                   is_dropped, business_date, is_usable, is_current, kept_version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AddedSnapshot, info, file_count, row_count, total_row_count, warnings)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QueryCost, shared_rows, bytes, rounds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ApprovalInfo, id, name, recipient, state, unix_time, terms, sql, query_ids,
                                   file_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ApprovalRequest, queries, recipient, pinned_inputs, is_dry_run, terms,
                                   order, file_texts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RevocationRequest, queries, recipient, ids, file_texts, order)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RevocationResult, unapproved_names, stall_reason, remaining_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SizeBoundInfo, description, bound)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ApprovalReport, name, recipient, refusal, is_required, disclosures, inputs,
                                   id, sql, is_approved, terms, cost, size_bounds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BatchRequest, batch_id, queries, recipient, versions, arguments,
                                   business_date, absent_owners)
NLOHMANN_JSON_SERIALIZE_ENUM(QueryState, {{QueryState::kRunning, FormatQueryState(QueryState::kRunning)},
                                          {QueryState::kReleased, FormatQueryState(QueryState::kReleased)},
                                          {QueryState::kRefused, FormatQueryState(QueryState::kRefused)},
                                          {QueryState::kFailed, FormatQueryState(QueryState::kFailed)},
                                          {QueryState::kCancelled, FormatQueryState(QueryState::kCancelled)}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QueryStatus, name, state, error, shared_rows, rounds, arguments,
                                   absent_owners, stale_owners, feedback_recipients)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BatchStatus, batch_id, recipient, log_index, versions, queries, rounds,
                                   finished_task_count, task_count, waiting_for, finished_fraction,
                                   remaining_seconds, submitter, unix_time, business_date, input_dates,
                                   warnings, is_purged)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EgressRow, node, batch_id, egress_class, label, recipient, message_count,
                                   byte_count, queries, rule)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MissingLedger, node, is_lost, last_log_index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Release, batch_id, log_index, unix_time, query, recipient,
                                   previous_batch_id, changed_inputs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditReport, entry_count, last_hash, egress, unreachable_nodes,
                                   missing_ledgers, releases)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PolicyVote, id, document, is_dry_run)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PolicyChangeInfo, id, differences, missing_voters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PolicyStatus, document, proposals, delay, former_members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Diagnosis, subject, is_healthy, detail)

}  // namespace tercet
