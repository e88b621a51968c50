#include "local/snapshot/segment_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/crypto.h"
#include "common/error.h"
#include "local/snapshot/task_summary.h"

namespace tercet {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class SegmentStoreTest : public ::testing::Test {
 protected:
  SegmentStoreTest() { WriteFileAtomically(file_, "content"); }

  TemporaryDirectory directory_;
  std::filesystem::path file_ = directory_.GetPath() / "file";
  std::string id_ = ComputeSha256Hex("content");
  SegmentStore store_{directory_.GetPath() / "segments"};
};

TEST_F(SegmentStoreTest, AddsListsAndRemovesASegment) {
  store_.AddSegment(id_, file_);
  EXPECT_THAT(store_.ListSegments(), ElementsAre(id_));
  EXPECT_EQ(ReadFile(store_.GetSegmentPath(id_)), "content");
  store_.RemoveSegment(id_);
  EXPECT_FALSE(store_.HasSegment(id_));
  EXPECT_FALSE(store_.VerifySegment(id_));
}

TEST_F(SegmentStoreTest, RefusesAWrongChecksumAndAMalformedId) {
  EXPECT_THROW(store_.AddSegment(ComputeSha256Hex("other"), file_), EnvironmentError);
  EXPECT_THROW(store_.GetSegmentPath("../file"), EnvironmentError);
  EXPECT_THAT(store_.ListSegments(), IsEmpty());
}

TEST_F(SegmentStoreTest, DetectsAndReplacesACorruptSegment) {
  WriteFileAtomically(store_.GetSegmentPath(id_), "corrupt");
  EXPECT_FALSE(store_.VerifySegment(id_));
  store_.AddSegment(id_, file_);
  EXPECT_TRUE(store_.VerifySegment(id_));
}

TEST_F(SegmentStoreTest, TheChecksumOfWrittenBytesEqualsThatOfTheFile) {
  for (const size_t part_bytes : {100'000, 131'072, 600'000}) {
    SegmentChecksum checksum;
    std::string content;
    for (const char character : std::string_view("abcd")) {
      checksum.AddBytes(std::string(part_bytes, character));
      content.append(part_bytes, character);
    }
    WriteFileAtomically(file_, content);
    EXPECT_EQ(checksum.GetValue(), ComputeSegmentChecksum(file_));
  }
}

TEST(TaskSummaryTest, DetectsAChangedDigit) {
  std::string text = SerializeSummary({.segments = {{.row_count = 12'345}}});
  EXPECT_EQ(ParseSummary(text).segments.at(0).row_count, 12'345);
  text[text.rfind("12345")] = '2';
  EXPECT_THROW(ParseSummary(text), EnvironmentError);
}

TEST(ReadVerifiedSegmentsTest, DetectsDamageThatIsRepairedOrCausesAnError) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "segment";
  WriteFileAtomically(path, "rows");
  const Bucket segments = {{.checksum = ComputeSegmentChecksum(path)}};
  const auto reject_rows = [] { throw UserError("a value is out of range"); };
  EXPECT_NO_THROW(ReadVerifiedSegments({path}, segments, [] {}));
  EXPECT_THROW(ReadVerifiedSegments({path}, segments, reject_rows), UserError);
  EXPECT_THROW(ReadVerifiedSegments({path}, segments, [&] { WriteFileAtomically(path, "rows"); }),
               EnvironmentError);
  const auto read_damaged_rows = [&] {
    WriteFileAtomically(path, "r0ws");
    reject_rows();
  };
  EXPECT_THROW(ReadVerifiedSegments({path}, segments, read_damaged_rows), EnvironmentError);
}

}  // namespace
}  // namespace tercet
