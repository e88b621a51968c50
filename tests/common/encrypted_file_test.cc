#include "common/encryption/encrypted_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "common/crypto.h"
#include "common/duckdb.h"
#include "common/encryption/state_encryption.h"
#include "common/input_file_stream.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr size_t kHeaderBytes = 64;
constexpr size_t kChunkBytes = 16 << 10;
constexpr size_t kStoredChunkBytes = kChunkBytes + 28;

std::string ReadRawFile(const fs::path& path) {
  const auto file = OpenRawFile(path, O_RDONLY);
  return file->ReadRange(0, file->GetSize());
}

class EncryptedFileTest : public testing::Test {
 protected:
  EncryptedFileTest() {
    fs::create_directory(path_.parent_path());
    SetDataKey('a');
  }
  ~EncryptedFileTest() override { SetStateEncryption(nullptr); }

  void SetDataKey(char character) {
    SetStateEncryption(std::make_shared<const StateEncryption>(
        StateEncryption{{directory_.GetPath() / ""}, std::string(32, character)}));
  }

  void WriteRawFile(std::string_view bytes) {
    OpenRawFile(path_, O_WRONLY | O_CREAT | O_TRUNC)->Append(bytes);
  }

  TemporaryDirectory directory_;
  fs::path path_ = directory_.GetPath() / "runtime" / "file";
};

TEST_F(EncryptedFileTest, RandomOperationsMatchAString) {
  std::mt19937_64 generator(1);
  const auto draw_size = [&] {  // at or beside a chunk boundary
    return std::max<size_t>(1,
                            generator() % (generator() % 2 == 0 ? 3 : 40) * kChunkBytes + generator() % 4) -
           1;
  };
  auto file = OpenStateFile(path_, O_RDWR | O_CREAT);
  std::string expected;
  for (int step = 0; step < 1000; ++step) {
    const size_t offset = generator() % 3 == 0 ? expected.size() : draw_size();
    if (generator() % 3 == 0) {
      file->SetSize(offset);
      expected.resize(offset);
    } else {
      std::string bytes(draw_size(), static_cast<char>(step));
      for (size_t index = 0; index < bytes.size(); index += 999)
        bytes[index] = static_cast<char>(generator());
      file->WriteAt(offset, bytes);
      expected.resize(std::max(expected.size(), offset));
      expected.replace(offset, bytes.size(), bytes);
    }
    if (generator() % 3 == 0) file = OpenStateFile(path_, O_RDWR);
    ASSERT_TRUE(ReadFile(path_) == expected) << step;
    const size_t read_offset = std::min(draw_size(), expected.size());
    const std::string expected_range = expected.substr(read_offset, draw_size());
    ASSERT_TRUE(file->ReadRange(read_offset, expected_range.size()) == expected_range) << step;
  }
  EXPECT_THROW(file->ReadRange(expected.size(), 1), EnvironmentError);
}

TEST_F(EncryptedFileTest, ReadsVersion1) {
  WriteRawFile(DecodeHex(
      "544552434554453133386331623739356463373465613138000102030405060708090a0b0c0d0e0f101112131415161718191a"
      "1b1c1d1e1fe24170d13551b91f000102030405060708090a0b5d2870c06cb75f4df6d6cdd3a1f31fa1167ee701d5dd"));
  EXPECT_EQ(ReadFile(path_), "stored");
}

TEST_F(EncryptedFileTest, DetectsChangedReorderedAndMissingChunks) {
  const std::string content(2 * kChunkBytes + 5, 'x');
  WriteFileAtomically(path_, content);
  const std::string other_file = ReadRawFile(path_);
  WriteFileAtomically(path_, content);
  const std::string stored = ReadRawFile(path_);
  const size_t boundary = kHeaderBytes + kStoredChunkBytes;
  const auto replace_bytes = [&](const std::string& bytes) {
    return std::string(stored).replace(boundary, bytes.size(), bytes);
  };
  for (const std::string& damaged :
       {replace_bytes(std::string(1, static_cast<char>(~stored[boundary]))),
        replace_bytes(stored.substr(kHeaderBytes, kStoredChunkBytes)),
        replace_bytes(other_file.substr(boundary, kStoredChunkBytes)), stored.substr(0, kHeaderBytes),
        stored.substr(0, boundary), stored.substr(0, boundary + 28), stored + "x"}) {
    WriteRawFile(damaged);
    EXPECT_THROW(ReadFile(path_), CorruptFileError);
  }
}

TEST_F(EncryptedFileTest, WrongKeyIsNoCorruption) {
  WriteFileAtomically(path_, "content");
  SetDataKey('b');
  try {
    ReadFile(path_);
    FAIL();
  } catch (const EnvironmentError& error) {
    EXPECT_EQ(dynamic_cast<const CorruptFileError*>(&error), nullptr);
  }
}

TEST_F(EncryptedFileTest, StreamSeeksInAppendedFile) {
  for (const char* word : {"first ", "second"})
    GetSystemFileSystem().OpenForWriting(path_, WriteMode::kAppend)->Append(word);
  EXPECT_EQ(ReadRawFile(path_).find("second"), std::string::npos);
  InputFileStream stream(path_);
  std::string word;
  stream >> word;
  EXPECT_EQ(stream.tellg(), 5);
  stream.seekg(-6, std::ios::end) >> word;
  EXPECT_EQ(word, "second");
}

TEST_F(EncryptedFileTest, DuckDbEncryptsParquetFilesAndSpills) {
  const fs::path spill_directory = path_.parent_path() / "spill";
  DuckDbConnection connection(DuckDbDatabase({.enable_external_access = true}));
  connection.Execute(
      fmt::format("COPY (SELECT 'MARKER_VALUE' || range AS text FROM range(1000000)) TO '{0}' (FORMAT "
                  "parquet, COMPRESSION uncompressed); "
                  "SET temp_file_encryption = false; SET temp_directory = '{1}'; SET memory_limit = '16MB'; "
                  "SET enable_external_file_cache = false; CREATE TABLE copy AS FROM read_parquet('{0}')",
                  path_.string(), spill_directory.string()));
  ASSERT_FALSE(fs::is_empty(spill_directory));
  for (const auto& entry : fs::recursive_directory_iterator(directory_.GetPath())) {
    if (entry.is_directory()) continue;
    EXPECT_TRUE(ReadKeyId(*OpenRawFile(entry.path(), O_RDONLY))) << entry;
    EXPECT_EQ(ReadRawFile(entry.path()).find("MARKER_VALUE"), std::string::npos) << entry;
  }
  EXPECT_EQ(std::get<BigInt>(connection.QueryRows("SELECT sum(text[13:]::BIGINT) FROM copy").rows[0][0]),
            499'999'500'000);

  OpenRawFile(path_, O_RDWR)->WriteAt(10 * kChunkBytes, "damaged bytes");
  try {
    connection.Execute(fmt::format("DROP TABLE copy; FROM read_parquet('{}')", path_.string()));
    FAIL();
  } catch (const DuckDbError& error) {
    EXPECT_EQ(error.GetKind(), DuckDbErrorKind::kEnvironment) << error.what();
  }
}

}  // namespace
}  // namespace tercet
