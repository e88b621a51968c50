// The JSON form of the arguments of CompileBatch.
#pragma once

#include "catalog/serialization.h"
#include "compiler/compiler.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QueryText, name, sql)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CompileOptions, recipient, hash_seed, fingerprint_seed, partition_rows,
                                   sort_divisor, disabled_passes, absent_owners, guarded_queries,
                                   earlier_queries, limits_answer_size, keeps_replaced_builder)

}  // namespace tercet
