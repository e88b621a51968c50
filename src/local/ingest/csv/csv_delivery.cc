#include "local/ingest/csv/csv_delivery.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/error.h"

namespace tercet {

void CheckSharedSpellings(const TableDefinition& table, std::span<const SourceFile> files) {
  const auto with_commas = std::ranges::find_if(
      files, [](const SourceFile& file) { return file.csv_layout.may_have_decimal_commas; });
  std::map<size_t, const SourceFile*> first_files;  // by column: the first with a convention
  for (const SourceFile& file : files) {
    if (file.csv_layout.assumes_decimal_point && with_commas != files.end()) {
      throw UserError(
          fmt::format("{}: a number such as 1.500 is ambiguous, because {} may have decimal commas{}",
                      file.path, with_commas->path,
                      FormatReadings({{"it has a decimal point", {{"decimal-separator", "."}}},
                                      {"it has a decimal comma", {{"decimal-separator", ","}}}})));
    }
    for (const auto& [column, convention] : file.csv_layout.conventions) {
      const SourceFile& first = *first_files.try_emplace(column, &file).first->second;
      if (first.csv_layout.conventions.at(column) == convention) continue;
      throw UserError(
          fmt::format("column {} has {} in {}, but {} in {}; export all files in one format, or add the "
                      "others with --append",
                      table.columns[column].name, first.csv_layout.conventions.at(column), first.path,
                      convention, file.path));
    }
  }
}

}  // namespace tercet
