#include "log/log_store.h"

#include <gmock/gmock.h>

#include "common/files.h"

namespace tercet {
namespace {

constexpr size_t kSqliteHeaderBytes = 100;

TEST(LogStoreTest, OpensAndAcceptsWritesAfterAnyDamageToItsHeader) {
  const TemporaryDirectory directory;
  const std::vector entries = {MakeNextEntry({}, 0, {"bank1", "text", "signature"})};
  LogStore(directory.GetPath() / "intact").WriteUpdate(0, entries, {});
  const std::string content = ReadFile(directory.GetPath() / "intact" / "log.sqlite");
  for (size_t offset = 0; offset < kSqliteHeaderBytes; ++offset) {
    SCOPED_TRACE(offset);
    std::string damaged = content;
    damaged[offset] ^= 0x11;
    const std::filesystem::path path = directory.GetPath() / std::to_string(offset);
    WriteFileAtomically(path / "log.sqlite", damaged);
    LogStore store(path);
    store.WriteUpdate(0, entries, {});
    EXPECT_EQ(store.FindPosition(1), entries[0].position);
  }
}

TEST(LogStoreTest, LeavesALaterFormatUntouched) {
  const TemporaryDirectory directory;
  SqliteDatabase(directory.GetPath() / "log.sqlite")
      .ExecuteScript("PRAGMA user_version = 2; PRAGMA application_id = 2");
  EXPECT_THAT([&] { LogStore{directory.GetPath()}; },
              testing::ThrowsMessage<EnvironmentError>(testing::HasSubstr("has log format 2")));
}

}  // namespace
}  // namespace tercet
