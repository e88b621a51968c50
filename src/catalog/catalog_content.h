// A catalog without its federation, which every node loads from its own file.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/earlier_policy.h"

namespace tercet {

struct CatalogContent {
  std::map<std::string, std::map<std::string, Manifest>> manifests;
  std::map<std::string, std::vector<SqlRow>> public_rows;
  SizeBounds size_bounds;
  std::map<std::string, PublicTableStatistics> public_statistics;
  // If set, MakeCatalog uses it instead of the running policy. Only the packed encoding has it.
  std::optional<EarlierPolicy> earlier_policy;
};

Catalog MakeCatalog(const Federation& federation, CatalogContent content);
CatalogContent CopyCatalogContent(const Catalog& catalog);

// One binary value of MessagePack or CBOR, for the messages and hashes of every batch, where a JSON node per
// member dominates the cost (journal/concurrent_batches.md). The encoding has no version, so it is not
// stored.
nlohmann::json PackCatalogContent(const CatalogContent& content);
// Throws EnvironmentError or nlohmann::json::exception if `packed` is malformed.
CatalogContent UnpackCatalogContent(const nlohmann::json& packed);

}  // namespace tercet
