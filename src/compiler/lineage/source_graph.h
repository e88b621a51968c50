// What the declarations and the conditions of a plan say about the columns of its scans.
#pragma once

#include <map>
#include <set>

#include "compiler/lineage/sources.h"

namespace tercet::lineage {

class SourceGraph {
 public:
  // Both arguments must outlive the graph.
  SourceGraph(const Federation& federation, const LineageOptions& options)
      : federation_(federation), options_(options) {}

  void RecordEquality(const std::set<Source>& left, const std::set<Source>& right);
  // An equality that holds in some rows only, and so is not transitive.
  void RecordPartialEquality(const Origin& origin, const Source& source);

  bool IsPrivate(const Origin& origin) const;
  // Whether `origin` is a column of constant rows, or of a table of which the recipient may see every row.
  bool IsReleasable(const Origin& origin) const;
  bool IsHidden(const Origin& origin) const { return origin.IsTableColumn() && !IsReleasable(origin); }
  // Whether a value of `origin` can stand for one entity with few rows, such as a customer.
  bool CanNameEntity(const Origin& origin) const;
  // Whether `source` is a row value of a protected column.
  bool IsProtected(const Source& source) const;
  // Requires a column of a table.
  const SqlType& GetType(const Origin& origin) const;
  bool IsTime(const Origin& origin) const;
  bool HasManyValues(const Origin& origin) const;
  // Whether `origin` is releasable, and would have many values but for its repeated dates.
  bool HasManyChosenDates(const Origin& origin) const;
  // Whether `origin` has many values, and IsIdentifierColumn holds.
  bool IsIdentifier(const Origin& origin) const;
  // Whether `origin` is a unique key by itself, apart from the owner column.
  bool IsRowIdentifier(const Origin& origin) const;

  // `sources`, and all that conditions equate with them.
  std::set<Source> AddEqualSources(std::set<Source> sources, bool requires_many_values) const;
  // The row values of protected columns that are among `exact_sources`, or equal one of them in some rows.
  std::set<Source> ListProtectedSources(const std::set<Source>& exact_sources) const;
  // The sources that some condition equates with a few constant or public values.
  std::set<Source> ListSourcesEqualToFewValues() const;
  // The scans of which `sources` cover a unique key. A key is unique within one owner's part, but a key that
  // two owners happen to share protects neither.
  std::set<ColumnId> ListScansWithUniqueKey(const std::set<Source>& sources, bool requires_many_values) const;
  // The columns with many values that conditions equate between two of `scans`.
  std::set<Source> ListEquatedSources(const std::set<ColumnId>& scans) const;
  bool CoversNearlyUniqueKey(const std::set<Source>& sources) const;

 private:
  std::set<ColumnId> ListScansWithUniqueKey(const std::set<Origin>& origins, bool requires_many_values) const;

  const Federation& federation_;
  const LineageOptions& options_;
  std::map<Origin, std::set<Source>> equal_sources_;
  std::map<Origin, std::set<Source>> partially_equal_sources_;
};

}  // namespace tercet::lineage
