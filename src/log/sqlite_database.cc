#include "log/sqlite_database.h"

#include <fmt/format.h>
#include <sqlite3.h>

namespace tercet {
namespace {

int CheckResult(sqlite3* database, int result) {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return result;
  const std::string message = fmt::format("the log's database failed: {}", sqlite3_errmsg(database));
  // The statements are fixed, so SQLITE_ERROR means a damaged header or schema, as does SQLITE_READONLY.
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB || result == SQLITE_ERROR ||
      result == SQLITE_READONLY)
    throw CorruptDatabaseError(message);
  throw EnvironmentError(message);
}

}  // namespace

SqliteStatement::SqliteStatement(sqlite3* database, std::string_view sql)
    : database_(database), statement_(nullptr, sqlite3_finalize) {
  sqlite3_stmt* statement = nullptr;
  CheckResult(database_,
              sqlite3_prepare_v2(database_, sql.data(), static_cast<int>(sql.size()), &statement, nullptr));
  statement_.reset(statement);
}

SqliteStatement& SqliteStatement::BindInteger(int64_t value) {
  CheckResult(database_, sqlite3_bind_int64(statement_.get(), ++parameter_count_, value));
  return *this;
}

SqliteStatement& SqliteStatement::BindText(std::string_view value) {
  // A null pointer would bind NULL instead of an empty text.
  CheckResult(database_,
              sqlite3_bind_text64(statement_.get(), ++parameter_count_, value.empty() ? "" : value.data(),
                                  value.size(), SQLITE_TRANSIENT, SQLITE_UTF8));
  return *this;
}

bool SqliteStatement::FetchRow() {
  return CheckResult(database_, sqlite3_step(statement_.get())) == SQLITE_ROW;
}

int64_t SqliteStatement::GetInteger(int column) const {
  return sqlite3_column_int64(statement_.get(), column);
}

std::string SqliteStatement::GetText(int column) const {
  const auto* characters = reinterpret_cast<const char*>(sqlite3_column_text(statement_.get(), column));
  if (characters == nullptr) return {};
  return {characters, static_cast<size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

SqliteDatabase::SqliteDatabase(const std::filesystem::path& path) : database_(nullptr, sqlite3_close) {
  sqlite3* database = nullptr;
  const int result = sqlite3_open(path.c_str(), &database);
  database_.reset(database);
  CheckResult(database, result);
}

void SqliteDatabase::ExecuteScript(const std::string& sql) {
  CheckResult(database_.get(), sqlite3_exec(database_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

bool SqliteDatabase::IsReadOnly() const { return sqlite3_db_readonly(database_.get(), "main") == 1; }

void SqliteDatabase::RollBackTransaction() noexcept {
  // SQLite rolls back by itself after some errors, and this statement then fails harmlessly.
  sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
}

}  // namespace tercet
