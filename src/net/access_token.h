// Passwords for clients that cannot present a user's certificate, such as browsers. An organization's users
// are the holders of the owner and analyst certificates that its CA issued. An access token is an expiry time
// signed with a user's key, so the coordinator stores no user list and no password.
#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "net/identity.h"

namespace tercet {

inline constexpr std::chrono::days kMaxAccessTokenLifetime{366};
inline constexpr size_t kMaxAccessTokenBytes = 4096;

// About 1 KB of digits, lower-case letters and one dot. Whoever holds it acts as `user` on the PostgreSQL and
// web listeners until `expiry_time`; the node port does not accept it.
std::string CreateAccessToken(const Identity& user, std::chrono::system_clock::time_point expiry_time);

// The user who created `token`. Throws UserError if it is malformed, has expired, expires later than
// kMaxAccessTokenLifetime from now, or fails CheckOrganizationUser. Thread-safe.
Peer VerifyAccessToken(const TrustStore& trust_store, const std::string& organization,
                       std::string_view token);

// Throws UserError unless `peer` is an owner or an analyst of `organization`.
void CheckOrganizationUser(const Peer& peer, const std::string& organization);

}  // namespace tercet
