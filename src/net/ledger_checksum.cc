#include "net/ledger_checksum.h"

#include <fmt/format.h>

#include "common/crypto.h"

namespace tercet {
namespace {

std::string_view RemoveChecksum(std::string_view line) {
  return line.substr(0, line.rfind(kLedgerChecksumStart));
}

}  // namespace

std::string ComputeLedgerChecksum(std::string_view line) {
  return ComputeSha256Hex(RemoveChecksum(line)).substr(0, kLedgerChecksumLength);
}

std::string AppendLedgerChecksum(std::string_view open_object) {
  return fmt::format(R"({}{}{}"}})", open_object, kLedgerChecksumStart, ComputeLedgerChecksum(open_object));
}

bool HasLedgerChecksum(std::string_view line) { return line == AppendLedgerChecksum(RemoveChecksum(line)); }

}  // namespace tercet
