#include "runtime/batch_spec.h"

#include <nlohmann/json.hpp>

#include "catalog/catalog_content.h"
#include "common/error.h"
#include "compiler/compiler_json.h"

namespace tercet {

std::string SerializeBatchSpec(const BatchSpec& spec) {
  nlohmann::json json;
  json["batch_id"] = spec.batch_id;
  json["policy_hash"] = spec.catalog.federation.policy_hash;
  CatalogContent content = CopyCatalogContent(spec.catalog);
  if (!spec.running_policy_hash.empty()) {
    json["policy_hash"] = spec.running_policy_hash;
    content.earlier_policy = MakeEarlierPolicy(spec.catalog.federation);
  }
  json["catalog"] = PackCatalogContent(content);
  json["options"] = spec.options;
  json["snapshot_ids"] = spec.snapshot_ids;
  for (const auto& [table, snapshot] : spec.snapshots) json["snapshots"][table] = SerializeSnapshot(snapshot);
  json["queries"] = spec.queries;
  std::string bytes;
  nlohmann::json::to_cbor(json, bytes);
  return bytes;
}

BatchSpec ParseBatchSpec(const std::string& bytes, const Federation& federation) {
  nlohmann::json json = nlohmann::json::from_cbor(bytes);
  BatchSpec spec;
  if (json.at("policy_hash") != federation.policy_hash)
    throw EnvironmentError("the worker has yet to restart with the policy of the batch");
  spec.catalog = MakeCatalog(federation, UnpackCatalogContent(json.at("catalog")));
  if (spec.catalog.federation.policy_hash != federation.policy_hash)
    spec.running_policy_hash = federation.policy_hash;
  json.at("batch_id").get_to(spec.batch_id);
  json.at("options").get_to(spec.options);
  spec.snapshot_ids = json.value("snapshot_ids", spec.snapshot_ids);
  for (const auto& [table, snapshot] : json["snapshots"].items()) {
    spec.snapshots[table] = ParseSnapshot(snapshot.get<std::string>());
  }
  json.at("queries").get_to(spec.queries);
  return spec;
}

}  // namespace tercet
