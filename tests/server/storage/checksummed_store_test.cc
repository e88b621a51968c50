#include "server/storage/checksummed_store.h"

#include <gmock/gmock.h>

#include "common/encryption/state_encryption.h"
#include "common/error.h"
#include "tests/common/support/crashing_file_system.h"

namespace tercet {
namespace {

TEST(ChecksummedStoreTest, ACrashAtAnyWriteLeavesTheOldOrTheNewValue) {
  bool has_returned = false;
  for (size_t write_count = 0; !has_returned; ++write_count) {
    CrashingFileSystem file_system;
    ChecksummedStore store("/state/values", file_system);
    store.WriteValue("key", "old");
    file_system.FailAfterWrites(write_count);
    try {
      store.WriteValue("key", "new\nvalue");
      has_returned = true;
    } catch (const EnvironmentError&) {
      has_returned = false;
    }
    file_system.Crash();
    EXPECT_THAT(store.ReadValue("key").value(),
                testing::AnyOf("new\nvalue", has_returned ? "new\nvalue" : "old"));
    EXPECT_THAT(store.ListKeys(), testing::ElementsAre("key"));
  }
}

TEST(ChecksummedStoreTest, TreatsAnyDamageAsAMissingValue) {
  CrashingFileSystem file_system;
  ChecksummedStore store("/values", file_system);
  store.WriteValue("key", "value");
  const std::string content = file_system.ReadFile("/values/key.value");
  WriteFileAtomically("/values/other.value", content, file_system);
  EXPECT_EQ(store.ReadValue("other"), std::nullopt);
  for (size_t offset = 0; offset < content.size(); ++offset) {
    std::string changed = content;
    changed[offset] ^= 1;
    for (const std::string& damaged : {changed, content.substr(0, offset)}) {
      WriteFileAtomically("/values/key.value", damaged, file_system);
      EXPECT_EQ(store.ReadValue("key"), std::nullopt);
    }
  }
}

TEST(ChecksummedStoreTest, EncryptedFileWithoutKeyIsUnreadable) {
  const TemporaryDirectory directory;
  ChecksummedStore store(directory.GetPath());
  SetStateEncryption(
      std::make_shared<StateEncryption>(StateEncryption{{directory.GetPath() / ""}, std::string(32, 'k')}));
  store.WriteValue("key", "value");
  SetStateEncryption(nullptr);
  EXPECT_THAT([&] { store.ReadValue("key"); },
              testing::ThrowsMessage<EnvironmentError>(testing::HasSubstr("no data key")));
}

TEST(ChecksummedStoreTest, RefusesKeysThatArePaths) {
  CrashingFileSystem file_system;
  ChecksummedStore store("/values", file_system);
  for (const char* key : {"", "..", "../key", "a/b"}) EXPECT_THROW(store.WriteValue(key, "value"), UserError);
}

}  // namespace
}  // namespace tercet
