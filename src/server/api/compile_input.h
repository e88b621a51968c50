// The arguments of CompileBatch apart from the federation, which every node loads from its own file.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/api/api_json.h"

namespace tercet {

struct CatalogContent {
  std::map<std::string, std::map<std::string, Manifest>> manifests;
  std::map<std::string, std::vector<SqlRow>> public_rows;
  SizeBounds size_bounds;
  std::map<std::string, PublicTableStatistics> public_statistics;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CatalogContent, manifests, public_rows, size_bounds,
                                                public_statistics)

inline Catalog MakeCatalog(const Federation& federation, const CatalogContent& content) {
  return {federation, content.manifests, content.public_rows, content.size_bounds, content.public_statistics};
}

struct CompileInput {
  CatalogContent catalog;
  std::vector<QueryText> queries;
  CompileOptions options;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CompileInput, catalog, queries, options)

}  // namespace tercet
