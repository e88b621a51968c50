#include "tests/leakage/support/workload.h"

namespace tercet {

std::ostream& operator<<(std::ostream& stream, Policy policy) {
  return stream << (policy == Policy::kHybrid ? "Hybrid" : "Strict");
}

const std::string kLeakageSchema = R"(
CREATE TABLE sales (customer_id VARCHAR NOT NULL, region VARCHAR NOT NULL, amount DECIMAL(18,2) NOT NULL,
                    quantity BIGINT, note VARCHAR NOT NULL);
CREATE TABLE customers (customer_id VARCHAR NOT NULL, segment VARCHAR NOT NULL);
)";

std::string FormatPolicy(Policy policy) {
  const std::string strict_policy = R"(
schema = "schema.sql"
computing_parties = ["office", "north", "south"]
recipients = ["office", "auditor"]

[tables.customers]
owners = ["office"]
unique = [["customer_id"]]
domains.segment = ["RETAIL", "TRADE"]
allow_row_level_release = true

[tables.sales]
owners = ["north", "south", "west"]
keys = [["customer_id"]]
domains.region = ["EU", "US"]
allow_row_level_release = true
)";
  return strict_policy + (policy == Policy::kHybrid ? "visible_to.customer_id = [\"office\"]\n" : "");
}

std::string GetOwnedTable(const std::string& owner) { return owner == "office" ? "customers" : "sales"; }

std::string FormatCsvFile(const std::string& owner, const DataSet& data_set) {
  return (owner == "office" ? "customer_id,segment\n" : "customer_id,region,amount,quantity,note\n") +
         data_set.at(owner);
}

const DataSet kVariedData = {
    {"office", "c1,RETAIL\nc2,TRADE\nc3,RETAIL\nc4,TRADE\nc5,RETAIL\nc6,TRADE\n"},
    {"north", "c1,EU,101.01,1,1\nc2,US,202.02,2,2\nc3,EU,303.03,3,3\nc4,US,404.04,4,4\n"},
    {"south", "c2,EU,505.05,5,5\nc3,US,606.06,6,6\nc5,EU,707.07,7,7\n"},
    {"west", "c1,US,808.08,8,8\nc3,EU,909.09,9,9\nc6,US,9999999999.99,10,10\n"}};

const DataSet kTiedData = {
    {"office", "c1,TRADE\nc2,TRADE\nc3,TRADE\nc4,TRADE\nc5,TRADE\nc6,TRADE\n"},
    {"north", "c4,US,0,,x\nc3,US,0,,0\nc2,US,0,,0\nc1,US,0,,0\nc1,US,0,,0\nc1,US,0,,0\n"},
    {"south", "c5,US,0,,0\nc3,US,0,,0\nc2,US,0,,0\nc2,US,0,,0\n"},
    {"west", "c6,US,0,,0\nc3,US,0,,y\nc1,US,0,,0\n"}};

const DataSet kSparseData = {
    {"office", "k7,TRADE\n"}, {"north", "k9,EU,-5,-1,0\n"}, {"south", "k9,US,-7,-2,0\n"}, {"west", ""}};

DataSet MakeOtherData(Policy policy, const std::string& observer) {
  DataSet data_set = kTiedData;
  if (policy == Policy::kStrict || observer != "office") {
    data_set["office"] = kSparseData.at("office");
    data_set["south"] = kSparseData.at("south");
    data_set["west"] = "k9,EU,-1,0,z\n";
  }
  data_set[observer] = kVariedData.at(observer);
  return data_set;
}

const QueryText kSelectiveQuery{
    "selective",
    "SELECT count(*) AS customer_count FROM (SELECT customer_id FROM sales WHERE amount > 100 "
    "GROUP BY customer_id HAVING sum(amount) > 500)"};
const QueryText kCastQuery{"cast",
                           "SELECT max(total) AS largest FROM (SELECT sum(CAST(note AS INTEGER)) AS total "
                           "FROM sales GROUP BY customer_id)"};
const QueryText kTopQuery{
    "top",
    "SELECT customer_id, sum(amount) AS total FROM sales GROUP BY customer_id ORDER BY total DESC LIMIT 2"};
const QueryText kJoinQuery{
    "join",
    "SELECT segment, sum(amount) AS total FROM sales JOIN customers USING (customer_id) "
    "GROUP BY segment HAVING count(*) > 1 ORDER BY segment"};
const QueryText kRowLevelJoin{
    "row_level_join",
    "SELECT count(*) FROM sales JOIN customers USING (customer_id) WHERE (amount + length(segment)) % 2 = 0"};

std::vector<QueryText> ListWorkloadQueries() {
  return {
      kSelectiveQuery,
      kCastQuery,
      kTopQuery,
      kJoinQuery,
      {"window",
       "SELECT max(gap) AS largest_gap FROM (SELECT total - lag(total) OVER (ORDER BY total) AS gap "
       "FROM (SELECT sum(amount) AS total FROM sales GROUP BY customer_id))"},
      {"index_window",
       "SELECT sum(total) AS largest_totals FROM (SELECT sum(amount) AS total FROM sales GROUP BY "
       "customer_id, region QUALIFY rank() OVER (PARTITION BY customer_id ORDER BY total DESC) = 1)"},
      {"aligned_window",
       "SELECT sum(abs(change)) AS changes FROM (SELECT sum(amount) - lag(sum(amount)) OVER (PARTITION BY "
       "customer_id ORDER BY region) AS change FROM sales GROUP BY customer_id, region)"},
      {"secret_key",
       "SELECT sale_count, count(*) AS customer_count FROM (SELECT count(*) AS sale_count FROM sales "
       "GROUP BY customer_id) GROUP BY sale_count ORDER BY sale_count"},
      {"owner_groups",
       "SELECT lower(segment) || right(customer_id, 1) AS label, count(*) AS customer_count FROM customers "
       "WHERE customer_id IN (SELECT customer_id FROM sales WHERE amount > 300) GROUP BY label ORDER BY "
       "label"},
      {"known_groups",
       "SELECT max(total) AS largest FROM (SELECT sum(amount) AS total FROM sales s LEFT JOIN "
       "(SELECT customer_id, left(customer_id, 1) || segment AS label FROM customers) c USING (customer_id) "
       "GROUP BY coalesce(c.label, s.customer_id))"},
      {"ratio",
       "SELECT round(sum(amount) FILTER (region = 'EU') / sum(amount), 2) AS eu_share, "
       "sum(quantity) AS total_quantity FROM sales"}};
}

}  // namespace tercet
