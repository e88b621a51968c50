// Encodes the rows that a SQL task computes, and groups them by the assembly task that needs them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/duckdb.h"
#include "local/bundle.h"
#include "local/query/key_table.h"
#include "local/query/stage_routes.h"
#include "local/query/value_encoder.h"

namespace tercet {

// The section that one SQL task sends to one assembly task for `layout`. It holds the number of keys; each
// key and its partition, or kUnlistedKey if it is no row of the layout's keys; and a sparse column for each
// of the layout's columns, whose row indexes refer to those keys.
std::string GetSubpartitionSection(size_t layout);

inline constexpr uint64_t kUnlistedKey = UINT64_MAX;

class LayoutEncoder {
 public:
  // The arguments must outlive the encoder. `routes` are those of the SQL task.
  LayoutEncoder(TaskDatabase& database, const StagePlan& plan, const std::vector<Route>& routes)
      : database_(database), plan_(plan), routes_(routes) {}

  // Runs the query `rows_sql`, which outputs rows of `relation`, and encodes every column that reads it.
  // Returns false if a value lies outside its bounds. The relation's columns are then incomplete. A
  // DuckDbError leaves them as they were.
  bool EncodeRelation(size_t relation, const std::string& rows_sql);

  // Moves the subpartitions for task `route.tasks.first + index` into `bundle`.
  void WriteSubpartitions(const Route& route, size_t index, BundleWriter& bundle);

 private:
  struct Subpartition {
    std::vector<uint32_t> keys;  // indexes in LayoutRows::keys
    std::vector<std::string> columns;
  };
  struct KeyPosition {
    uint32_t subpartition = 0;
    uint32_t index = 0;
    uint32_t partition = 0;
    bool is_listed = false;
  };
  struct LayoutRows {
    IndexRange tasks;                 // the assembly tasks that the route leads to
    std::vector<size_t> byte_widths;  // of the values of each of the layout's columns
    KeyTable keys;
    std::vector<KeyPosition> positions;       // parallel to keys
    std::vector<Subpartition> subpartitions;  // parallel to tasks
  };
  // A column of a layout, and the result columns of its selector and value.
  struct ColumnTarget {
    size_t column = 0;
    size_t selector = 0;
    size_t value = 0;
    ValueEncoder encoder;
  };
  using Targets = std::map<size_t, std::vector<ColumnTarget>>;  // by layout
  enum class Outcome { kEncoded, kOutOfBounds, kMemoryFull };
  class Savepoint;

  // Continues with the next batch of `stream`.
  Outcome EncodeBatches(ResultStream& stream, size_t relation, const Targets& targets);
  // Leaves the rows as they were if the memory is full or the query fails.
  Outcome EncodeInMemory(const std::string& sql, size_t relation, const Targets& targets);
  Outcome EncodeWithSpilling(const std::string& sql, size_t relation, const Targets& targets);
  // Moves all rows to temporary files.
  void SpillRows();
  void MoveSubpartitions(size_t stage, size_t task, BundleWriter& bundle);
  LayoutRows& GetLayoutRows(size_t layout);
  void AddNewKey(size_t layout, LayoutRows& rows, size_t partition) const;
  std::vector<KeyPosition> AddKeys(size_t layout, size_t relation, const ResultBatch& batch);
  bool AddValues(size_t layout, const std::vector<ColumnTarget>& targets, const ResultBatch& batch,
                 const std::vector<KeyPosition>& positions);

  TaskDatabase& database_;
  const StagePlan& plan_;
  const std::vector<Route>& routes_;
  std::map<size_t, LayoutRows> layouts_;
  size_t byte_count_ = 0;                                        // of layouts_, approximately
  std::vector<std::map<size_t, std::filesystem::path>> spills_;  // a bundle for each output of the task
};

}  // namespace tercet
