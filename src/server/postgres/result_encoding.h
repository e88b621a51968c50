// Results in PostgreSQL's text and binary formats.
#pragma once

#include <string>
#include <vector>

#include "common/sql_type.h"
#include "server/postgres/types.h"

namespace tercet::postgres {

struct ResultColumn {
  std::string name;
  SqlType type;
  PostgresType postgres_type;
  bool is_binary = false;
  bool states_scale = true;
};

// The body of a RowDescription message.
std::string EncodeRowDescription(const std::vector<ResultColumn>& columns);
// The body of a DataRow message. Throws PostgresError for a value outside the range of the binary format.
std::string EncodeDataRow(const std::vector<ResultColumn>& columns, const SqlRow& row);

}  // namespace tercet::postgres
