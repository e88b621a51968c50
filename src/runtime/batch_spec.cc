#include "runtime/batch_spec.h"

#include <nlohmann/json.hpp>

#include "catalog/serialization.h"
#include "common/error.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CompileOptions, recipient, hash_seed, fingerprint_seed, partition_rows,
                                   sort_divisor, disabled_passes, absent_owners)

std::string SerializeBatchSpec(const BatchSpec& spec) {
  nlohmann::json json;
  json["batch_id"] = spec.batch_id;
  json["policy_hash"] = spec.catalog.federation.policy_hash;
  json["manifests"] = spec.catalog.manifests;
  json["size_bounds"] = spec.catalog.size_bounds;
  json["public_statistics"] = spec.catalog.public_statistics;
  json["options"] = spec.options;
  json["versions"] = spec.versions;
  for (const auto& [table, rows] : spec.catalog.public_rows) json["public_rows"][table] = SerializeRows(rows);
  for (const auto& [table, snapshot] : spec.snapshots) json["snapshots"][table] = SerializeSnapshot(snapshot);
  for (const QueryText& query : spec.queries)
    json["queries"].push_back(nlohmann::json::array({query.name, query.sql}));
  std::string bytes;
  nlohmann::json::to_cbor(json, bytes);
  return bytes;
}

BatchSpec ParseBatchSpec(const std::string& bytes, const Federation& federation) {
  nlohmann::json json = nlohmann::json::from_cbor(bytes);
  BatchSpec spec;
  if (json.at("policy_hash") != federation.policy_hash)
    throw EnvironmentError("the worker has yet to restart with the policy of the batch");
  spec.catalog.federation = federation;
  json.at("batch_id").get_to(spec.batch_id);
  json.at("manifests").get_to(spec.catalog.manifests);
  json.at("size_bounds").get_to(spec.catalog.size_bounds);
  json.at("public_statistics").get_to(spec.catalog.public_statistics);
  json.at("options").get_to(spec.options);
  json.at("versions").get_to(spec.versions);
  for (const auto& [table, rows] : json["public_rows"].items()) {
    spec.catalog.public_rows[table] = DeserializeRows(rows);
  }
  for (const auto& [table, snapshot] : json["snapshots"].items()) {
    spec.snapshots[table] = ParseSnapshot(snapshot.get<std::string>());
  }
  for (const nlohmann::json& query : json["queries"]) {
    spec.queries.push_back({.name = query.at(0), .sql = query.at(1)});
  }
  return spec;
}

}  // namespace tercet
