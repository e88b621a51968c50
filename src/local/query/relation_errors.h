// The data-dependent errors of local relations. They travel with the rows from task to task.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "local/bundle.h"
#include "plan/batch_plan.h"

namespace tercet {

class RelationErrors {
 public:
  static constexpr const char* kSection = "errors";

  void AddError(const std::set<size_t>& relations, ErrorClass error_class);
  // Bit i is ErrorClass i.
  uint64_t GetErrorWord(size_t relation) const;
  bool HasError(size_t relation) const { return words_.contains(relation); }
  RelationErrors SelectRelations(const std::set<size_t>& relations) const;

  void WriteSection(Bundle& bundle) const;
  // Adds the errors that WriteSection stored in `bundle`.
  void MergeSection(const Bundle& bundle);

 private:
  std::map<size_t, uint64_t> words_;  // by relation; never zero
};

}  // namespace tercet
