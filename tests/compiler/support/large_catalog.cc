#include "tests/compiler/support/large_catalog.h"

#include <algorithm>

#include "tests/compiler/support/sql_corpus.h"

namespace tercet {

Catalog MakeLargeCatalog() {
  static const std::set<std::string> kFewValuedColumns = {"asset_class",   "country",      "currency",
                                                          "days_past_due", "product_type", "sector"};
  Catalog catalog = GetSqlDataSet("nightly").catalog;
  for (auto& [table, manifests] : catalog.manifests) {
    const std::vector<ColumnDefinition>& columns = catalog.federation.tables.at(table).columns;
    for (auto& [owner, manifest] : manifests) {
      manifest.row_bound = table == "counterparties" ? kLargeKeyBound : kLargeRowBound;
      std::ranges::fill(manifest.key_bounds, kLargeKeyBound);
      for (size_t index = 0; index < columns.size(); ++index) {
        manifest.columns[index].has_few_values = kFewValuedColumns.contains(columns[index].name);
      }
    }
  }
  return catalog;
}

}  // namespace tercet
