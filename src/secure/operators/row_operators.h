// Operators that leave rows where they are. A filter only clears secret validity bits (I2).
#pragma once

#include <vector>

#include "secure/key_index.h"

namespace tercet {

// The most blocks into which a block is split by the values of its columns.
inline constexpr size_t kMaxSplitCount = 16;

SecretTable FilterTable(SecureContext& context, SecretTable table, const ExpressionPtr& predicate);
// Output column columns[i] is expressions[i].
SecretTable ProjectTable(SecureContext& context, const SecretTable& table,
                         const std::vector<ExpressionPtr>& expressions,
                         const std::vector<PlanColumn>& columns);
// UNION ALL of tables with equal columns.
SecretTable UniteTables(std::vector<SecretTable> tables);
// One block for each block and each possible value of `column`, which has a domain and becomes constant.
std::vector<Block> SplitByValue(const SecureContext& context, const std::vector<Block>& blocks,
                                ColumnId column);

}  // namespace tercet
