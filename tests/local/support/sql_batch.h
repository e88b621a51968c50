// Runs SQL from text to decoded answer, with all owners and computing parties in this process.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "compiler/compiler.h"
#include "plan/answer.h"
#include "tests/compiler/support/sql_corpus.h"
#include "tests/local/support/test_federation.h"

namespace tercet {

struct SqlResult {
  std::optional<std::string> refusal;
  Answer answer;  // unless refused
};

void AddSnapshots(const SqlDataSet& data_set, TestFederation& federation);

// `catalog` is that of `federation`, or a variant whose bounds hold for its data too. The answers go to the
// default recipient.
std::vector<SqlResult> RunSqlBatch(const TestFederation& federation, const Catalog& catalog,
                                   const std::vector<std::string>& queries, CompileOptions options);

}  // namespace tercet
