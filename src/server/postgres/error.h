// Errors with an SQLSTATE code, by which clients choose their exception class.
#pragma once

#include <string>
#include <string_view>

#include "common/error.h"

namespace tercet::postgres {

// From appendix A of the PostgreSQL manual.
namespace sqlstate {
inline constexpr std::string_view kSuccess = "00000";
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kFeatureNotSupported = "0A000";
inline constexpr std::string_view kDataException = "22000";
inline constexpr std::string_view kCharacterNotInRepertoire = "22021";
inline constexpr std::string_view kInvalidParameterValue = "22023";
inline constexpr std::string_view kInvalidTextRepresentation = "22P02";
inline constexpr std::string_view kActiveTransaction = "25001";
inline constexpr std::string_view kUndefinedStatement = "26000";
inline constexpr std::string_view kInvalidAuthorization = "28000";
inline constexpr std::string_view kUndefinedPortal = "34000";
inline constexpr std::string_view kInvalidStatement = "42000";
inline constexpr std::string_view kInsufficientPrivilege = "42501";
inline constexpr std::string_view kUndefinedObject = "42704";
inline constexpr std::string_view kUndefinedTable = "42P01";
inline constexpr std::string_view kDuplicatePortal = "42P03";
inline constexpr std::string_view kDuplicateStatement = "42P05";
inline constexpr std::string_view kIndeterminateDatatype = "42P18";
inline constexpr std::string_view kTooManyConnections = "53300";
inline constexpr std::string_view kLimitExceeded = "54000";
inline constexpr std::string_view kQueryCanceled = "57014";
inline constexpr std::string_view kSystemError = "58000";
inline constexpr std::string_view kInternalError = "XX000";
}  // namespace sqlstate

// Whether `message` is DuckDB's for a table that does not exist.
inline bool IsUnknownTableMessage(std::string_view message) {
  return message.starts_with("catalog error") && message.find(": Table with name") != std::string_view::npos;
}

// Ends the current statement. Any other UserError counts as sqlstate::kInvalidStatement.
class PostgresError : public UserError {
 public:
  // `code` is one of the constants above.
  PostgresError(std::string_view code, const std::string& message) : UserError(message), code_(code) {}

  std::string_view GetCode() const { return code_; }

 private:
  std::string code_;
};

// Before its execution, a statement turns out to have other columns than the client knows. Drivers recognize
// PostgreSQL's form of this error, and prepare the statement again.
class StaleDescriptionError : public PostgresError {
 public:
  explicit StaleDescriptionError(const std::string& message)
      : PostgresError(sqlstate::kFeatureNotSupported, message) {}
};

// The client is gone, or has missed a deadline. Nothing more can be sent.
class ConnectionClosed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace tercet::postgres
