// Hand-built batches of local relations over seeded data, and plain DuckDB over the same data.
#pragma once

#include <string>
#include <vector>

#include "common/duckdb.h"
#include "plan/public_database.h"
#include "tests/local/support/batch_inputs.h"

namespace tercet {

// Owner "a" has loans (4 segments), trades (2), payments (4, not clustered) and capital (1 row), but no part
// of `register`. `rates` is public.
class RelationFixture {
 public:
  RelationFixture();

  TestFederation& GetFederation() { return federation_; }
  DuckDbConnection& GetReference() { return reference_; }
  // Replaces the rows of `table` with those of `query`.
  void SetRows(const std::string& table, const std::string& query);
  PlanPtr ImportPlan(const std::string& sql);

 private:
  TestFederation federation_;
  DuckDbConnection reference_;
  std::unique_ptr<PublicDatabase> database_;
};

// A batch in which every column of every relation is shared, together with its not-NULL bit.
class RelationBatch {
 public:
  explicit RelationBatch(RelationFixture& fixture) : fixture_(fixture) {}

  // The first `key_count` columns of `sql` are its key. Its layout lists the distinct keys of `keys_sql`, by
  // default of `sql` itself. Returns the index of the result.
  size_t AddQuery(const std::string& sql, size_t key_count = 1, const std::string& keys_sql = "",
                  Shape shape = {3, 4096});
  BatchPlan& GetPlan() { return plan_; }
  std::vector<size_t> GetInputIds() const;
  QueryJob MakeJob(const QueryJobOptions& options) const;
  void Run(const QueryJobOptions& options);

  // The decoded rows that Run found for the query, in the order of the layout's rows.
  std::vector<SqlRow> GetRows(size_t query) const;
  // The partitions that have both an error and a row.
  size_t CountFailedPartitionsWithRows(size_t query) const;
  // ORed over the partitions.
  uint64_t GetErrorWord(size_t query) const;

 private:
  struct QueryInputs {
    size_t error = 0;
    size_t presence = 0;  // then a not-NULL bit and a value per column
    size_t column_count = 0;
    Shape shape;
  };

  RelationFixture& fixture_;
  BatchPlan plan_{.hash_seed = 7};
  std::vector<QueryInputs> queries_;
  std::optional<BatchInputs> inputs_;
};

}  // namespace tercet
