#include "common/duckdb.h"

#include <arrow-adbc/adbc.h>  // defines ArrowSchema
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <deque>

#include "common/duckdb_api.h"
#include "common/elementary_registration.h"
#include "common/encryption/duckdb_file_system.h"
#include "common/error.h"
#include "common/pattern_matching.h"
#include "common/rational_functions.h"
#include "common/reproducible_aggregates.h"
#include "common/row_literal.h"
#include "common/wide_integers.h"

namespace tercet {
namespace {

namespace api = duckdb_api;

// Each message starts with the type of DuckDB's exception.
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
      {"Out of Memory Error: Failed to change memory limit", kLimitExceeded},
      {"Out of Memory Error: could not allocate block", kLimitExceeded},
      {"Out of Memory Error: failed to allocate data", kLimitExceeded},
      {"Out of Memory Error: failed to offload data block", kLimitExceeded},
      {"Out of Memory Error: failed to pin block", kLimitExceeded},
      {"Out of Memory Error: failed to reserve memory", kLimitExceeded},
      {"Out of Memory Error", kOutOfMemory},
      {"IO Error", kEnvironment},
      {"FATAL Error", kEnvironment},
  });
  for (const auto& [prefix, kind] : kPrefixes) {
    if (message.starts_with(prefix)) return kind;
  }
  return kUnclassified;
}

// A call fails without a message only if it cannot allocate.
[[noreturn]] void FailCall(const char* message) {
  if (message != nullptr && *message != '\0') throw DuckDbError(message);
  throw DuckDbError("a call of DuckDB failed without a message", DuckDbErrorKind::kEnvironment);
}

template <void (*kDestroy)(api::Handle*)>
struct OwnedHandle {
  explicit OwnedHandle(api::Handle owned = nullptr) : handle(owned) {}
  OwnedHandle(const OwnedHandle&) = delete;
  OwnedHandle& operator=(const OwnedHandle&) = delete;
  ~OwnedHandle() {
    if (handle != nullptr) kDestroy(&handle);
  }

  api::Handle handle;
};

void CheckExport(api::Handle error_data) {
  const OwnedHandle<api::DestroyError> error(error_data);
  if (error.handle != nullptr)
    throw DuckDbError(api::GetErrorMessage(error.handle), DuckDbErrorKind::kEnvironment);
}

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

struct DuckDbDatabase::State : OwnedHandle<api::CloseDatabase> {};

DuckDbDatabase::DuckDbDatabase(const DuckDbOptions& options) : state_(std::make_shared<State>()) {
  OwnedHandle<api::DestroyConfig> config;
  if (api::CreateConfig(&config.handle) != 0) FailCall(nullptr);
  for (const auto& [name, value] : ListSettings(options)) {
    if (api::SetConfig(config.handle, name.c_str(), value.c_str()) != 0) FailCall(nullptr);
  }
  if (char* message = nullptr; api::OpenDatabase(nullptr, &state_->handle, config.handle, &message) != 0) {
    const std::unique_ptr<char, void (*)(void*)> owner(message, api::FreeMemory);
    throw DuckDbError(message != nullptr ? message : "cannot open a database", DuckDbErrorKind::kEnvironment);
  }
  if (options.enable_external_access) RegisterEncryptedFileSystem(state_->handle);
  OwnedHandle<api::CloseConnection> registration;
  if (api::OpenConnection(state_->handle, &registration.handle) != 0) FailCall(nullptr);
  RegisterElementaryFunctions(registration.handle);
  RegisterPatternFunctions(registration.handle);
  RegisterReproducibleAggregates(registration.handle);
  RegisterWideIntegerFunctions(registration.handle);
  RegisterRationalFunctions(registration.handle);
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
  ~State() { api::DestroyResult(&result); }

  OwnedHandle<api::DestroyPreparedStatement> statement;
  api::Result result{};
  bool has_ended = true;  // also if the SQL text had no statement
  std::vector<std::string> names;
  std::vector<SqlType> types;
  std::vector<ColumnLayout> layouts;
};

ResultStream::ResultStream(std::unique_ptr<State> state) : state_(std::move(state)) {
  if (state_->has_ended) return;
  std::deque<OwnedHandle<api::DestroyType>> owned_types;
  std::vector<api::Handle> types;
  std::vector<const char*> names;
  for (uint64_t column = 0; column < api::CountColumns(&state_->result); ++column) {
    types.push_back(owned_types.emplace_back(api::CopyColumnType(&state_->result, column)).handle);
    names.push_back(api::GetColumnName(&state_->result, column));
  }
  const OwnedHandle<api::DestroyArrowOptions> options(api::CopyArrowOptions(&state_->result));
  ArrowSchema schema{};
  CheckExport(api::ExportSchema(options.handle, types.data(), names.data(), types.size(), &schema));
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
  if (state_->has_ended) return std::nullopt;
  const OwnedHandle<api::DestroyChunk> chunk(api::FetchChunk(state_->result));
  if (chunk.handle == nullptr) {
    const char* message = api::GetResultError(&state_->result);
    if (message != nullptr && *message != '\0') FailCall(message);
    state_->has_ended = true;  // DuckDB reports an error if it is asked again after the end
    return std::nullopt;
  }
  return ResultBatch(chunk.handle, state_->layouts);
}

struct DuckDbConnection::State {
  DuckDbDatabase database;
  OwnedHandle<api::CloseConnection> connection{nullptr};
};

DuckDbConnection::DuckDbConnection(const DuckDbDatabase& database) : state_(new State{database}) {
  if (api::OpenConnection(database.state_->handle, &state_->connection.handle) != 0) FailCall(nullptr);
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
  api::Handle connection = state_->connection.handle;
  OwnedHandle<api::DestroyExtractedStatements> statements;
  const uint64_t statement_count = api::ExtractStatements(connection, sql.c_str(), &statements.handle);
  if (const char* message = api::GetExtractionError(statements.handle)) FailCall(message);
  auto state = std::make_unique<ResultStream::State>();
  for (uint64_t index = 0; index < statement_count; ++index) {
    if (index > 0) state = std::make_unique<ResultStream::State>();
    if (api::PrepareStatement(connection, statements.handle, index, &state->statement.handle) != 0)
      FailCall(api::GetPreparationError(state->statement.handle));
    const auto execute = index + 1 < statement_count ? api::ExecuteStatement : api::StreamStatement;
    if (execute(state->statement.handle, &state->result) != 0) FailCall(api::GetResultError(&state->result));
    state->has_ended = false;
  }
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

void DuckDbConnection::Cancel() { api::InterruptConnection(state_->connection.handle); }

}  // namespace tercet
