#include "tests/local/support/example_federation.h"

#include "common/files.h"

namespace tercet {

Federation MakeFederation(const std::string& schema_sql, const std::string& declarations) {
  const TemporaryDirectory directory;
  WriteFileAtomically(directory.GetPath() / "schema.sql", schema_sql);
  WriteFileAtomically(directory.GetPath() / "federation.toml", R"(
    schema = "schema.sql"
    computing_parties = ["a", "b", "c"]
    recipients = ["c"]
    [organizations.a]
    [organizations.b]
    [organizations.c]
  )" + declarations);
  return LoadFederation(directory.GetPath() / "federation.toml");
}

}  // namespace tercet
