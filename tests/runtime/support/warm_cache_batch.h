// Runs a batch on the distributed runtime, after other batches have filled the cache of key indexes.
#pragma once

#include "tests/local/support/sql_batch.h"

namespace tercet {

// Like RunSqlBatch. Each query has run alone before, and so with other shared scans.
std::vector<SqlResult> RunWarmCacheBatch(const TestFederation& federation, const Catalog& catalog,
                                         const std::vector<std::string>& queries, CompileOptions options);

}  // namespace tercet
