#include "compiler/import/cleartext_types.h"

#include <set>

#include "common/ascii.h"

namespace tercet::importer {

void PermitCleartextTypes(Json& plan) {
  static const std::set<std::string> kAppliedCollations = {"c", "posix", "binary", "nocase", "noaccent"};
  if (!plan.is_structured()) return;
  if (plan.contains("id") && plan.contains("type_info")) {
    // This skips the members of a list, whose functions apply a collation only at run time.
    if (plan.at("id") == "TIMESTAMP WITH TIME ZONE") plan[kPermittedTimeZoneKey] = true;
    Json& details = plan.at("type_info");
    if (HasValue(details, "collation") &&
        kAppliedCollations.contains(ConvertToLowerCase(GetString(details, "collation"))))
      details.erase("collation");
    return;
  }
  for (Json& member : plan) PermitCleartextTypes(member);
}

}  // namespace tercet::importer
