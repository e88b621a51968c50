// A whole catalog as the argument of an isolated call.
#pragma once

#include "server/api/compile_input.h"

namespace tercet {

inline nlohmann::json EncodeCatalog(const Catalog& catalog) {
  return {{"policy", MakePolicyDocument(catalog.federation)},
          {"content", CatalogContent{catalog.manifests, catalog.public_rows, catalog.size_bounds,
                                     catalog.public_statistics}}};
}

inline Catalog DecodeCatalog(const nlohmann::json& value) {
  return MakeCatalog(ParsePolicyDocument(value.at("policy").get<PolicyDocument>()),
                     value.at("content").get<CatalogContent>());
}

}  // namespace tercet
