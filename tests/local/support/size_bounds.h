// Size bounds without a floor, noise or rounding, which expose a plan that underestimates a size.
#pragma once

#include <string>
#include <vector>

#include "tests/local/support/test_federation.h"

namespace tercet {

// `catalog` under size_disclosure = "approved_queries", with the exact statistics of `queries` as its bounds.
Catalog AddExactSizeBounds(const TestFederation& federation, Catalog catalog,
                           const std::vector<std::string>& queries);

}  // namespace tercet
