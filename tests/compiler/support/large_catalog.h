// The nightly federation with the manifests of large tables, for tests of bounds and costs.
#pragma once

#include <cstdint>

#include "catalog/catalog.h"

namespace tercet {

inline constexpr uint64_t kLargeRowBound = 200'000'000;  // per owner and table, except the register
inline constexpr uint64_t kLargeKeyBound = 2'000'000;  // per owner and declared key, and the register's rows

Catalog MakeLargeCatalog();

}  // namespace tercet
