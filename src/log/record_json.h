// The JSON form of the log's records. Field names are part of the stored format.
#pragma once

#include <nlohmann/json.hpp>

#include "catalog/serialization.h"
#include "log/entry.h"
#include "log/records.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PublicSegments, segment_list, statistics)
// With defaults, because older records lack the later fields.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SnapshotRecord, snapshot_id, policy_hash, table, manifest,
                                                public_rows, base_index, column_names, key_names,
                                                public_segments, business_date, kept_version, equal_versions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeliveryRecord, snapshots)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CompactionRecord, snapshot_id, list_id, is_reversal)
inline void to_json(nlohmann::json& json, const DropRecord& record) {
  json = {{"snapshot_id", record.snapshot_id},
          {"is_abandonment", record.is_abandonment},
          {"is_pruning", record.is_pruning},
          {"base_index", record.base_index}};
}
// Only `is_pruning` and `base_index` are optional.
inline void from_json(const nlohmann::json& json, DropRecord& record) {
  record = {json.at("snapshot_id"), json.at("is_abandonment"), json.value("is_pruning", false),
            json.value("base_index", uint64_t{0})};
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CommandOrder, base_index, start_nanoseconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QueryParameter, type, values, is_range)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QueryTemplate, fragments, placeholders, parameters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ApprovalTerms, expiry_time, allows_changed_inputs,
                                                superseded_versions, absent_owners, allows_detail,
                                                changing_tables, allows_stale, allows_omission,
                                                allows_few_owners)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ApprovedQuery, name, sql_hash, required_versions, query_id,
                                                sql, query_template, earlier_ids, pinned_inputs,
                                                consents_to_changed_inputs, consents_to_absence,
                                                reads_hidden_rows, feedback_recipients, file_ids,
                                                compared_tables)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ApprovalRecord, policy_hash, recipient, queries, base_index,
                                                terms, start_nanoseconds, equal_versions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RevocationRecord, recipient, sql_hashes, base_index,
                                                is_deposit, start_nanoseconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BatchQuery, name, sql, refusal, tables, shared_rows,
                                                absent_owners, template_id, arguments, awaited_owners,
                                                template_sql, allows_detail, feedback_recipients,
                                                has_few_owners)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    BatchRecord, batch_id, request_hash, policy_hash, recipient, hash_seed, versions, queries, plan_hash,
    business_date, absent_owners, fingerprint_seed, sort_divisor, partition_divisor, size_index, disk_percent,
    rerun_of, rerun_queries, is_partitioned, unaffected_queries, index_builders, counts_absent_inputs,
    has_replaced_party, compares_table_parts, omitted_owners, stale_parts, build_id, compares_repeated_rows,
    earlier_policy_hash, keeps_replaced_builder)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BatchAliasRecord, batch_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PublishedSize, statistic_id, tables, bound)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SizeRecord, versions, sizes, base_index, policy_hash)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReplanRecord, batch_id, plan_hash, is_partitioned,
                                                index_builders, build_id, keeps_replaced_builder)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StoredOutput, query, attempt_id, rounds,
                                                feedback_partition_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OutputRecord, batch_id, outputs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TerminationRecord, batch_id, queries, failure)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OverflowRecord, batch_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReceiptRecord, batch_id, query)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OverflowConfirmationRecord, batch_id, query)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Suspension, awaited_organization, is_probe)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SuspensionRecord, suspensions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DefinitionRecord, request_id, statements, base_index)

// The last three keys are omitted if empty, since the ID of a policy change covers this text.
inline void to_json(nlohmann::json& json, const Organization& organization) {
  json = {{"name", organization.name},
          {"coordinator_address", organization.coordinator_address},
          {"ca_certificate", organization.ca_certificate},
          {"retired_ca_certificates", organization.retired_ca_certificates},
          {"revoked_certificates", organization.revoked_certificates}};
  if (!organization.former_addresses.empty()) json["former_addresses"] = organization.former_addresses;
  if (!organization.standby_address.empty()) json["standby_address"] = organization.standby_address;
  if (!organization.gateway_address.empty()) json["gateway_address"] = organization.gateway_address;
}
inline void from_json(const nlohmann::json& json, Organization& organization) {
  organization = {json.at("name"),
                  json.at("coordinator_address"),
                  json.at("ca_certificate"),
                  json.at("retired_ca_certificates"),
                  json.at("revoked_certificates"),
                  json.value("former_addresses", std::set<std::string>()),
                  json.value("standby_address", ""),
                  json.value("gateway_address", "")};
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PolicyDocument, policy_hash, policy_text, schema_sql, organizations)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PolicyRecord, change_id, previous_hash, document, voters,
                                                base_index, leaving_organizations)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CarriedApproval, sql_hash, recipient, policy_hash)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CarryOverRecord, policy_hash, versions, approvals,
                                                file_policy_hash, organizations, base_index, is_settled,
                                                ended_approvals)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DepartureRecord, base_index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PurgeRecord, batch_ids)

}  // namespace tercet
