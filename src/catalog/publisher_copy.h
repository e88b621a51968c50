// A large public table has a second name in plans, under which it is a table that only its publisher owns and
// that every organization may see. Owners join the table itself; the secret stage gets the publisher's copy.
#pragma once

#include <string>

#include "catalog/catalog.h"

namespace tercet {

std::string GetPublisherCopyName(const std::string& table);
// The inverse of GetPublisherCopyName. Returns any other name unchanged.
std::string GetSchemaTableName(const std::string& table);

// Adds the definition and the manifest of the copy of each table in `catalog.public_statistics`. Idempotent.
// A computing party owns the copy if the publisher is replaced, or in `catalog.absent_owners`.
Catalog AddPublisherCopies(Catalog catalog);

}  // namespace tercet
