#include "log/entry.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/error.h"
#include "log/missed_replacement.h"

namespace tercet {
namespace {

// Each signed or hashed text starts with its purpose, so that none is valid for another one.
std::string FormatSignedStatement(const Statement& statement) {
  return "tercet statement 1\n" + statement.ComputeId();
}

std::string FormatSignedPosition(uint64_t epoch, const LogPosition& position) {
  return fmt::format("tercet commit 1\n{}\n{}\n{}", epoch, position.index, position.hash);
}

LogPosition ComputeNextPosition(const LogPosition& previous, int64_t unix_time, const Statement& statement) {
  const uint64_t index = previous.index + 1;
  return {index, ComputeSha256Hex(fmt::format("tercet entry 1\n{}\n{}\n{}\n{}\n{}", index, previous.hash,
                                              unix_time, statement.ComputeId(), statement.signature))};
}

Peer FindSigner(const std::string& organization, std::string_view bytes, std::string_view signature,
                std::span<const TrustStore> trust_stores) {
  std::string first_error;
  for (const TrustStore& trust_store : trust_stores) {
    try {
      return trust_store.VerifySignature(bytes, signature);
    } catch (const UserError& error) {
      if (first_error.empty()) first_error = error.what();
    }
  }
  throw UserError(
      fmt::format("a signature of {} is invalid ({}); if its CA was replaced, list the old one in "
                  "retired_ca_certificates",
                  organization, first_error));
}

void CheckCoordinator(const std::string& organization, const Peer& signer) {
  if (signer.organization != organization || signer.role != Role::kCoordinator) {
    throw UserError(fmt::format("expected a signature by the coordinator of {}, found one by {}",
                                organization, DescribePeer(signer)));
  }
}

void VerifyCoordinatorSignature(const std::string& organization, std::string_view bytes,
                                std::string_view signature, std::span<const TrustStore> trust_stores) {
  CheckCoordinator(organization, FindSigner(organization, bytes, signature, trust_stores));
}

ComputingParties ReadSigners(const CommitCertificate& certificate) {
  const std::string bytes = FormatSignedPosition(certificate.epoch, certificate.position);
  ComputingParties signers;
  for (size_t party = 0; party < signers.size(); ++party)
    signers[party] = ReadSigner(bytes, certificate.signatures[party]).peer.organization;
  return signers;
}

}  // namespace

std::string Statement::ComputeId() const {
  Sha256 digest;
  digest.Update(fmt::format("{}:{}", author.size(), author));
  digest.Update(text);
  return EncodeHex(digest.Finish());
}

Statement SignStatement(const Identity& identity, std::string text) {
  Statement statement{.author = identity.GetPeer().organization, .text = std::move(text)};
  statement.signature = identity.Sign(FormatSignedStatement(statement));
  return statement;
}

void VerifyStatement(const Statement& statement, std::span<const TrustStore> trust_stores) {
  if (statement.text.size() > kMaxStatementBytes) {
    throw UserError(fmt::format("the log statement has {} bytes; the limit is {}", statement.text.size(),
                                kMaxStatementBytes));
  }
  VerifyCoordinatorSignature(statement.author, FormatSignedStatement(statement), statement.signature,
                             trust_stores);
}

void VerifyLoggedStatement(const Statement& statement, std::span<const TrustStore> trust_stores) {
  const auto pins_author = [&](const TrustStore& store) {
    return store.GetCaCertificates().contains(statement.author);
  };
  if (std::ranges::any_of(trust_stores, pins_author)) {
    VerifyStatement(statement, trust_stores);
  } else {
    CheckCoordinator(statement.author,
                     ReadSigner(FormatSignedStatement(statement), statement.signature).peer);
  }
}

LogEntry MakeNextEntry(const LogPosition& previous, int64_t unix_time, Statement statement) {
  LogPosition position = ComputeNextPosition(previous, unix_time, statement);
  return {std::move(position), unix_time, std::move(statement)};
}

LogPosition VerifyChain(const LogPosition& previous, std::span<const LogEntry> entries) {
  LogPosition position = previous;
  for (const LogEntry& entry : entries) {
    position = ComputeNextPosition(position, entry.unix_time, entry.statement);
    if (position != entry.position) {
      throw EnvironmentError(fmt::format("the log's hash chain is broken at index {}", position.index));
    }
  }
  return position;
}

std::string SignPosition(const Identity& identity, uint64_t epoch, const LogPosition& position) {
  return identity.Sign(FormatSignedPosition(epoch, position));
}

bool HasVerifiedSignature(const CommitCertificate& certificate, const ComputingParties& parties,
                          std::span<const TrustStore> trust_stores) {
  const std::string bytes = FormatSignedPosition(certificate.epoch, certificate.position);
  for (size_t party = 0; party < parties.size(); ++party) {
    try {
      VerifyCoordinatorSignature(parties[party], bytes, certificate.signatures[party], trust_stores);
      return true;
    } catch (const UserError&) {
      continue;
    }
  }
  return false;
}

void VerifyCommitCertificate(const CommitCertificate& certificate, const ComputingParties& parties,
                             std::span<const TrustStore> trust_stores) {
  const std::string bytes = FormatSignedPosition(certificate.epoch, certificate.position);
  for (size_t party = 0; party < parties.size(); ++party) {
    VerifyCoordinatorSignature(parties[party], bytes, certificate.signatures[party], trust_stores);
  }
}

ComputingParties ListRequiredSigners(const CommitCertificate& certificate, const ComputingParties& parties,
                                     const ReplacementEntry& entry) {
  if (!entry.IsWithin(certificate.position.index)) return parties;
  const ComputingParties first_parties = entry.replacement.RevertIn(parties);
  if (entry.index == certificate.position.index) {
    for (const std::string& absent_party : first_parties) {
      ComputingParties signers = ReadSigners(certificate);
      if (PartyReplacement{absent_party, entry.replacement.successor}.RevertIn(signers) == first_parties)
        return signers;
    }
  }
  return entry.replacement.ApplyTo(parties);
}

std::optional<PartyReplacement> FindMissedReplacement(const CommitCertificate& certificate,
                                                      const ComputingParties& parties) {
  if (certificate.position.index == 0) return std::nullopt;
  const ComputingParties signers = ReadSigners(certificate);
  const auto [signer, party] = std::ranges::mismatch(signers, parties);
  if (signer == signers.end()) return std::nullopt;
  const PartyReplacement replacement{*signer, *party};
  return replacement.ApplyTo(signers) == parties ? std::optional(replacement) : std::nullopt;
}

bool IsSignedBy(const CommitCertificate& certificate, const ComputingParties& parties) {
  return certificate.position.index > 0 && ReadSigners(certificate) == parties;
}

void CheckComputingParties(const CommitCertificate& certificate, const ComputingParties& parties) {
  const ComputingParties signers = ReadSigners(certificate);
  if (signers == parties) return;
  throw UserError(
      fmt::format("computing_parties cannot change from {} to {}: those organizations hold the log and the "
                  "output shares. "
                  "Restore the setting, or start a new federation with empty state directories",
                  signers, parties));
}

}  // namespace tercet
