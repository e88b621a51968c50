#include "log/definitions.h"

#include <gtest/gtest.h>

#include "common/error.h"

namespace tercet {
namespace {

TEST(LoggedDefinitionsTest, RejectsARecordThatAnotherChangeHasOvertaken) {
  LoggedDefinitions definitions;
  const auto apply_record = [&](uint64_t log_index, const DefinitionRecord& record) {
    LogEntry entry;
    entry.position.index = log_index;
    definitions.ApplyRecord(entry, std::get<DefinitionRecord>(ParseRecord(SerializeRecord(record))));
  };
  apply_record(5, {"first", {{"a", "view a"}, {"b", "view b"}}, 0});
  EXPECT_THROW(apply_record(6, {"late", {{"a", "other view a"}}, 0}), UserError);
  apply_record(7, {"drop", {{"b", ""}}, 5});
  EXPECT_EQ(definitions.statements, (std::map<std::string, std::string>{{"a", "view a"}}));
  EXPECT_EQ(definitions.request_ids, (std::set<std::string>{"drop", "first"}));
}

}  // namespace
}  // namespace tercet
