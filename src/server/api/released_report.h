// The answers of one report over its business dates (docs/answer_tables.md).
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "catalog/federation.h"
#include "common/sql_type.h"
#include "log/query_template.h"

namespace tercet {

// The name of each query that a PostgreSQL client submits. It identifies no report.
inline constexpr const char* kUnnamedQuery = "query";

struct DatedAnswer {
  std::string business_date;
  QueryArguments arguments;  // without an `as_of` that equals `business_date`
  std::string batch_id;
  std::string exact_batch_id;  // BatchStatus::GetExactId
  std::set<std::string> absent_owners;
  std::set<std::string> stale_owners;
  // If false, the output is committed, and may turn out to replace the answer of its date and arguments.
  bool is_opened = true;
  std::string template_id;                // empty unless the report is a template
  std::vector<std::string> pivot_labels;  // empty unless the report's latest answer has some, too
};

struct ReleasedReport {
  std::string name;
  uint32_t number = 0;               // unique, and unchanged by later log entries
  std::vector<DatedAnswer> answers;  // by business date, then arguments
  RowSet columns;                    // of the last accepted answer of the latest business date; no rows
  size_t latest_answer = 0;          // its index in `answers`
  std::string load_error;            // why that answer cannot be read now; `columns` is then empty
  std::string sql;                   // of that answer
  std::string policy_hash;           // of the policy under which `sql` ran
  // Returns that policy, or the current one if this coordinator lacks it. Calls no other coordinator.
  std::function<const Federation&()> load_policy;
  // A VARCHAR among `columns` may be the text of a FLOAT, an INTERVAL or the like.
  bool has_unverified_types = false;
};

}  // namespace tercet
