// What `tercet explain` and the EXPLAIN statement print.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "compiler/compiler.h"
#include "server/isolation/isolated_call.h"

namespace tercet {

struct Explanation {
  std::string text;
  bool has_refusal = false;
};

// Compiles `queries` as one batch. An empty `recipient` is the federation's default. Shows the guarded plans
// of `guarded_queries`, which are names. Throws UserError.
Explanation ExplainQueries(const Catalog& catalog, std::vector<QueryText> queries,
                           const std::string& recipient, const std::set<std::string>& guarded_queries,
                           bool is_json, bool includes_advice = true);

extern const IsolatedFunction kExplainQuery;

// The text of ExplainQueries for one query, from a child process, as a node needs it. Throws UserError.
std::string ExplainIsolatedQuery(const Catalog& catalog, const QueryText& query, const std::string& recipient,
                                 const std::set<std::string>& guarded_queries, bool is_json);

}  // namespace tercet
