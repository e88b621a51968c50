// Finds the parameters that DuckDB's binder rounds, as it does if a common type would exceed 38 digits.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "plan/public_database.h"
#include "server/sql/sql_tokens.h"

namespace tercet {

// The significant digits after the point of the number in `literal`, which may be quoted, and may have a
// type and an exponent. The time of day of a timestamp, also as text, counts as one digit. 0 for another
// literal.
size_t CountLiteralFractionDigits(std::string_view literal);

// The statement with one literal for each of its parameters.
using LiteralBinder = std::function<std::string(const std::vector<std::string>& literals)>;

// The index of one of `literals` whose digits an implicit cast can drop, also from a value that is computed
// from it. std::nullopt also if the statement does not bind. Binds users' SQL, so it belongs in a child
// process.
std::optional<size_t> FindRoundedParameter(PublicDatabase& database, const std::vector<std::string>& literals,
                                           const LiteralBinder& bind_literals);

// Likewise the index of one of `literals` with a fraction for which `is_candidate` holds, and which, or a
// value computed from which, an explicit cast to one of `type_names` without a precision can round. Without
// `type_names`, the implicit casts count.
std::optional<size_t> FindParameterUnderCast(
    PublicDatabase& database, const std::vector<std::string>& literals, const LiteralBinder& bind_literals,
    const std::function<bool(std::string_view literal)>& is_candidate,
    const std::set<std::string>& type_names);

// The tokens of `sql` that are one of the lower-case `type_names`, and that no precision follows.
std::vector<SqlToken> ListUnsizedTypeNames(std::string_view sql, const std::set<std::string>& type_names);

// Like FindParameterUnderCast, but a product with a column has the digits of both factors, unless the cast is
// the argument of a `round` to at most 3 digits.
std::optional<size_t> FindFactorUnderCast(PublicDatabase& database, const std::vector<std::string>& literals,
                                          const LiteralBinder& bind_literals,
                                          const std::function<bool(std::string_view literal)>& is_candidate,
                                          const std::set<std::string>& type_names);

// Of a NUMERIC without a precision.
inline constexpr int kDefaultIntegerDigits = 15;

struct CastWidening {
  std::set<size_t> type_name_indexes;  // in ListUnsizedTypeNames
  int scale = 0;                       // of the cast's operand, up to 18
  bool is_rounded = false;             // a `round` to at most 3 digits encloses each use of the cast
  size_t parameter_digit_count = 0;    // after the point
};

// The first cast to one of `type_names` without a precision that can round a DECIMAL which is computed from
// `literals`, also as a product with a column.
std::optional<CastWidening> FindCastWidening(PublicDatabase& database,
                                             const std::vector<std::string>& literals,
                                             const LiteralBinder& bind_literals,
                                             const std::set<std::string>& type_names);

}  // namespace tercet
