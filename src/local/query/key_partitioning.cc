#include "local/query/key_partitioning.h"

#include <xxhash.h>

#include <bit>

#include "common/encoding.h"
#include "common/error.h"
#include "plan/hash_seed.h"

namespace tercet {
namespace {

uint64_t ReverseBits(uint64_t word) {
  word = (word & 0x5555555555555555) << 1 | (word >> 1 & 0x5555555555555555);
  word = (word & 0x3333333333333333) << 2 | (word >> 2 & 0x3333333333333333);
  word = (word & 0x0F0F0F0F0F0F0F0F) << 4 | (word >> 4 & 0x0F0F0F0F0F0F0F0F);
  return ReverseBytes<uint64_t>(word);
}

size_t ScaleHash(uint64_t hash, size_t partition_count) {
  return static_cast<size_t>((static_cast<unsigned __int128>(hash) * partition_count) >> 64);
}

}  // namespace

size_t CountHashedColumns(const BatchPlan& plan, size_t layout) {
  const RowLayout& definition = plan.layouts.at(layout);
  return definition.hashed_key_count > 0 ? definition.hashed_key_count
                                         : plan.relations.at(definition.keys).key_count;
}

bool UsesClusteringHash(const BatchPlan& plan, size_t layout) {
  const LocalRelation& keys = plan.relations.at(plan.layouts.at(layout).keys);
  if (IsReplacementSeed(plan.hash_seed) || CountHashedColumns(plan, layout) != 1) return false;
  const SqlType& type = keys.plan->columns[0].type;
  return type.kind == TypeKind::kVarchar || IsExactType(type);
}

// A bucket is the low bits of the hash. Reversed, they select one range of partitions for any bucket count.
size_t GetClusteredPartition(uint64_t clustering_hash, size_t partition_count) {
  return ScaleHash(ReverseBits(clustering_hash), partition_count);
}

IndexRange GetBucketPartitions(size_t bucket, size_t bucket_count, size_t partition_count) {
  Check(std::has_single_bit(bucket_count), "bucket_count is not a power of two");
  const size_t first = GetClusteredPartition(bucket, partition_count);
  return {first, GetClusteredPartition(bucket | ~(bucket_count - 1), partition_count) + 1 - first};
}

size_t GetSeededPartition(std::string_view key, uint64_t hash_seed, size_t partition_count) {
  return ScaleHash(XXH3_64bits_withSeed(key.data(), key.size(), hash_seed), partition_count);
}

}  // namespace tercet
