// The tables that submitted texts need, before any snapshot is selected for them.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "catalog/federation.h"
#include "compiler/compiler.h"
#include "log/query_template.h"
#include "server/isolation/isolated_call.h"

namespace tercet {

extern const IsolatedFunction kListQueryTables;

// The tables that `queries` read, and those that give their columns' domains. A text that does not bind adds
// none, since its compilation refuses it. Binds each text in a child process; if that times out, the text
// adds every table that it names.
std::set<std::string> ListRequestedTables(const Federation& federation, const std::vector<QueryText>& queries,
                                          const QueryArguments& arguments);

}  // namespace tercet
