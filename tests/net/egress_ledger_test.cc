#include "net/egress_ledger.h"

#include <gmock/gmock.h>

#include "net/egress_gate.h"
#include "tests/common/support/crashing_file_system.h"

namespace tercet {
namespace {

constexpr const char* kPath = "/state/egress.ledger";

class EgressLedgerTest : public testing::Test {
 protected:
  void RecordInNewLedger(uint64_t byte_count) {
    EgressLedger(kPath, file_system_).RecordMessage(key_, byte_count);
  }

  CrashingFileSystem file_system_;
  EgressKey key_{"batch", EgressClass::kAnnotatedColumn, "loans.id", "office"};
};

TEST_F(EgressLedgerTest, TotalsAccumulateAcrossRestartsAndATornLine) {
  RecordInNewLedger(10);
  file_system_.Crash();
  file_system_.OpenForWriting(kPath, WriteMode::kAppend)->Append("\n{\"version\":1,\"rec");
  RecordInNewLedger(5);
  EgressLedger ledger(kPath, file_system_);
  ledger.RecordMessage(key_, 1);
  EXPECT_EQ(ledger.GetTotals(), (EgressTotals{{key_, {.message_count = 3, .byte_count = 16}}}));
}

TEST_F(EgressLedgerTest, PermissionIsDurableBeforeItTakesEffect) {
  EgressLedger ledger(kPath, file_system_);
  EgressGate gate(ledger);
  const std::vector<EgressRule> rules = {{key_.egress_class, key_.label, key_.recipient}};
  file_system_.FailAfterWrites(0);
  EXPECT_THROW(gate.AllowBatch("batch", rules), EnvironmentError);
  EXPECT_THROW(gate.CheckMessage(key_), EgressDenied);
  file_system_.Crash();
  gate.AllowBatch("batch", rules);
  file_system_.Crash();
  EXPECT_TRUE(ReadEgressLedger(kPath, file_system_).contains(key_));
}

TEST_F(EgressLedgerTest, CountsSurviveAFailedFlush) {
  EgressLedger ledger(kPath, file_system_);
  file_system_.FailAfterWrites(0);
  ledger.RecordMessage(key_, 7);
  EXPECT_THROW(ledger.Flush(), EnvironmentError);
  file_system_.Crash();
  ledger.Flush();
  EXPECT_EQ(ReadEgressLedger(kPath, file_system_).at(key_).byte_count, 7);
}

TEST_F(EgressLedgerTest, NoChangedByteGoesUnnoticedAndNoTornLineIsCorrupt) {
  RecordInNewLedger(10);
  RecordInNewLedger(5);
  const std::string text = ReadFile(kPath, file_system_);
  const EgressTotals totals = ReadEgressLedger(kPath, file_system_);
  const std::string last_line = EgressLedger(kPath, file_system_).GetState("").last_batch_line;
  for (size_t offset = 1; offset < text.size(); ++offset) {
    std::string changed_text = text;
    changed_text[offset] ^= 1;
    WriteFileAtomically(kPath, changed_text, file_system_);
    EXPECT_TRUE(EgressLedger(kPath, file_system_).GetState("").corrupt_line_count > 0 ||
                ReadEgressLedger(kPath, file_system_) == totals)
        << changed_text;
    WriteFileAtomically(kPath, text.substr(0, offset), file_system_);
    const LedgerState state = EgressLedger(kPath, file_system_).GetState(last_line);
    EXPECT_EQ(state.corrupt_line_count, 0) << offset;
    EXPECT_FALSE(state.has_known_line) << offset;
  }
}

TEST_F(EgressLedgerTest, ReadsLinesWithoutAChecksum) {
  WriteFileAtomically(kPath, R"({"version":1,"nonce":"00","records":[]}
{"version":1,"unix_time":1,"records":[{"batch":"batch","class":"annotated_column","label":"loans.id","recipient":"office","messages":1,"bytes":7}]})",
                      file_system_);
  EgressLedger ledger(kPath, file_system_);
  EXPECT_EQ(ledger.GetTotals().at(key_).byte_count, 7);
  EXPECT_EQ(ledger.GetState("").corrupt_line_count, 0);
}

TEST_F(EgressLedgerTest, RejectsAnotherVersion) {
  WriteFileAtomically(kPath, R"({"version":2,"records":[]})", file_system_);
  EXPECT_THAT([&] { ReadEgressLedger(kPath, file_system_); },
              testing::ThrowsMessage<EnvironmentError>(testing::HasSubstr("version 2")));
}

}  // namespace
}  // namespace tercet
