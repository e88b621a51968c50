// Tells, for `tercet audit`, which queries a ledger row served and which rule let it leave (I1).
#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/coordinator/audit/ledger_marks.h"
#include "server/coordinator/context.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

// Thread-safe.
class EgressAttribution {
 public:
  EgressAttribution(const CoordinatorContext& context, LedgerMarks& marks);

  // Keeps what the plan's labels stand for, so that an audit needs no compilation. Throws
  // EnvironmentError unless the ledger has noted the batch's start.
  void RecordPlan(const LoggedBatch& batch, const BatchPlan& plan);
  // Sets EgressRow::queries and EgressRow::rule. Compiles a batch again if its record was lost.
  void AttributeRows(std::vector<EgressRow>& rows);

 private:
  struct Purpose {
    std::vector<std::string> queries;
    std::string rule;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Purpose, queries, rule)
  };
  using Purposes = std::map<std::string, Purpose>;  // by label

  void StoreLabels(const LoggedBatch& batch, const BatchPlan& plan);
  Purposes DescribeLabels(const BatchRecord& batch, const BatchPlan& plan) const;
  Purposes LoadPurposes(const std::string& batch_id);

  const CoordinatorContext& context_;
  LedgerMarks& marks_;
  ChecksummedStore store_;
};

}  // namespace tercet
