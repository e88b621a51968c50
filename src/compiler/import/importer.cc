#include "compiler/import/importer.h"

#include "common/error.h"
#include "compiler/import/aggregate_importer.h"
#include "compiler/import/disclosure_rules.h"
#include "compiler/import/operator_importer.h"
#include "compiler/import/statement_check.h"
#include "plan/properties.h"

namespace tercet {

Query ImportQuery(PublicDatabase& database, const Catalog& catalog, const std::string& sql) {
  Query query;
  try {
    importer::CheckStatement(database, sql);
    importer::Json document = importer::ParseSerializerOutput(database.SerializePlan(sql), sql);
    importer::RestoreListOrders(document.at("plans").at(0));
    PlanAnalyzer analyzer(catalog, database);
    query.root = importer::OperatorImporter(database, catalog.federation, analyzer)
                     .ImportPlan(document.at("plans").at(0));
  } catch (const importer::Json::exception& error) {
    importer::RefuseUnknown(std::string("a plan of an unexpected shape (") + error.what() + ")");
  }
  query.root = ApplyDisclosureRules(query.root, catalog.federation);
  query.column_names = database.GetColumnNames(sql);
  Check(query.column_names.size() == query.root->columns.size(),
        "the imported plan has the wrong column count");
  return query;
}

}  // namespace tercet
