// Finds the declarations of the federation file that would make a query cheaper.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "compiler/compiler.h"

namespace tercet {

struct DeclarationAdvice {
  std::string table;
  std::string line;         // for the section [tables.<table>]; replaces a line with the same key
  std::string assumption;   // about the data, which only its owners can confirm
  uint64_t bytes = 0;       // of the query with the declaration, under the assumption
  std::vector<size_t> key;  // the added columns, if `line` declares `keys`
};

inline constexpr double kAssumedRowsPerKey = 100;

std::vector<std::vector<std::string>> ListKeyNames(const TableDefinition& table,
                                                   const std::vector<std::vector<size_t>>& keys);
// Adds an entry to the `keys` of `table`, and its bound to each manifest.
void DeclareKey(Catalog& catalog, const std::string& table, const std::vector<size_t>& columns,
                double rows_per_key);

// Compiles `query` once with each candidate `keys`, `domains`, `ranges` or `unique` entry, and returns those
// that save at least a tenth of the bytes of `plan`, its present plan, or that lift its refusal; the cheapest
// first. Reads public metadata only.
std::vector<DeclarationAdvice> AdviseDeclarations(const Catalog& catalog, const QueryText& query,
                                                  const QueryPlan& plan, const CompileOptions& options);

}  // namespace tercet
