// Embedded DuckDB, used through its C interface and the Arrow C data interface.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "common/result_batch.h"
#include "common/sql_type.h"

namespace tercet {

enum class DuckDbErrorKind {
  kData,           // a value caused it: conversion, overflow, invalid input, a violated constraint
  kStatement,      // the SQL text caused it: parser, binder, catalog, permission
  kInterrupted,    // DuckDbConnection::Cancel
  kLimitExceeded,  // the statement needs more than memory_limit_bytes or spill_limit_bytes
  kOutOfMemory,    // the operating system refused an allocation
  kEnvironment,    // I/O
  kUnclassified,   // such as a failed assertion of DuckDB
};

// what() is DuckDB's message. It may quote values, so it must not leave the organization (I6).
class DuckDbError : public std::runtime_error {
 public:
  explicit DuckDbError(const std::string& message);
  DuckDbError(const std::string& message, DuckDbErrorKind kind) : std::runtime_error(message), kind_(kind) {}

  DuckDbErrorKind GetKind() const { return kind_; }

 private:
  DuckDbErrorKind kind_;
};

// The optimizers for the SQL that Tercet generates from its own, already optimized plans. Each has a measured
// gain. The others gain nothing, or return wrong rows in DuckDB 1.5.1 (journal/duckdb_optimizers.md).
std::vector<std::string> ListAllowedOptimizers();

struct DuckDbOptions {
  size_t thread_count = 1;
  std::optional<uint64_t> memory_limit_bytes;  // default: 80% of the machine's memory
  bool enable_external_access = false;         // whether SQL may read and write files
  // The only optimizers that run, by their names in duckdb_optimizers(). Without any, DuckDB evaluates a
  // query as written, which defines the reference answer.
  std::vector<std::string> optimizers;
};

// An in-memory database that never installs or loads an extension. It spills to disk only after
// `SET temp_directory`. Thread-safe.
class DuckDbDatabase {
 public:
  explicit DuckDbDatabase(const DuckDbOptions& options = {});

 private:
  friend class DuckDbConnection;
  struct State;
  std::shared_ptr<State> state_;
};

// The result of one query, produced incrementally. Destroy it before its connection runs another
// statement or is destroyed.
class ResultStream {
 public:
  ResultStream(ResultStream&&) noexcept;
  ResultStream& operator=(ResultStream&&) noexcept;
  ~ResultStream();

  const std::vector<std::string>& GetColumnNames() const;
  // A column of TypeKind::kOther has no name here, and its values cannot be read.
  const std::vector<SqlType>& GetColumnTypes() const;
  // The next rows, or std::nullopt at the end. Throws DuckDbError.
  std::optional<ResultBatch> ReadBatch();

 private:
  friend class DuckDbConnection;
  struct State;
  explicit ResultStream(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

// Keeps its database alive. Only Cancel may be called concurrently with another method. Every method but
// Cancel throws DuckDbError, after which the connection remains usable.
class DuckDbConnection {
 public:
  explicit DuckDbConnection(const DuckDbDatabase& database);
  DuckDbConnection(DuckDbConnection&&) noexcept;
  DuckDbConnection& operator=(DuckDbConnection&&) noexcept;
  ~DuckDbConnection();

  // Runs one or more statements and discards their results.
  void Execute(const std::string& sql);
  // All rows of one query, with columns of any type.
  RowSet QueryRows(const std::string& sql);
  ResultStream StreamQuery(const std::string& sql);
  // Creates or replaces the table named `table` with the columns and rows of `rows`.
  void CreateTable(std::string_view table, const RowSet& rows);
  // Appends `rows`, whose values have `types`, to the existing table named `table`, in order.
  void InsertRows(std::string_view table, const std::vector<SqlType>& types, std::span<const SqlRow> rows);
  // Makes the running statement, if any, fail with DuckDbErrorKind::kInterrupted. Later ones are unaffected.
  void Cancel();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
