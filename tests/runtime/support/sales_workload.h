// A small federation with every placement of roles, and a batch with several stages and partitions.
//
//   office    computing party and leader; owns no data
//   north     computing party and owner
//   helper    computing party; owns no data
//   south     owner only
//   registry  may see the customer IDs; neither a computing party nor an owner
//   observer  has no part
#pragma once

#include <string>

#include "runtime/batch_spec.h"
#include "tests/local/support/test_federation.h"
#include "tests/runtime/support/test_cluster.h"

namespace tercet {

inline constexpr size_t kSalesQueryCount = 3;

// Created on first use.
const TestFederation& GetSalesData();
BatchSpec MakeSalesBatch(const std::string& batch_id);
// Waits for every query's result, and compares it with plain DuckDB's answer.
void ExpectSalesAnswers(TestCluster& cluster, const std::string& batch_id);

}  // namespace tercet
