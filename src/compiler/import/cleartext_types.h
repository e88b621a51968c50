// The types that a plan can have only if one process evaluates it (ImportOptions::permits_cleartext_types).
#pragma once

#include "compiler/import/bound_json.h"

namespace tercet::importer {

// The member that marks a type with a time zone which ImportType accepts.
inline constexpr const char* kPermittedTimeZoneKey = "is_permitted_time_zone";

// Marks each TIMESTAMPTZ of the bound `plan`, and removes the collations that the binder has already applied
// as calls of `lower` or `strip_accents`, or that change nothing.
void PermitCleartextTypes(Json& plan);

}  // namespace tercet::importer
