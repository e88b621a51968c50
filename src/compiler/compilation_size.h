// What the compilation of a query holds in memory until its whole batch is compiled.
#pragma once

#include <map>

#include "compiler/compiler.h"

namespace tercet {

struct CompilationSize {
  uint64_t constant_bytes = 0;   // see plan/constant_bytes.h
  uint64_t operation_count = 0;  // on shares
  // By HashCircuit. The queries of a batch share equal circuits.
  std::map<uint64_t, uint64_t> gate_counts;
};

// The query of CompileBatch for `query` alone. Sets `size`.
QueryPlan CompileAndMeasureQuery(const Catalog& catalog, const QueryText& query,
                                 const CompileOptions& options, CompilationSize& size);

}  // namespace tercet
