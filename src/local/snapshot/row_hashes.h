// A hash of a multiset of rows, by which a repeated file is recognized in any format and row order.
//
// It is the sum of the rows' hashes modulo 2^64, so the hashes of parts add up to that of the whole. Segment
// lists store it, so it must not change between releases.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/result_batch.h"

namespace tercet {

// By index in SnapshotRequest::files. A file without rows has no entry.
using RowHashesByFile = std::map<size_t, uint64_t>;

// Of the first `column_count` columns, which have their stored types. A NULL contributes nothing, so a column
// that a policy change appends leaves the hash unchanged.
uint64_t HashRows(const ResultBatch& batch, size_t column_count);
// The terms of HashRows, by row.
std::vector<uint64_t> HashEachRow(const ResultBatch& batch, size_t column_count);

// The hash of the rows of all files.
uint64_t SumRowHashes(const RowHashesByFile& hashes);

}  // namespace tercet
