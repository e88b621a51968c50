// Groups this organization's answers by report and business date. The result is a function of the log and of
// the opened outputs, so nothing is stored for it.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "server/api/released_report.h"
#include "server/coordinator/outputs/answers.h"

namespace tercet {

// The arguments must outlive it. Thread-safe.
class ReportIndex {
 public:
  ReportIndex(const CoordinatorContext& context, Answers& answers) : context_(context), answers_(answers) {}

  // The reports that have an opened answer, by name. Throws EnvironmentError.
  std::vector<ReleasedReport> ListReports();
  // Asks the other coordinators for the policies of this organization's reports that a disk loss has removed.
  // One thread calls it, independently of any query. A later call repeats a failed request.
  void FetchMissingPolicies();

 private:
  struct CachedColumns {
    std::string exact_batch_id;
    RowSet columns;
  };

  RowSet LoadColumns(const std::string& report_name, const std::string& exact_batch_id);
  const Federation& LoadPolicy(const std::string& policy_hash);

  const CoordinatorContext& context_;
  Answers& answers_;
  std::mutex mutex_;
  std::map<std::string, CachedColumns> columns_by_report_;
  std::map<std::string, Federation> policies_by_hash_;
  std::chrono::steady_clock::time_point next_fetch_time_;  // for FetchMissingPolicies only
};

}  // namespace tercet
