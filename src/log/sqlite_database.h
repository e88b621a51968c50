// Ownership and error handling for the SQLite calls that the log uses.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "common/error.h"

struct sqlite3;
struct sqlite3_stmt;

namespace tercet {

// The file is damaged. Every other failure of SQLite is a plain EnvironmentError.
class CorruptDatabaseError : public EnvironmentError {
 public:
  using EnvironmentError::EnvironmentError;
};

// Not thread-safe. Must not outlive its database.
class SqliteStatement {
 public:
  SqliteStatement(sqlite3* database, std::string_view sql);

  // Each call binds the next parameter.
  SqliteStatement& BindInteger(int64_t value);
  SqliteStatement& BindText(std::string_view value);
  // Returns false once the statement is complete.
  bool FetchRow();
  int64_t GetInteger(int column) const;
  std::string GetText(int column) const;

 private:
  sqlite3* database_;
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
  int parameter_count_ = 0;
};

// Not thread-safe.
class SqliteDatabase {
 public:
  // Creates the file if it is missing.
  explicit SqliteDatabase(const std::filesystem::path& path);

  void ExecuteScript(const std::string& sql);
  SqliteStatement PrepareStatement(std::string_view sql) const { return {database_.get(), sql}; }
  bool IsReadOnly() const;
  // Does nothing outside a transaction.
  void RollBackTransaction() noexcept;

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
};

}  // namespace tercet
