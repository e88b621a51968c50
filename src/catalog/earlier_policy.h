// The policy under which a query was accepted, for a rerun after another one has taken effect (docs/log.md).
#pragma once

#include <string>
#include <vector>

#include "catalog/federation.h"

namespace tercet {

// A PolicyDocument without addresses and certificates.
struct EarlierPolicy {
  std::string policy_hash;
  std::string policy_text;
  std::string schema_sql;
  std::vector<std::string> organizations;
};

EarlierPolicy MakeEarlierPolicy(const Federation& federation);

// For the compiler only: `earlier` with the computing parties of `running`, and with each column visible only
// to those that both policies name. Throws UserError if `earlier` permits one of those parties no shares.
Federation AdaptEarlierPolicy(const EarlierPolicy& earlier, const Federation& running);

}  // namespace tercet
