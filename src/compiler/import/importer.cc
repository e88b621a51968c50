#include "compiler/import/importer.h"

#include "common/error.h"
#include "compiler/import/aggregate_importer.h"
#include "compiler/import/bound_groups.h"
#include "compiler/import/cleartext_types.h"
#include "compiler/import/decimal_remainders.h"
#include "compiler/import/descending_quantiles.h"
#include "compiler/import/operator_importer.h"
#include "compiler/import/query_rules.h"
#include "compiler/import/read_columns.h"
#include "compiler/import/statement_check.h"
#include "compiler/import/variable_lists.h"
#include "plan/properties.h"

namespace tercet {
namespace {

[[noreturn]] void RefuseShape(const importer::Json::exception& error) {
  importer::RefuseUnknown(std::string("a plan of an unexpected shape (") + error.what() + ")");
}

// An answer holds a list, an INTERVAL and the like as text, and an untyped NULL as an INTEGER.
SqlType ParseAnswerType(const std::string& name) {
  const SqlType type = ParseType(name == "\"NULL\"" ? "INTEGER" : name);
  return type.kind == TypeKind::kOther ? kVarcharType : type;
}

}  // namespace

BoundQuery BindQuery(PublicDatabase& database, const Federation& federation, const std::string& sql,
                     const ImportOptions& options) {
  BoundQuery bound;
  try {
    const importer::Json syntax_tree =
        importer::CheckStatement(database, sql, options.permits_cleartext_types);
    importer::Json document = importer::ParseSerializerOutput(database.SerializePlan(sql), sql);
    if (options.uses_auxiliary_joins) importer::PrepareVariableLists(document.at("plans").at(0));
    importer::CheckDescendingQuantiles(document.at("plans").at(0), syntax_tree);
    importer::MarkDecimalRemainders(document.at("plans").at(0), syntax_tree);
    importer::CorrectGroupKeys(document.at("plans").at(0), sql);
    importer::RestoreListOrders(document.at("plans").at(0));
    if (options.permits_cleartext_types) importer::PermitCleartextTypes(document.at("plans").at(0));
    bound.plan = std::make_shared<const importer::Json>(std::move(document.at("plans").at(0)));
    bound.read_columns = importer::ListReadColumns(*bound.plan, federation);
  } catch (const importer::Json::exception& error) {
    RefuseShape(error);
  }
  for (auto& [name, type_name] : database.DescribeColumns(sql)) {
    bound.column_names.push_back(std::move(name));
    bound.column_types.push_back(ParseAnswerType(type_name));
  }
  return bound;
}

Query ImportUnruledQuery(PublicDatabase& database, const Catalog& catalog, const BoundQuery& bound,
                         const ImportOptions& options) {
  Query query{.column_names = bound.column_names};
  try {
    PlanAnalyzer analyzer(catalog, database);
    query.root =
        importer::OperatorImporter(database, catalog.federation, analyzer, options).ImportPlan(*bound.plan);
  } catch (const importer::Json::exception& error) {
    RefuseShape(error);
  }
  Check(query.column_names.size() == query.root->columns.size(),
        "the imported plan has the wrong column count");
  return query;
}

Query ImportQuery(PublicDatabase& database, const Catalog& catalog, const BoundQuery& bound) {
  Query query = ImportUnruledQuery(database, catalog, bound);
  query.root = ApplyQueryRules(query, catalog, database);
  return query;
}

Query ImportQuery(PublicDatabase& database, const Catalog& catalog, const std::string& sql) {
  return ImportQuery(database, catalog, BindQuery(database, catalog.federation, sql));
}

}  // namespace tercet
