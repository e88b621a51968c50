// The tests that relate columns of different scans. A table that the recipient knows or chooses can give each
// tested value a label of its own, so a group per label can be a group per value.
//
//   loans JOIN segments USING (id) GROUP BY segment                   segment separates loans.id
//   loans JOIN bands ON amount BETWEEN low AND high GROUP BY band     band separates loans.amount
//   loans JOIN registry USING (customer) GROUP BY name                name separates loans.customer
#pragma once

#include <set>
#include <vector>

#include "compiler/lineage/source_graph.h"

namespace tercet::lineage {

class JoinLinks {
 public:
  struct Link {
    Sources operands;  // without selectors
    std::set<ColumnId> scans;
    bool is_inequality = false;
    ExpressionPtr test;  // null if a group or an order relates the operands
  };

  // `graph` must outlive the links.
  explicit JoinLinks(const SourceGraph& graph) : graph_(graph) {}

  // `operands` are the sources of the arguments of one test, such as a comparison or LIKE.
  void RecordTest(const Sources& operands, bool is_inequality, ExpressionPtr test = nullptr);
  // `operands` are the sources of a function that is not linear, such as least(amount, k). Its sums for
  // adjacent values of k differ by the rows between them, as under an inequality.
  void RecordNonlinearCall(const Sources& operands, bool is_rounding);

  // The columns of hidden tables whose values a column of the releasable scan `scan_id` can tell apart.
  // Without `counts_matches`, one inequality tells only an extreme.
  // With `is_per_key`, the groups are also those of a key, so that one inequality separates times too.
  std::set<Source> ListSeparatedSources(ColumnId scan_id, bool counts_matches = true,
                                        bool is_per_key = false) const;
  // The hidden columns that choose the rows of the releasable scan `scan_id`, by an equality, by a band or by
  // any test of a remainder. Empty for a lookup by unprotected columns other than times. With `is_per_key`,
  // one inequality of a column other than a time suffices.
  Sources ListMatchedSources(ColumnId scan_id, bool is_per_key) const;
  // The releasable scans that nonlinear calls read, and those that are connected with them.
  std::set<ColumnId> ListNonlinearScans() const;
  // Keeps only the nonlinear calls that read a unique key.
  void RemoveNonlinearCallsOfAmounts();
  // The protected columns, other than times, that an inequality or a nonlinear call combines with
  // `threshold`.
  std::set<Source> ListBoundedSources(const Origin& threshold) const;
  // The protected columns, other than times, that an inequality compares with many constant or releasable
  // values, so that the number of matches gives their value.
  std::set<Source> ListSourcesWithThresholds() const;
  // If an inequality relates the rows of one of `scans` to those of another scan, so that an aggregate of the
  // matches can number them: the columns with many values within which it does.
  std::optional<std::set<Source>> FindRankPartition(const std::set<ColumnId>& scans) const;
  // The links that read the scan `scan_id`. Recording another one invalidates the pointers.
  std::vector<const Link*> ListLinks(ColumnId scan_id) const;
  // The origins that a test across scans reads together with `origin`.
  std::set<Origin> ListTestedOrigins(const Origin& origin) const;

 private:
  struct NonlinearCall {
    std::set<Source> values;      // protected
    std::set<Origin> thresholds;  // releasable
    std::set<ColumnId> scans;     // of those
    bool is_rounding = false;
  };

  // `scan_id`, and the releasable scans that tests of releasable columns with many values connect with it.
  std::set<ColumnId> ListConnectedScans(ColumnId scan_id) const;

  const SourceGraph& graph_;
  std::vector<Link> links_;
  std::vector<NonlinearCall> nonlinear_calls_;
};

}  // namespace tercet::lineage
