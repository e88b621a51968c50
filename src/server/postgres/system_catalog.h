// Answers the queries that read no table of the federation, such as those with which clients list tables.
//
// They run in a DuckDB database of their own. It holds only the public schema, has no access to files or
// extensions, and accepts one SELECT statement whose tables and functions are on an allow-list.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "catalog/federation.h"
#include "common/duckdb.h"

namespace tercet::postgres {

inline constexpr std::chrono::seconds kLocalQueryTimeout{5};
inline constexpr size_t kMaxLocalRowCount = 100'000;

// Thread-safe. Methods throw UserError.
class SystemCatalog {
 public:
  // `federation` must outlive it.
  explicit SystemCatalog(const Federation& federation) : federation_(federation) {}

  // std::nullopt if `sql` reads a table of the federation.
  std::optional<RowSet> RunLocalQuery(const std::string& sql, const std::string& user_name);
  // The columns of the answer to a query on the federation's tables.
  RowSet DescribeFederationQuery(const std::string& sql) const;
  // See Executor::InferParameterType.
  SqlType InferParameterType(const std::string& sql) const;

 private:
  // The first call creates the database.
  DuckDbConnection OpenConnection();

  const Federation& federation_;
  std::mutex mutex_;
  std::optional<DuckDbDatabase> database_;
  // False for DuckDB's own views, which show its configuration. Constant once database_ is set.
  std::map<std::string, bool> is_readable_by_table_;
};

}  // namespace tercet::postgres
