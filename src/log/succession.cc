#include "log/succession.h"

#include "log/record_json.h"

namespace tercet {

void to_json(nlohmann::json& json, const Succession& succession) {
  json = nullptr;
  if (!succession.replaced_party.empty())
    json = {{"replaced_party", succession.replaced_party}, {"successor", succession.successor}};
}

void from_json(const nlohmann::json& json, Succession& succession) {
  succession = json.is_null() ? Succession{} : Succession{json.at("replaced_party"), json.at("successor")};
}

}  // namespace tercet
