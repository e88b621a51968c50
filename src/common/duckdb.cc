#include "common/duckdb.h"

#include <arrow-adbc/adbc.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "common/error.h"
#include "common/row_literal.h"

// The entry point of DuckDB's ADBC driver. Linking to it lets the dynamic loader find libduckdb.so.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" AdbcStatusCode duckdb_adbc_init(int version, void* driver, AdbcError* error);

namespace tercet {
namespace {

// ADBC status codes do not tell DuckDB's exception types apart, but each message starts with its type.
DuckDbErrorKind ClassifyError(std::string_view message) {
  using enum DuckDbErrorKind;
  static constexpr auto kPrefixes = std::to_array<std::pair<std::string_view, DuckDbErrorKind>>({
      {"Invalid Input Error: Computed AES tag differs", kEnvironment},  // a corrupt spill file
      {"Conversion Error", kData},
      {"Out of Range Error", kData},
      {"Invalid Input Error", kData},
      {"Constraint Error", kData},
      {"Decimal Error", kData},
      {"Divide by Zero Error", kData},
      {"Parser Error", kStatement},
      {"Syntax Error", kStatement},
      {"Binder Error", kStatement},
      {"Catalog Error", kStatement},
      {"Permission Error", kStatement},
      {"Mismatch Type Error", kStatement},
      {"Invalid type Error", kStatement},
      {"Not implemented Error", kStatement},
      {"INTERRUPT Error", kInterrupted},
      {"Out of Memory Error: could not allocate block", kLimitExceeded},
      {"Out of Memory Error: failed to allocate data", kLimitExceeded},
      {"Out of Memory Error: failed to offload data block", kLimitExceeded},
      {"Out of Memory Error: failed to pin block", kLimitExceeded},
      {"Out of Memory Error: failed to reserve memory", kLimitExceeded},
      {"Out of Memory Error", kOutOfMemory},
      {"IO Error", kEnvironment},
      {"FATAL Error", kEnvironment},
      {"ADBC Error", kEnvironment},
  });
  for (const auto& [prefix, kind] : kPrefixes) {
    if (message.starts_with(prefix)) return kind;
  }
  return kUnclassified;
}

// Calls an ADBC function, whose last parameter receives the error, and throws if it fails.
template <typename Function, typename... Arguments>
void CallAdbc(Function function, Arguments... arguments) {
  AdbcError error{};
  const AdbcStatusCode status = function(arguments..., &error);
  const std::string message = error.message != nullptr ? error.message : "";
  if (error.release != nullptr) error.release(&error);
  if (status == ADBC_STATUS_OK) return;
  throw DuckDbError(message.empty() ? fmt::format("ADBC Error: a call failed with status {}", status)
                                    : message);
}

const AdbcDriver& GetDriver() {
  static const AdbcDriver kDriver = [] {
    AdbcDriver driver{};
    CallAdbc(duckdb_adbc_init, ADBC_VERSION_1_1_0, &driver);
    return driver;
  }();
  return kDriver;
}

// Owns an ADBC database, connection or statement, which the driver function `kRelease` releases.
template <typename Handle, auto kRelease>
struct AdbcHandle {
  AdbcHandle() = default;
  AdbcHandle(const AdbcHandle&) = delete;
  AdbcHandle& operator=(const AdbcHandle&) = delete;
  ~AdbcHandle() {
    if (handle.private_data != nullptr) (GetDriver().*kRelease)(&handle, nullptr);
  }

  Handle handle{};
};

std::vector<std::pair<std::string, std::string>> ListSettings(const DuckDbOptions& options) {
  std::vector<std::pair<std::string, std::string>> settings = {
      {"autoinstall_known_extensions", "false"},
      {"autoload_known_extensions", "false"},
      {"arrow_lossless_conversion", "true"},
      {"arrow_large_buffer_size", "true"},
      {"disable_database_invalidation", "true"},
      {"threads", std::to_string(options.thread_count)},
      {"temp_directory", ""},
      {"enable_external_access", options.enable_external_access ? "true" : "false"}};
  if (options.memory_limit_bytes) {
    settings.emplace_back("memory_limit", fmt::format("{}B", *options.memory_limit_bytes));
  }
  return settings;
}

RowSet ReadAllRows(ResultStream stream) {
  RowSet result{stream.GetColumnNames(), stream.GetColumnTypes()};
  while (const std::optional<ResultBatch> batch = stream.ReadBatch()) {
    for (size_t row_index = 0; row_index < batch->GetRowCount(); ++row_index) {
      SqlRow& row = result.rows.emplace_back();
      row.reserve(result.column_types.size());
      for (size_t column = 0; column < result.column_types.size(); ++column) {
        row.push_back(batch->GetColumn(column).GetValue(row_index));
      }
    }
  }
  return result;
}

std::vector<std::string> ListOptimizers(DuckDbConnection& connection) {
  std::vector<std::string> names;
  for (const SqlRow& row : connection.QueryRows("SELECT name FROM duckdb_optimizers()").rows)
    names.push_back(std::get<std::string>(row[0]));
  return names;
}

}  // namespace

std::vector<std::string> ListAllowedOptimizers() {
  return {"unused_columns", "filter_pushdown", "build_side_probe_side", "top_n"};
}

DuckDbError::DuckDbError(const std::string& message)
    : std::runtime_error(message), kind_(ClassifyError(message)) {}

struct DuckDbDatabase::State : AdbcHandle<AdbcDatabase, &AdbcDriver::DatabaseRelease> {};

DuckDbDatabase::DuckDbDatabase(const DuckDbOptions& options) : state_(std::make_shared<State>()) {
  CallAdbc(GetDriver().DatabaseNew, &state_->handle);
  for (const auto& [name, value] : ListSettings(options)) {
    CallAdbc(GetDriver().DatabaseSetOption, &state_->handle, name.c_str(), value.c_str());
  }
  CallAdbc(GetDriver().DatabaseInit, &state_->handle);
  DuckDbConnection connection(*this);
  static const std::vector<std::string> kOptimizers = ListOptimizers(connection);
  std::vector<std::string> disabled_optimizers = kOptimizers;
  for (const std::string& name : options.optimizers)
    Check(std::erase(disabled_optimizers, name) == 1, "options.optimizers has an unknown name");
  connection.Execute(fmt::format("SET disabled_optimizers = '{}'", fmt::join(disabled_optimizers, ",")));
  // DuckDB's spill files have no checksum, but the tag of its encryption serves as one. The built-in cipher
  // is called unsafe for its weak random numbers, which do not affect that.
  connection.Execute("SET force_mbedtls_unsafe = true; SET temp_file_encryption = true");
}

struct ResultStream::State {
  ~State() {
    if (stream.release != nullptr) stream.release(&stream);
  }

  void CheckStatus(int status) {
    if (status == 0) return;
    const char* message = stream.get_last_error(&stream);
    throw DuckDbError(message != nullptr ? message : "ADBC Error: cannot convert a query result to Arrow");
  }

  AdbcHandle<AdbcStatement, &AdbcDriver::StatementRelease> statement;
  ArrowArrayStream stream{};  // empty if the SQL text had no statement
  std::vector<std::string> names;
  std::vector<SqlType> types;
  std::vector<ColumnLayout> layouts;
};

ResultStream::ResultStream(std::unique_ptr<State> state) : state_(std::move(state)) {
  if (state_->stream.release == nullptr) return;
  ArrowSchema schema{};
  state_->CheckStatus(state_->stream.get_schema(&state_->stream, &schema));
  const std::unique_ptr<ArrowSchema, void (*)(ArrowSchema*)> releaser(&schema, schema.release);
  for (const ArrowSchema* child : std::span(schema.children, schema.n_children)) {
    state_->names.emplace_back(child->name);
    state_->layouts.push_back(GetColumnLayout(*child));
    state_->types.push_back(state_->layouts.back().type);
  }
}

ResultStream::ResultStream(ResultStream&&) noexcept = default;
ResultStream& ResultStream::operator=(ResultStream&&) noexcept = default;
ResultStream::~ResultStream() = default;

const std::vector<std::string>& ResultStream::GetColumnNames() const { return state_->names; }
const std::vector<SqlType>& ResultStream::GetColumnTypes() const { return state_->types; }

std::optional<ResultBatch> ResultStream::ReadBatch() {
  if (state_->stream.release == nullptr) return std::nullopt;
  ArrowArray array{};
  state_->CheckStatus(state_->stream.get_next(&state_->stream, &array));
  if (array.release != nullptr) return ResultBatch(array, state_->layouts);
  // DuckDB reports an error if it is asked again after the end.
  state_->stream.release(&state_->stream);
  return std::nullopt;
}

struct DuckDbConnection::State {
  DuckDbDatabase database;
  AdbcHandle<AdbcConnection, &AdbcDriver::ConnectionRelease> connection;
};

DuckDbConnection::DuckDbConnection(const DuckDbDatabase& database) : state_(new State{database}) {
  CallAdbc(GetDriver().ConnectionNew, &state_->connection.handle);
  CallAdbc(GetDriver().ConnectionInit, &state_->connection.handle, &database.state_->handle);
}

DuckDbConnection::DuckDbConnection(DuckDbConnection&&) noexcept = default;
DuckDbConnection& DuckDbConnection::operator=(DuckDbConnection&&) noexcept = default;
DuckDbConnection::~DuckDbConnection() = default;

void DuckDbConnection::Execute(const std::string& sql) {
  ResultStream stream = StreamQuery(sql);
  while (stream.ReadBatch()) {
  }
}

RowSet DuckDbConnection::QueryRows(const std::string& sql) {
  if (ResultStream stream = StreamQuery(sql);
      std::ranges::count(stream.GetColumnTypes(), TypeKind::kOther, &SqlType::kind) == 0) {
    return ReadAllRows(std::move(stream));
  }
  // Only DuckDB can name the other types and format their values.
  RowSet result;
  std::vector<std::string> outputs;
  for (const SqlRow& column : ReadAllRows(StreamQuery("DESCRIBE " + sql)).rows) {
    result.column_names.push_back(std::get<std::string>(column[0]));
    result.column_types.push_back(ParseType(std::get<std::string>(column[1])));
    const bool is_other = result.column_types.back().kind == TypeKind::kOther;
    outputs.push_back(fmt::format("#{}{}", outputs.size() + 1, is_other ? "::VARCHAR" : ""));
  }
  result.rows = ReadAllRows(StreamQuery(fmt::format("SELECT {} FROM query({})", fmt::join(outputs, ", "),
                                                    QuoteString(sql))))
                    .rows;
  return result;
}

ResultStream DuckDbConnection::StreamQuery(const std::string& sql) {
  Check(sql.find('\0') == std::string::npos, "SQL text contains a NUL byte");
  auto state = std::make_unique<ResultStream::State>();
  AdbcStatement* statement = &state->statement.handle;
  CallAdbc(GetDriver().StatementNew, &state_->connection.handle, statement);
  CallAdbc(GetDriver().StatementSetSqlQuery, statement, sql.c_str());
  CallAdbc(GetDriver().StatementExecuteQuery, statement, &state->stream, nullptr);
  return ResultStream(std::move(state));
}

void DuckDbConnection::CreateTable(std::string_view table, const RowSet& rows) {
  std::vector<std::string> columns;
  columns.reserve(rows.column_types.size());
  for (size_t index = 0; index < rows.column_types.size(); ++index) {
    columns.push_back(QuoteIdentifier(rows.column_names.at(index)) + " " + rows.column_types[index].name);
  }
  Execute(fmt::format("CREATE OR REPLACE TABLE {} ({})", QuoteIdentifier(table), fmt::join(columns, ", ")));
  InsertRows(table, rows.column_types, rows.rows);
}

void DuckDbConnection::InsertRows(std::string_view table, const std::vector<SqlType>& types,
                                  std::span<const SqlRow> rows) {
  constexpr size_t kRowsPerStatement = 65'536;
  for (size_t begin = 0; begin < rows.size(); begin += kRowsPerStatement) {
    const auto part = rows.subspan(begin, std::min(kRowsPerStatement, rows.size() - begin));
    Execute(fmt::format("INSERT INTO {} {}", QuoteIdentifier(table), FormatRowsLiteral(types, part)));
  }
}

void DuckDbConnection::Cancel() { GetDriver().ConnectionCancel(&state_->connection.handle, nullptr); }

}  // namespace tercet

#ifdef __SANITIZE_ADDRESS__
// When a statement fails, DuckDB 1.5.1's StatementExecuteQuery compares the error message after freeing it.
// Only the status code depends on that comparison; the message that Tercet reads is copied before.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __asan_default_suppressions() {
  return "interceptor_via_fun:duckdb_adbc::StatementExecuteQuery";
}

// DuckDB leaks some states of lists and quantiles. Its calls of std::vector<long> resolve to this
// executable's instantiation, where the stack trace ends.
extern "C" const char* __lsan_default_suppressions() {
  return "leak:libduckdb.so\nleak:std::vector<long, std::allocator<long> >::_M_realloc_append\n";
}
#endif
