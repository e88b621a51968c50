#include "catalog/key_declarations.h"

#include <gtest/gtest.h>

#include "common/error.h"

namespace tercet {
namespace {

TEST(KeyDeclarationsTest, ReplacesOrInsertsKeysAndKeepsComments) {
  EXPECT_EQ(ReplaceDeclaredKeys("[tables.a]\nkeys = [\n  [\"é\"], ]  # kept\n[tables.b]  # kept\nowners = []",
                                {{"a", {{"é"}, {"x", "y"}}}, {"b", {{"y", "z"}}}}),
            "[tables.a]\nkeys = [[\"é\"],[\"x\",\"y\"]]  # kept\n[tables.b]  # kept\nkeys = "
            "[[\"y\",\"z\"]]\nowners = []\n");
}

TEST(KeyDeclarationsTest, RefusesTableWithoutHeader) {
  for (const char* text : {"tables.a = { owners = [] }", "[tables]\na.owners = []"})
    EXPECT_THROW(ReplaceDeclaredKeys(text, {{"a", {{"x"}}}}), UserError);
}

}  // namespace
}  // namespace tercet
