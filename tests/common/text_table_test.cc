#include "common/text_table.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(TextTableTest, EscapesWhatControlsATerminal) {
  const std::string override_direction = {'\xe2', '\x80', '\xae'};
  EXPECT_EQ(EscapeControlCharacters("\x1b[2J\r\xc2\x9b" + override_direction + "\x9b\x7f\xe2\x80"),
            R"(\x1b[2J\x0d\u009b\u202e\x9b\u007f\xe2\x80)");
  EXPECT_EQ(EscapeControlCharacters("größer €\n", "\n"), "größer €\n");
}

}  // namespace
}  // namespace tercet
