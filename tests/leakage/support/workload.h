// The federation, data sets and queries of the leakage tests.
//
// The computing parties are office, north and south. The table `sales` belongs to north, south and west, and
// `customers` to office. Answers go to office, or to auditor, which neither computes nor owns data.
#pragma once

#include <array>
#include <map>
#include <ostream>
#include <string>
#include <vector>

#include "compiler/compiler.h"

namespace tercet {

enum class Policy {
  kHybrid,  // office may see sales.customer_id
  kStrict,  // no annotation
};
// Names a parameterized test.
std::ostream& operator<<(std::ostream& stream, Policy policy);

inline const std::array<std::string, 3> kPartyNames = {"office", "north", "south"};

extern const std::string kLeakageSchema;
// The federation file without its organizations.
std::string FormatPolicy(Policy policy);

// CSV rows without a header, by owner. Those of office are rows of `customers`: (customer_id, segment). The
// others are rows of `sales`: (customer_id, region, amount, quantity, note).
using DataSet = std::map<std::string, std::string>;

std::string GetOwnedTable(const std::string& owner);
// The CSV file of the owner's table.
std::string FormatCsvFile(const std::string& owner, const DataSet& data_set);

// No owner of the next data sets has more rows. All three have equal manifests.
inline constexpr size_t kMaxOwnerRowCount = 6;
// Distinct, ascending amounts and overlapping customers. The filter of kSelectiveQuery keeps every row.
extern const DataSet kVariedData;
// Each owner's customers of kVariedData in another number of rows, with equal amounts and NULL quantities.
// The filter of kSelectiveQuery keeps no row, and kCastQuery fails at north and west.
extern const DataSet kTiedData;
// One row or none per owner, with other customers.
extern const DataSet kSparseData;
// Differs from kVariedData in everything that `observer` may not see.
DataSet MakeOtherData(Policy policy, const std::string& observer);

extern const QueryText kSelectiveQuery;
extern const QueryText kCastQuery;
extern const QueryText kTopQuery;
extern const QueryText kJoinQuery;
// The four queries above, and queries with a window, a secret key, groups that one organization knows, a
// ratio and ROUND.
std::vector<QueryText> ListWorkloadQueries();
// A join by a secondary key.
extern const QueryText kRowLevelJoin;

}  // namespace tercet
