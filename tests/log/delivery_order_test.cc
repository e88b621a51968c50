#include "log/delivery_order.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

// The versions start at 1.
DeliveryOrder MakeOrder(const std::vector<std::string>& dates) {
  DeliveryOrder order;
  for (size_t index = 0; index < dates.size(); ++index) order.AddSnapshot(index + 1, dates[index]);
  return order;
}

TEST(DeliveryOrderTest, AnUndatedSnapshotFollowsEarlierOnesAndCountsForNoDate) {
  DeliveryOrder order = MakeOrder({"2027-01-20", "", "2027-01-10"});
  EXPECT_EQ(order.FindLatestVersion(), 2);
  EXPECT_EQ(order.FindVersionForDate("2027-01-25"), 1);
  EXPECT_EQ(order.FindVersionForDate("2027-01-19"), 3);
  EXPECT_THAT(order.ListSuccessors(3), testing::ElementsAre(1, 2));
  order.AddSnapshot(4, "2027-01-20");
  EXPECT_EQ(order.FindLatestVersion(), 4);
}

TEST(DeliveryOrderTest, PruningChangesNoOtherResult) {
  DeliveryOrder order = MakeOrder({"2027-01-20", "", "2027-01-10"});
  order.PruneSnapshot(1);
  EXPECT_EQ(order.FindLatestVersion(), 2);
  EXPECT_EQ(order.FindVersionForDate("2027-01-20"), std::nullopt);
  EXPECT_EQ(order.FindVersionForDate("2027-01-19"), 3);
}

TEST(DeliveryOrderTest, RetractingAMistypedDateRestoresTheOrder) {
  DeliveryOrder order = MakeOrder({"2072-01-01", "", "2027-01-02"});
  order.RetractSnapshot(1);
  EXPECT_EQ(order.FindLatestVersion(), 3);
}

}  // namespace
}  // namespace tercet
