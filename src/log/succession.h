// What a former member learns of a replacement (docs/failover.md). It may not read the log up to that entry,
// and its last policy may lack the successor.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "catalog/federation.h"

namespace tercet {

struct Succession {
  std::string replaced_party;  // empty if there is no replacement
  Organization successor;

  PartyReplacement GetReplacement() const { return {replaced_party, successor.name}; }
};
void to_json(nlohmann::json& json, const Succession& succession);
void from_json(const nlohmann::json& json, Succession& succession);

}  // namespace tercet
