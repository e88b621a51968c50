// Generates a schema, a policy and each owner's rows, in the format of tests/sql/.
#pragma once

#include <string>
#include <vector>

#include "tests/local/support/differential/random_source.h"

namespace tercet {

// What a generated expression may do with a value. The letters are those of the query generator's patterns.
enum class ValueKind : char {
  kInteger = 'i',
  kDecimal = 'd',
  kDyadic = 'f',   // a DOUBLE whose sums are exact in any order
  kRatio = 'r',    // any other DOUBLE that is reproducible in every bit
  kInexact = 'x',  // a DOUBLE that depends on the order of operations; only ever output
  kString = 's',
  kDate = 't',
  kBoolean = 'b',
};

struct RandomColumn {
  std::string name;
  ValueKind kind = ValueKind::kInteger;
  bool is_key = false;  // all key columns of a data set draw from the same values
};

struct RandomTable {
  std::string name;
  std::vector<RandomColumn> columns;
};

struct RandomDataSet {
  std::vector<RandomTable> tables;
  std::string schema_sql;
  std::string federation_toml;
  std::string data_sql;
};

struct DataSetOptions {
  size_t max_part_rows = 0;
  bool has_one_owner = false;  // of all private tables, so that each query is one local subplan

  // Whether a join that compares all pairs of rows would be too slow.
  bool IsLarge() const { return max_part_rows > 1000; }
};

// Parts have NULLs, duplicates and skew; some are empty.
RandomDataSet GenerateDataSet(RandomSource& random, const DataSetOptions& options);

}  // namespace tercet
