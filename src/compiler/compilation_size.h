// What the compilation of a query holds in memory until its whole batch is compiled.
#pragma once

#include "compiler/compiler.h"

namespace tercet {

struct CompilationSize {
  uint64_t constant_bytes = 0;   // see plan/constant_bytes.h
  uint64_t operation_count = 0;  // on shares
  uint64_t gate_count = 0;       // of the distinct circuits
};

// The query of CompileBatch for `query` alone. Sets `size`.
QueryPlan CompileAndMeasureQuery(const Catalog& catalog, const QueryText& query,
                                 const CompileOptions& options, CompilationSize& size);

}  // namespace tercet
