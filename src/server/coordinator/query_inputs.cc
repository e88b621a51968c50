#include "server/coordinator/query_inputs.h"

#include <algorithm>

#include "compiler/disclosures.h"
#include "compiler/import/importer.h"
#include "compiler/search/trial.h"
#include "server/sql/template_parser.h"

namespace tercet {

std::set<std::string> ListRequestedTables(const Federation& federation, const std::vector<QueryText>& queries,
                                          const QueryArguments& arguments) {
  PublicDatabase database(Catalog{federation});
  std::set<std::string> tables;
  for (const QueryText& query : queries) {
    CatchRefusal([&] {
      const BoundQuery bound =
          BindQuery(database, federation, BindExampleArguments({query}, arguments)[0].sql);
      std::ranges::copy(AddDomainTables(federation, bound.read_columns), std::inserter(tables, tables.end()));
    });
  }
  return tables;
}

}  // namespace tercet
