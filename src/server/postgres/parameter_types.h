// The type of each parameter of a statement: the client's declaration, a cast, the binder's inference or an
// approved template's declaration. A value never selects a type (journal/parameter_types.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/isolation/isolated_call.h"
#include "server/postgres/binding_input.h"
#include "server/postgres/types.h"

namespace tercet::postgres {

struct ParameterType {
  // kUnspecified: indeterminate. kUnknown: the value stays a string literal, which DuckDB converts.
  TypeOid oid = TypeOid::kUnspecified;
  // The statement can mean no other type, so this one applies even to a value that seems to have another.
  bool is_certain = false;
  bool has_default_scale = false;  // it is cast to NUMERIC, which in DuckDB is DECIMAL(18,3)
  bool is_cast = false;            // the statement casts it to `oid`
  bool has_float_cast = false;     // it is cast to FLOAT, which in DuckDB has 32 bits
  // An answer table's column gives it its type, and results show that column as text.
  bool is_shown_as_text = false;
};

extern const IsolatedFunction kInferParameterTypes;

// Parallel to `declared_types`. A parameter that is declared as a string gets the type to which its context
// converts it. `templates` are the approved ones. Binds `input` in a child process. Throws UserError or
// EnvironmentError.
std::vector<ParameterType> InferParameterTypes(const BindingInput& input,
                                               const std::vector<TypeOid>& declared_types,
                                               const std::vector<std::string>& templates);

// FormatParameter for the parameter at `index`, with errors that name it and the cast to write. Also throws
// if `type` is indeterminate, or if it is not certain and would misread a date or a timestamp.
std::string FormatTypedParameter(size_t index, const ParameterType& type, bool is_binary,
                                 std::string_view value);
// Throws if `sql` rounds a quoted number by a cast to NUMERIC or FLOAT, as which a driver may write a
// parameter.
void CheckDefaultScaleLiterals(const std::string& sql);
// Throws if `sql` casts a value that it computes from one of `literals` to NUMERIC or FLOAT, and that type
// would round the literal, or its product with a column. With `permits_widening`, the cast of such a product
// keeps its scale instead, if the column is exact. Returns the resulting `sql`. Binds it, so it belongs in a
// child process.
std::string WidenNarrowingCasts(PublicDatabase& database, std::string sql,
                                const std::vector<std::string>& literals, bool permits_widening);
// The type in which a client should send a value for `type`, so that it need not drop a fraction or a time,
// and can send a value that it has read.
TypeOid SelectTransferType(const ParameterType& type);
// FormatTypedParameter for a `value` in the binary format of another transfer type. Throws unless `type`
// holds it.
std::string FormatTransferredParameter(size_t index, const ParameterType& type, std::string_view value);
[[noreturn]] void FailIndeterminateType(size_t index);

}  // namespace tercet::postgres
