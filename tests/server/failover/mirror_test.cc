#include <fmt/format.h>
#include <gmock/gmock.h>

#include "net/ledger_checksum.h"
#include "server/failover/mirror_receiver.h"
#include "server/failover/mirrored_file_system.h"
#include "server/failover/mirrored_files.h"
#include "tests/common/support/wait_until.h"
#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct VoterNode {
  explicit VoterNode(const TestNetwork& network)
      : transport(network.MakeTransport("bank", Role::kCoordinator, "voter")) {
    voter.CatchUp({std::nullopt, VoterState{}, VoterState{}});
    voter.RegisterHandlers(*transport, disk);
    transport->StartServing();
  }
  ~VoterNode() { transport->Stop(); }

  TemporaryDirectory directory;
  Voter voter{directory.GetPath() / kVoterDirectoryName, std::chrono::milliseconds(0)};
  DiskStateStore disk{directory.GetPath()};
  std::unique_ptr<Transport> transport;
  MirrorReceiver receiver{*transport, voter, disk, directory.GetPath()};
};

// The active coordinator's lease outlasts the test, and the voters ignore it, as if its clock had stopped.
class MirrorTest : public testing::Test {
 protected:
  void MakeMirrorCurrent() {
    const std::jthread thread([this](const std::stop_token& stop_token) {
      sender_.MaintainMirror([this](const auto& read) { read(log_); }, stop_token);
    });
    ASSERT_TRUE(WaitUntil([this] {
      return IsStandbyEligible() && witness_.voter.PollState().state.record == leadership_.GetRecord();
    }));
  }

  bool IsStandbyEligible() const { return witness_.voter.PollState().state.record.IsEligible(1); }

  void WriteEntry(uint64_t index, const std::string& text) {
    const LogEntry entry = MakeNextEntry(log_.FindPosition(index - 1).value(), 0, {"bank", text, ""});
    log_.WriteUpdate(index - 1, std::span(&entry, 1), {.promised_epoch = index});
  }

  void AppendToLedger(const std::string& text) {
    const auto file = file_system_->OpenForWriting(source_ / "egress.ledger", WriteMode::kAppend);
    file->Append(text);
    file->Sync();
  }

  // Ends the session, as a restart of the passive coordinator does, and waits for the next one.
  void RepeatInitialCopy() {
    standby_.receiver.SetActive(false);
    outputs_.WriteValue("unmirrored", "shares");
    ASSERT_FALSE(leadership_.GetRecord().is_mirror_current);
    MakeMirrorCurrent();
  }

  std::vector<fs::path> ListKeptFiles(const std::string& name) const {
    std::vector<fs::path> paths;
    for (const std::string& file_name : GetSystemFileSystem().ListDirectory(target_)) {
      if (file_name.starts_with(name + ".replaced-")) paths.push_back(target_ / file_name);
    }
    return paths;
  }

  TestNetwork network_{{"bank"}};
  VoterNode active_{network_};
  VoterNode standby_{network_};
  VoterNode witness_{network_};
  fs::path source_ = active_.directory.GetPath();
  fs::path target_ = standby_.directory.GetPath();
  Election election_{*active_.transport,
                     active_.voter,
                     active_.disk,
                     {active_.transport->GetListenAddress(), standby_.transport->GetListenAddress(),
                      witness_.transport->GetListenAddress()},
                     0,
                     std::chrono::hours(1)};
  Leadership leadership_{election_, {.term = 1}};
  MirrorSender sender_{election_, leadership_, source_};
  std::unique_ptr<FileSystem> file_system_ = MakeMirroredFileSystem(sender_);
  ChecksummedStore outputs_{source_ / "outputs", *file_system_};
  LogStore log_{source_ / "log", std::bind_front(&MirrorSender::CopyLogUpdate, &sender_)};
};

TEST_F(MirrorTest, InitialCopyReplacesADivergedState) {
  outputs_.WriteValue("kept", "new");
  AppendToLedger("first, second");
  WriteEntry(1, std::string(size_t{4} << 20, 'x'));  // a chunk of its own
  WriteEntry(2, "second");
  ChecksummedStore(target_ / "outputs").WriteValue("kept", "old");
  ChecksummedStore(target_ / "outputs").WriteValue("purged", "old");
  WriteFileAtomically(target_ / "egress.ledger", "first");
  EXPECT_THROW(sender_.CheckTakeover(), EnvironmentError);

  MakeMirrorCurrent();
  EXPECT_THAT(sender_.CheckTakeover(), HasSubstr("standby can take over"));
  standby_.receiver.SetActive(true);
  EXPECT_THAT(ListMirroredPaths(target_), ElementsAre("egress.ledger", "outputs/kept.value"));
  EXPECT_EQ(ChecksummedStore(target_ / "outputs").ReadValue("kept"), "new");
  EXPECT_EQ(ReadFile(target_ / "egress.ledger"), "first, second");
  EXPECT_EQ(LogStore(target_ / "log").GetLastPosition(), log_.GetLastPosition());
}

TEST_F(MirrorTest, StandbyHasEachWriteWhenItReturns) {
  MakeMirrorCurrent();
  outputs_.WriteValue("kept", "shares");
  outputs_.WriteValue("purged", "shares");
  outputs_.RemoveValue("purged");
  AppendToLedger("first");
  AppendToLedger(", second");
  WriteEntry(1, "first");
  WriteEntry(2, "discarded");
  WriteEntry(2, "second");
  standby_.receiver.SetActive(true);
  EXPECT_TRUE(IsStandbyEligible());
  EXPECT_THAT(ChecksummedStore(target_ / "outputs").ListKeys(), ElementsAre("kept"));
  EXPECT_EQ(ReadFile(target_ / "egress.ledger"), "first, second");
  const LogStore copy(target_ / "log");
  EXPECT_EQ(copy.GetLastPosition(), log_.GetLastPosition());
  EXPECT_EQ(copy.GetMetadata().promised_epoch, 2);
}

TEST_F(MirrorTest, WriteThatMissesTheStandbyFirstMakesItIneligible) {
  MakeMirrorCurrent();
  standby_.transport->Stop();
  WriteEntry(1, "first");
  EXPECT_FALSE(IsStandbyEligible());
}

TEST_F(MirrorTest, CutOffCoordinatorCompletesNoWrite) {
  MakeMirrorCurrent();
  standby_.transport->Stop();
  witness_.voter.PromiseTerm(2);
  ASSERT_TRUE(leadership_.HasLease());
  EXPECT_THAT([&] { WriteEntry(1, "first"); },
              ThrowsMessage<EnvironmentError>(HasSubstr("term 1 has ended")));
  EXPECT_THROW(outputs_.WriteValue("late", "shares"), EnvironmentError);
  EXPECT_FALSE(leadership_.HasLease());
  EXPECT_TRUE(IsStandbyEligible());
}

TEST_F(MirrorTest, ExcludedVoterCompletesNoQuorum) {
  standby_.transport->Stop();
  EXPECT_FALSE(election_.WriteRecord({.term = 1, .sequence_number = 1, .exclusion = {2, 1}}));
  EXPECT_TRUE(election_.WriteRecord({.term = 1, .sequence_number = 2, .exclusion = {1, 2}}));
}

TEST_F(MirrorTest, OnlyADiskThatLacksAWriteIsOlder) {
  outputs_.WriteValue("first", "shares");
  EXPECT_TRUE(active_.disk.GetState().IsNewerThan(standby_.disk.GetState()));
  MakeMirrorCurrent();
  AppendToLedger("first");
  WriteEntry(1, "first");
  const DiskState backup = DiskStateStore(target_).GetState();
  EXPECT_TRUE(DiskStateStore(source_).GetState().HasSameWrites(backup));
  outputs_.RemoveValue("first");
  EXPECT_TRUE(DiskStateStore(source_).GetState().IsNewerThan(backup));
  EXPECT_TRUE(DiskStateStore(source_).GetState().HasSameWrites(DiskStateStore(target_).GetState()));
  standby_.transport->Stop();
  WriteEntry(2, "second");
  EXPECT_TRUE(DiskStateStore(source_).GetState().IsNewerThan(DiskStateStore(target_).GetState()));
}

TEST_F(MirrorTest, DamagedValueIsRepairedFromTheStandby) {
  MakeMirrorCurrent();
  outputs_.WriteValue("changed", "shares");
  outputs_.WriteValue("extended", "shares");
  outputs_.WriteValue("truncated", "shares");
  outputs_.WriteValue("damaged_copy", "shares");
  const auto damage = [](const fs::path& path, size_t removed_bytes, const std::string& suffix) {
    const std::string content = ReadFile(path);
    WriteFileAtomically(path, content.substr(0, content.size() - removed_bytes) + suffix);
  };
  damage(source_ / "outputs/changed.value", 1, "S");
  damage(source_ / "outputs/extended.value", 0, "S");
  damage(source_ / "outputs/truncated.value", 1, "");
  damage(target_ / "outputs/damaged_copy.value", 1, "");
  RepeatInitialCopy();
  for (const char* key : {"changed", "extended", "truncated", "damaged_copy"}) {
    EXPECT_EQ(outputs_.ReadValue(key), "shares") << key;
    EXPECT_EQ(ChecksummedStore(target_ / "outputs").ReadValue(key), "shares") << key;
  }
}

TEST_F(MirrorTest, DamagedLedgerLinesAreRepairedFromTheStandby) {
  MakeMirrorCurrent();
  std::string text = AppendLedgerChecksum(R"({"line":0)");
  for (int index = 1; index < 9; ++index)
    text += "\n" + AppendLedgerChecksum(fmt::format(R"({{"line":{})", index));
  AppendToLedger(text);
  std::string damaged = text;
  damaged[text.find("line")] = '\n';
  damaged[text.find(R"({"line":3)") - 1] = '\0';
  damaged.back() = ']';
  WriteFileAtomically(source_ / "egress.ledger", damaged);
  RepeatInitialCopy();
  EXPECT_EQ(ReadFile(source_ / "egress.ledger"), text);
  EXPECT_EQ(ReadFile(target_ / "egress.ledger"), text);
  EXPECT_THAT(ListKeptFiles("egress.ledger"), ElementsAre());
}

TEST_F(MirrorTest, LostLedgerLinesAreRestoredFromTheStandby) {
  MakeMirrorCurrent();
  const std::string first = "\n" + AppendLedgerChecksum(R"({"line":1)");
  const std::string second = "\n" + AppendLedgerChecksum(R"({"line":2)");
  AppendToLedger(first + first + "\nwithout checksum");
  fs::remove(source_ / "egress.ledger");
  AppendToLedger(second);
  ASSERT_FALSE(leadership_.GetRecord().is_mirror_current);
  MakeMirrorCurrent();
  EXPECT_EQ(ReadFile(source_ / "egress.ledger"), second + first + first);
  EXPECT_EQ(ReadFile(target_ / "egress.ledger"), second + first + first);
  ASSERT_EQ(ListKeptFiles("egress.ledger").size(), 1);
  EXPECT_EQ(ReadFile(ListKeptFiles("egress.ledger").front()), first + first + "\nwithout checksum");
}

TEST_F(MirrorTest, UnmirroredLinesOfAFormerActiveCoordinatorAreDropped) {
  MakeMirrorCurrent();
  const std::string text = AppendLedgerChecksum(R"({"line":1)");
  AppendToLedger(text);
  WriteFileAtomically(target_ / "egress.ledger", text + "\n" + AppendLedgerChecksum(R"({"line":2)"));
  RepeatInitialCopy();
  EXPECT_EQ(ReadFile(source_ / "egress.ledger"), text);
  EXPECT_EQ(ReadFile(target_ / "egress.ledger"), text);
  EXPECT_THAT(ListKeptFiles("egress.ledger"), ElementsAre());
}

TEST_F(MirrorTest, StandbyKeepsALogThatTheActiveCoordinatorHasLost) {
  const LogEntry entry = MakeNextEntry({}, 0, {"bank", "committed", ""});
  LogStore(target_ / "log")
      .WriteUpdate(0, std::span(&entry, 1), {.certificate = {.position = entry.position}});
  MakeMirrorCurrent();
  ASSERT_EQ(ListKeptFiles("log").size(), 1);
  EXPECT_EQ(LogStore(ListKeptFiles("log").front()).GetLastPosition(), entry.position);
}

TEST(MirroredPathTest, ExcludesTheFilesOfOneMachineAndOtherDirectories) {
  EXPECT_TRUE(IsMirroredPath("answers/7-0.value"));
  for (const char* path :
       {"voter/version1.value", "activity/version1.value", "policies/version1/current.value", "web.key",
        "answers/7-0.value.1a.tmp", "../key.value", "/key.value"})
    EXPECT_FALSE(IsMirroredPath(path)) << path;
}

}  // namespace
}  // namespace tercet
