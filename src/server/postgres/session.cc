#include "server/postgres/session.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "server/postgres/error.h"
#include "server/postgres/parameters.h"
#include "server/postgres/statement.h"
#include "server/sql/views/definition.h"

namespace tercet::postgres {
namespace {

// The tokens of each non-empty statement.
std::vector<std::span<const SqlToken>> SplitStatements(std::span<const SqlToken> tokens) {
  std::vector<std::span<const SqlToken>> statements;
  while (!tokens.empty()) {
    const auto end = std::ranges::find(tokens, ";", &SqlToken::text);
    if (end != tokens.begin()) statements.emplace_back(tokens.begin(), end);
    tokens = {end == tokens.end() ? end : end + 1, tokens.end()};
  }
  return statements;
}

bool IsSessionStatement(std::span<const SqlToken> tokens) {
  constexpr auto kKeywords =
      std::to_array<std::string_view>({"abort", "begin", "close", "commit", "deallocate", "discard", "end",
                                       "release", "rollback", "savepoint", "start", "unlisten"});
  return std::ranges::any_of(kKeywords, [&](std::string_view keyword) { return tokens[0].Matches(keyword); });
}

std::vector<bool> ReadBinaryFlags(FieldReader& reader) {
  std::vector<bool> flags;
  for (auto count = reader.ReadInteger<uint16_t>(); count > 0; --count) {
    const auto code = reader.ReadInteger<uint16_t>();
    if (code > 1)
      throw PostgresError(sqlstate::kProtocolViolation, fmt::format("format code {} is not 0 or 1", code));
    flags.push_back(code == 1);
  }
  return flags;
}

std::vector<bool> ExpandBinaryFlags(std::vector<bool> flags, size_t value_count) {
  if (flags.size() <= 1) flags.resize(value_count, !flags.empty() && flags[0]);
  if (flags.size() == value_count) return flags;
  throw PostgresError(sqlstate::kProtocolViolation,
                      fmt::format("Bind has {} format codes for {} values", flags.size(), value_count));
}

struct ParameterValue {
  std::optional<std::string_view> bytes;  // std::nullopt: NULL
  bool is_binary = false;
};

std::vector<ParameterValue> ReadParameterValues(FieldReader& reader,
                                                const std::vector<TypeOid>& declared_types) {
  const std::vector<bool> binary_flags = ExpandBinaryFlags(ReadBinaryFlags(reader), declared_types.size());
  if (const auto count = reader.ReadInteger<uint16_t>(); count != declared_types.size()) {
    throw PostgresError(
        sqlstate::kProtocolViolation,
        fmt::format("Bind has {} parameters; the statement has {}", count, declared_types.size()));
  }
  std::vector<ParameterValue> values;
  for (const TypeOid type : declared_types) {
    const auto length = reader.ReadInteger<int32_t>();
    const bool is_text = type != TypeOid::kUnspecified && IsStringType(type);  // in both formats
    values.push_back({length == -1 ? std::nullopt : std::optional(reader.ReadBytes(length)),
                      binary_flags[values.size()] && !is_text});
  }
  return values;
}

// `sql` with the values of ListColumnNameParameters, without which it does not bind. Empty if it has none.
std::string BindColumnNames(const std::string& sql, const std::vector<TypeOid>& declared_types,
                            const std::vector<ParameterValue>& values) {
  const std::vector<size_t> indexes = ListColumnNameParameters(sql);
  if (indexes.empty()) return "";
  std::vector<std::string> literals;
  for (size_t number = 1; number <= values.size(); ++number) literals.push_back(fmt::format("${}", number));
  for (const size_t index : indexes) {
    const auto& [bytes, is_binary] = values[index];
    const TypeOid type = IsStringType(declared_types[index]) ? TypeOid::kText : declared_types[index];
    literals[index] =
        bytes ? FormatTypedParameter(index, {type, /*is_certain=*/true}, is_binary, *bytes) : "NULL";
  }
  return BindParameters(sql, literals);
}

// The body of Describe and Close: whether it names a statement rather than a portal, and the name.
std::pair<bool, std::string> ReadTarget(FieldReader& reader) {
  const char kind = reader.ReadBytes(1)[0];
  if (kind != 'S' && kind != 'P')
    throw PostgresError(sqlstate::kProtocolViolation, "the target of Describe or Close is not 'S' or 'P'");
  std::string name = reader.ReadString();
  reader.CheckEnd();
  return {kind == 'S', std::move(name)};
}

std::vector<ResultColumn> MakeColumns(const PackedRows& rows, const std::vector<bool>& binary_flags,
                                      const std::optional<RowDescription>& description = std::nullopt) {
  const std::vector<bool> flags = ExpandBinaryFlags(binary_flags, rows.column_types.size());
  std::vector<ResultColumn> columns;
  for (size_t index = 0; index < flags.size(); ++index) {
    const SqlType& type = rows.column_types[index];
    columns.push_back({rows.column_names[index], type,
                       GetResultType(description ? description->column_types.at(index) : type),
                       flags[index]});
  }
  return columns;
}

// `sql` with a DOUBLE for each `numeric` parameter, so that a column keeps its DECIMAL type only if no such
// value affects it. The expression matches no template. Empty without such a parameter.
std::string FormatScaleProbe(const std::string& sql, const std::vector<ParameterType>& types,
                             std::vector<std::string> literals) {
  if (std::ranges::count(types, TypeOid::kNumeric, &ParameterType::oid) == 0) return "";
  for (size_t index = 0; index < types.size(); ++index) {
    if (types[index].oid == TypeOid::kNumeric) literals[index] = "(1e0+0)";
  }
  return BindParameters(sql, literals);
}

// Only the unnamed entry may be replaced.
template <typename Entry>
void AddEntry(std::map<std::string, Entry>& entries, const std::string& name, Entry entry, size_t max_count,
              std::string_view noun, std::string_view duplicate_code) {
  if (!name.empty() && entries.contains(name))
    throw PostgresError(duplicate_code, fmt::format("{} \"{}\" already exists", noun, name));
  if (!name.empty() && entries.size() - entries.count("") >= max_count) {
    throw PostgresError(sqlstate::kLimitExceeded,
                        fmt::format("a session has at most {} named {}s; close one", max_count, noun));
  }
  entries[name] = std::move(entry);
}

}  // namespace

void Session::ServeMessages() {
  SendReadyForQuery();
  bool skips_until_sync = false;
  bool is_idle = true;  // the client has received every response
  while (true) {
    const auto [type, body] = stream_.ReadMessage(kMaxMessageBytes);
    if (type == 'X') return;
    if (std::string_view("BCDEHPQS").find(type) == std::string_view::npos) {
      throw PostgresError(sqlstate::kProtocolViolation,
                          fmt::format("unsupported message type {:#04x}", static_cast<unsigned char>(type)));
    }
    if (skips_until_sync && type != 'S') continue;
    skips_until_sync = false;
    if (is_idle) executor_.TakeCancelRequest();  // one that arrived between statements has no effect
    is_idle = type == 'Q' || type == 'S' || type == 'H';
    try {
      HandleMessage(type, FieldReader(body));
    } catch (const ConnectionClosed&) {
      throw;
    } catch (const std::exception& error) {
      stream_.SendError(error, /*is_fatal=*/false);
      skips_until_sync = type != 'Q';
    }
    if (type == 'Q' || type == 'S') SendReadyForQuery();
  }
}

void Session::HandleMessage(char type, FieldReader reader) {
  switch (type) {
    case 'Q':
      return HandleQuery(reader);
    case 'P':
      return HandleParse(reader);
    case 'B':
      return HandleBind(reader);
    case 'D':
      return HandleDescribe(reader);
    case 'E':
      return HandleExecute(reader);
    case 'C':
      return HandleClose(reader);
    case 'H':
      return stream_.Flush();
    default:  // Sync
      return;
  }
}

void Session::SendReadyForQuery() {
  if (!is_in_transaction_) portals_.clear();
  stream_.SendMessage('Z', is_in_transaction_ ? "T" : "I");
  stream_.Flush();
}

void Session::HandleQuery(FieldReader reader) {
  const std::string sql = reader.ReadString();
  reader.CheckEnd();
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  const auto statements = SplitStatements(tokens);
  if (statements.empty()) stream_.SendMessage('I');
  for (const std::span<const SqlToken> statement : statements) {
    // A single statement keeps its exact text, which an approval may cover.
    Portal portal{.result =
                      RunStatement({statements.size() == 1 ? sql : std::string(GetSourceText(statement))})};
    if (portal.result->rows)
      stream_.SendMessage('T', EncodeRowDescription(MakeColumns(*portal.result->rows, {})));
    SendResult(portal, 0);
  }
}

void Session::HandleParse(FieldReader reader) {
  const std::string name = reader.ReadString();
  if (name.empty()) statements_.erase(name);
  PreparedStatement statement{.sql = reader.ReadString()};
  std::vector<TypeOid>& types = statement.declared_types;
  for (auto count = reader.ReadInteger<uint16_t>(); count > 0; --count)
    types.push_back(static_cast<TypeOid>(reader.ReadInteger<uint32_t>()));
  reader.CheckEnd();
  if (SplitStatements(TokenizeSql(statement.sql)).size() > 1)
    throw UserError("a prepared statement cannot contain several statements");
  statement.listed_type_count = types.size();
  types.resize(std::max(types.size(), CountParameters(statement.sql)));
  std::ranges::replace(types, TypeOid::kUnknown, TypeOid::kUnspecified);
  AddEntry(statements_, name, std::move(statement), kMaxPreparedStatementCount, "prepared statement",
           sqlstate::kDuplicateStatement);
  stream_.SendMessage('1');
}

void Session::HandleBind(FieldReader reader) {
  const std::string name = reader.ReadString();
  PreparedStatement& statement = GetStatement(reader.ReadString());
  Portal portal = ReadParameterLiterals(reader, statement);
  portal.binary_flags = ReadBinaryFlags(reader);
  portal.statement_sql = statement.sql;
  portal.statement_description = statement.description;
  portal.description = *statement.description;
  portal.has_name_parameter = !ListColumnNameParameters(statement.sql).empty();
  reader.CheckEnd();
  AddEntry(portals_, name, std::move(portal), kMaxPortalCount, "portal", sqlstate::kDuplicatePortal);
  stream_.SendMessage('2');
}

void Session::HandleDescribe(FieldReader reader) {
  const auto [is_statement, name] = ReadTarget(reader);
  if (!is_statement) {
    Portal& portal = GetPortal(name);
    std::string schema_hash = ComputeSchemaHash(portal.statement_sql);
    *portal.statement_description = portal.description = SendDescription(
        DescribeRows(portal.bound), portal.binary_flags, portal.scale_probe_sql, std::move(schema_hash));
    portal.is_described = true;
    return;
  }
  PreparedStatement& statement = GetStatement(name);
  RevalidateStatement(statement);
  statement.described_types = ListDescribedTypes(statement);
  std::string description;
  AppendBigEndian(description, static_cast<uint16_t>(statement.described_types.size()));
  for (const TypeOid type : statement.described_types)
    AppendBigEndian(description, static_cast<uint32_t>(type));
  stream_.SendMessage('t', description);
  std::string scale_probe_sql;
  const std::optional<RowSet> rows = DescribeWithPlaceholders(statement, scale_probe_sql);
  if (executor_.TakeCancelRequest())
    throw PostgresError(sqlstate::kQueryCanceled, "the statement was cancelled during its description");
  *statement.description = SendDescription(rows, {}, scale_probe_sql, statement.schema_hash);
}

std::optional<RowSet> Session::DescribeWithPlaceholders(PreparedStatement& statement,
                                                        std::string& scale_probe_sql) {
  const std::vector<ParameterType>& types = GetParameterTypes(statement);
  std::vector<std::string> placeholders;
  std::ranges::transform(types, std::back_inserter(placeholders), FormatPlaceholder, &ParameterType::oid);
  scale_probe_sql = FormatScaleProbe(statement.sql, types, placeholders);
  try {
    return DescribeRows(BindLiterals(statement, placeholders));
  } catch (const UserError&) {
    // The text may be invalid in its context. NULL comes second, since DuckDB folds `x || NULL` to an
    // INTEGER.
    std::ranges::replace(placeholders, FormatPlaceholder(TypeOid::kText), std::string("NULL::VARCHAR"));
    return DescribeRows(BindLiterals(statement, placeholders));
  }
}

void Session::HandleExecute(FieldReader reader) {
  Portal& portal = GetPortal(reader.ReadString());
  const auto max_row_count = reader.ReadInteger<int32_t>();
  reader.CheckEnd();
  if (SplitStatements(TokenizeSql(portal.bound.sql)).empty()) return stream_.SendMessage('I');
  if (!portal.result) portal.result = RunPortal(portal);
  SendResult(portal, std::max(0, max_row_count));
}

void Session::HandleClose(FieldReader reader) {
  if (const auto [is_statement, name] = ReadTarget(reader); is_statement) {
    statements_.erase(name);
  } else {
    portals_.erase(name);
  }
  stream_.SendMessage('3');
}

std::string Session::ComputeSchemaHash(const std::string& sql) {
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  const auto statements = SplitStatements(tokens);
  if (statements.empty() || IsSessionStatement(statements[0])) return "";
  return executor_.ComputeSchemaHash(sql);
}

void Session::RevalidateStatement(PreparedStatement& statement) {
  const std::string schema_hash = ComputeSchemaHash(statement.sql);
  if (std::exchange(statement.schema_hash, schema_hash) != schema_hash) statement.parameter_types.reset();
}

std::vector<TypeOid> Session::ListDescribedTypes(PreparedStatement& statement) {
  std::vector<TypeOid> types = statement.declared_types;
  for (size_t index = 0; index < types.size(); ++index) {
    const ParameterType& type = GetParameterTypes(statement)[index];
    if (type.oid == TypeOid::kUnspecified) FailIndeterminateType(index);
    if (types[index] != TypeOid::kUnspecified) continue;
    // A client that lists no types, such as asyncpg, converts each value to the type that the server
    // describes.
    types[index] = index < statement.listed_type_count ? type.oid : SelectTransferType(type);
    if (types[index] == TypeOid::kUnknown) types[index] = TypeOid::kText;
  }
  return types;
}

const std::vector<ParameterType>& Session::GetParameterTypes(PreparedStatement& statement) {
  if (!statement.parameter_types)
    statement.parameter_types = executor_.InferParameterTypes(statement.sql, statement.declared_types);
  return *statement.parameter_types;
}

Session::Portal Session::ReadParameterLiterals(FieldReader& reader, PreparedStatement& statement) {
  const std::vector<ParameterValue> values = ReadParameterValues(reader, statement.declared_types);
  if (std::ranges::any_of(statement.declared_types, IsStringType)) RevalidateStatement(statement);
  if (!statement.described_types.empty() && statement.described_types != ListDescribedTypes(statement))
    throw StaleDescriptionError("the types of the parameters have changed; prepare the statement again");
  const std::string named_sql = BindColumnNames(statement.sql, statement.declared_types, values);
  const std::vector<ParameterType> types =
      named_sql.empty() || statement.parameter_types
          ? GetParameterTypes(statement)
          : executor_.InferParameterTypes(named_sql, statement.declared_types);
  std::vector<std::string> literals(values.size(), "NULL");
  std::vector<std::string> untyped_literals = literals;
  for (size_t index = 0; index < values.size(); ++index) {
    const auto& [bytes, is_binary] = values[index];
    if (!bytes) continue;
    const bool is_widened = is_binary && !statement.described_types.empty() &&
                            index >= statement.listed_type_count &&
                            SelectTransferType(types[index]) != types[index].oid;
    untyped_literals[index] = literals[index] =
        is_widened ? FormatTransferredParameter(index, types[index], *bytes)
                   : FormatTypedParameter(index, types[index], is_binary, *bytes);
    if (is_binary || IsStringType(types[index].oid)) continue;
    // Owners write JDBC's date without its offset.
    if (const auto text = ParseTemporalText(*bytes); text && text->has_jdbc_offset && text->time.empty()) {
      untyped_literals[index] = FormatParameter(TypeOid::kDate, /*is_binary=*/false, *bytes);
    } else if (IsStringType(statement.declared_types[index])) {
      untyped_literals[index] = QuoteString(*bytes);
    }
  }
  BoundStatement bound = BindLiterals(statement, literals);
  if (untyped_literals != literals) {
    try {
      const BoundStatement untyped = BindLiterals(statement, untyped_literals);
      bound.untyped_texts = {untyped.sql, untyped.uncast_sql};
    } catch (const PostgresError& error) {
      // A text that rounds one of its strings has another meaning.
      if (error.GetCode() != sqlstate::kIndeterminateDatatype) throw;
    }
  }
  return {.bound = std::move(bound), .scale_probe_sql = FormatScaleProbe(statement.sql, types, literals)};
}

BoundStatement Session::BindLiterals(const PreparedStatement& statement,
                                     const std::vector<std::string>& literals) {
  BoundStatement bound{BindParameters(statement.sql, literals)};
  const WidenedStatement widened =
      executor_.AddWideningCasts(statement.sql, statement.declared_types, literals);
  if (!widened.sql.empty()) return {BindParameters(widened.sql, widened.literals)};
  if (widened.literals != literals)
    bound.uncast_sql = std::exchange(bound.sql, BindParameters(statement.sql, widened.literals));
  return bound;
}

std::optional<RowSet> Session::DescribeRows(const BoundStatement& bound) {
  const std::vector<SqlToken> tokens = TokenizeSql(bound.sql);
  const auto statements = SplitStatements(tokens);
  if (statements.empty() || IsSessionStatement(statements[0])) return std::nullopt;
  return executor_.DescribeStatement(bound);
}

StatementResult Session::RunPortal(const Portal& portal) {
  if (!portal.description) return RunStatement(portal.bound);
  const bool is_answer = std::holds_alternative<AnswerStatement>(ParseStatement(portal.bound.sql));
  const std::string message =
      "the parameters' values, a view or a report changed the described result columns; cast each parameter, "
      "or "
      "prepare the statement again";
  // Under the same schema, only a parameter's value can have changed a name.
  const auto matches_description = [&](const PackedRows& rows, bool has_fixed_names) {
    return MatchesDescription(
        rows, *portal.description,
        has_fixed_names || (rows.column_names != portal.description->column_names &&
                            ComputeSchemaHash(portal.statement_sql) != portal.description->schema_hash));
  };
  // Before a batch runs, since a driver may repeat the statement.
  if (const std::optional<RowSet> columns = portal.is_described ? std::nullopt : DescribeRows(portal.bound)) {
    if (is_answer && portal.description->column_types.empty()) {
      throw PostgresError(sqlstate::kFeatureNotSupported,
                          "this client fixes the result columns before it binds parameters; write the "
                          "arguments of tercet.answer as literals");
    }
    if (!matches_description(RowSet{columns->column_names, columns->column_types},
                             is_answer || portal.has_name_parameter))
      throw StaleDescriptionError(message);
  }
  StatementResult result = RunStatement(portal.bound);
  if (!result.rows || matches_description(*result.rows, is_answer)) return result;
  if (result.is_repeatable) throw StaleDescriptionError(message);
  throw PostgresError(sqlstate::kFeatureNotSupported, message);
}

RowDescription Session::SendDescription(const std::optional<RowSet>& rows,
                                        const std::vector<bool>& binary_flags,
                                        const std::string& scale_probe_sql, std::string schema_hash) {
  if (!rows) {
    stream_.SendMessage('n');
    return {};
  }
  std::vector<ResultColumn> columns = MakeColumns(*rows, binary_flags);
  if (!scale_probe_sql.empty() &&
      std::ranges::count(rows->column_types, TypeKind::kDecimal, &SqlType::kind) > 0) {
    const std::vector<SqlType> probe_types = executor_.FindColumnTypes(scale_probe_sql);
    for (size_t index = 0; index < columns.size(); ++index)
      columns[index].states_scale =
          probe_types.size() == columns.size() && probe_types[index] == columns[index].type;
  }
  stream_.SendMessage('T', EncodeRowDescription(columns));
  return {rows->column_names, rows->column_types, std::move(schema_hash)};
}

void Session::SendResult(Portal& portal, size_t max_row_count) {
  StatementResult& result = *portal.result;
  size_t row_count = 0;
  if (result.rows) {
    const std::vector<ResultColumn> columns =
        MakeColumns(*result.rows, portal.binary_flags, portal.description);
    for (SqlRow row; portal.next_row_offset < result.rows->bytes.size(); ++row_count) {
      if (max_row_count > 0 && row_count == max_row_count) return SuspendPortal(portal);
      Check(result.rows->ReadRow(portal.next_row_offset, row), "a result has rows but no columns");
      stream_.SendMessage('D', EncodeDataRow(columns, row));
    }
    result.rows->bytes = std::vector<uint8_t>();
    portal.reservation.reset();
  }
  std::string body;
  AppendTerminatedString(
      body, result.command_tag == "SELECT" ? fmt::format("SELECT {}", row_count) : result.command_tag);
  stream_.SendMessage('C', body);
}

void Session::SuspendPortal(Portal& portal) {
  try {
    if (!portal.reservation)
      portal.reservation = result_memory_.ReserveBytes(portal.result->rows->bytes.size());
  } catch (const PostgresError&) {
    // A further Execute must fail, and not end the result early.
    std::erase_if(portals_, [&](const auto& entry) { return &entry.second == &portal; });
    throw;
  }
  stream_.SendMessage('s');
}

StatementResult Session::RunStatement(const BoundStatement& bound) {
  const std::vector<SqlToken> tokens = TokenizeSql(bound.sql);
  const std::span<const SqlToken> statement = SplitStatements(tokens).at(0);
  if (IsSessionStatement(statement)) return {.command_tag = RunSessionStatement(statement)};
  if (is_in_transaction_ && !GetDefinitionCommand(bound.sql).empty()) {
    throw PostgresError(sqlstate::kActiveTransaction,
                        fmt::format("{} cannot run inside a transaction block, since ROLLBACK would not undo "
                                    "it; enable autocommit, or use `tercet views apply`",
                                    GetDefinitionCommand(bound.sql)));
  }
  return executor_.ExecuteStatement(bound);
}

std::string Session::RunSessionStatement(std::span<const SqlToken> tokens) {
  const std::string keyword = tokens[0].GetValue();
  if (keyword == "savepoint") return "SAVEPOINT";
  if (keyword == "release") return "RELEASE";
  if (keyword == "unlisten") return "UNLISTEN";
  if (keyword == "close") return "CLOSE CURSOR";
  if (keyword == "discard" || keyword == "deallocate") {
    if (!tokens.back().Matches("all")) {
      statements_.erase(tokens.back().GetValue());
      return keyword == "discard" ? "DISCARD" : "DEALLOCATE";
    }
    statements_.clear();
    if (keyword == "discard") executor_.ExecuteStatement({"RESET ALL"});
    return keyword == "discard" ? "DISCARD ALL" : "DEALLOCATE ALL";
  }
  if (std::ranges::any_of(tokens, [](const SqlToken& token) { return token.Matches("to"); }))
    return "ROLLBACK";
  const bool is_begin = keyword == "begin" || keyword == "start";
  const bool is_chained = tokens.back().Matches("chain") && !tokens[tokens.size() - 2].Matches("no");
  is_in_transaction_ = is_begin || (is_in_transaction_ && is_chained);
  if (is_begin) return "BEGIN";
  return keyword == "commit" || keyword == "end" ? "COMMIT" : "ROLLBACK";
}

Session::PreparedStatement& Session::GetStatement(const std::string& name) {
  if (!statements_.contains(name))
    throw PostgresError(sqlstate::kUndefinedStatement, fmt::format("no prepared statement \"{}\"", name));
  return statements_.at(name);
}

Session::Portal& Session::GetPortal(const std::string& name) {
  if (!portals_.contains(name))
    throw PostgresError(sqlstate::kUndefinedPortal, fmt::format("no portal \"{}\"", name));
  return portals_.at(name);
}

}  // namespace tercet::postgres
