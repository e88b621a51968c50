// Chooses the `keys` declarations that make a whole batch cheaper. Unlike `domains` and `unique`, such a
// declaration holds for any data, so it can be adopted without a review of the data.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "catalog/key_declarations.h"
#include "compiler/compiler.h"
#include "plan/properties.h"

namespace tercet {

struct BatchAdvice {
  KeysByTable keys;                  // of each changed table: the declared keys, then the added ones
  std::vector<std::string> reasons;  // one line per added key
};

// Parallel to its argument: the rows per key at some owner, or std::nullopt if that is unknown.
using KeyMeasurer = std::function<std::vector<std::optional<double>>(const std::vector<KeyOrigin>&)>;

// Adds, one at a time, each key that AdviseDeclarations proposes for some query, if it still saves a tenth of
// the bytes of those queries, or lifts a refusal, with its measured count and after the keys before it.
BatchAdvice AdviseBatchKeys(Catalog catalog, const std::vector<QueryText>& queries,
                            const CompileOptions& options, const KeyMeasurer& measure_keys);

}  // namespace tercet
