// Compares the PEM texts of CAs by their content: IsSameCertificate (federation.h) by what the issuer has
// signed, and IsSameAuthority by the key. Only the first certificate counts, since the others are its chain.
// A text without a certificate equals only itself, apart from white space.
#pragma once

#include <string>

namespace tercet {

// Whether both have the same public key, so that each accepts what the other has issued.
bool IsSameAuthority(const std::string& left, const std::string& right);

}  // namespace tercet
