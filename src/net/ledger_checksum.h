// The checksum that ends each line of an egress ledger.
#pragma once

#include <string>
#include <string_view>

namespace tercet {

inline constexpr std::string_view kLedgerChecksumStart = R"(,"checksum":")";
inline constexpr size_t kLedgerChecksumLength = 16;

// Of the text before the last kLedgerChecksumStart in `line`, or of all of it.
std::string ComputeLedgerChecksum(std::string_view line);
// Completes a JSON object without its closing brace.
std::string AppendLedgerChecksum(std::string_view open_object);
// Whether `line` is a result of AppendLedgerChecksum.
bool HasLedgerChecksum(std::string_view line);

}  // namespace tercet
