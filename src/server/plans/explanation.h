// What `tercet explain` and the EXPLAIN statement print.
#pragma once

#include <string>
#include <vector>

#include "compiler/compiler.h"

namespace tercet {

struct Explanation {
  std::string text;
  bool has_refusal = false;
};

// Compiles `queries` as one batch. An empty `recipient` is the federation's default. Throws UserError.
Explanation ExplainQueries(const Catalog& catalog, const std::vector<QueryText>& queries,
                           const std::string& recipient, bool is_json, bool includes_advice = true);

}  // namespace tercet
