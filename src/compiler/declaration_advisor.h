// Finds the declarations of the federation file that would make a query cheaper.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "compiler/compiler.h"

namespace tercet {

struct DeclarationAdvice {
  std::string table;
  std::string line;        // for the section [tables.<table>]; replaces a line with the same key
  std::string assumption;  // about the data, which only its owners can confirm
  uint64_t bytes = 0;      // of the query with the declaration, under the assumption
};

// Compiles `query` once with each candidate `keys`, `domains` or `unique` entry, and returns those that save
// at least a tenth of the bytes of `plan`, its present plan, or that lift its refusal; the cheapest first.
// Reads public metadata only.
std::vector<DeclarationAdvice> AdviseDeclarations(const Catalog& catalog, const QueryText& query,
                                                  const QueryPlan& plan, const CompileOptions& options);

}  // namespace tercet
