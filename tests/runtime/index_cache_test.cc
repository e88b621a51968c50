// Reuse of oblivious key indexes across batches.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>

#include "common/duckdb.h"
#include "tests/runtime/support/test_cluster.h"

namespace tercet {
namespace {

constexpr const char* kSchema = R"(
CREATE TABLE sales (customer_id VARCHAR NOT NULL, amount INTEGER NOT NULL, branch VARCHAR NOT NULL);
CREATE TABLE refunds (customer_id VARCHAR NOT NULL, amount INTEGER NOT NULL, branch VARCHAR NOT NULL);)";
constexpr const char* kFederation = R"(
schema = "schema.sql"
computing_parties = ["office", "north", "south"]
recipients = ["office"]
organizations = { office = {}, north = {}, south = {} }
tables.sales.owners = ["north", "south"]
tables.sales.keys = [["customer_id"]]
tables.sales.ranges.amount = [0, 100]
tables.sales.owner_column = { name = "branch", values = { north = "north", south = "south" } }
tables.refunds = { owners = ["north", "south"], keys = [["customer_id"]], ranges.amount = [0, 100] }
)";

constexpr const char* kJoinQuery =
    "SELECT COUNT(*) FROM refunds WHERE customer_id IN (SELECT customer_id FROM sales)";
constexpr const char* kSalesQuery = "SELECT COUNT(DISTINCT customer_id) FROM sales";
constexpr const char* kNewQuery =
    "SELECT COUNT(*) FROM (SELECT customer_id FROM sales GROUP BY customer_id HAVING SUM(amount) > 250)";
constexpr const char* kNewJoinQuery =
    "SELECT SUM(amount) FROM sales WHERE customer_id NOT IN (SELECT customer_id FROM refunds)";

class IndexCacheTest : public testing::Test {
 protected:
  IndexCacheTest() {
    WriteFileAtomically(directory_.GetPath() / "schema.sql", kSchema);
    WriteFileAtomically(directory_.GetPath() / "federation.toml", kFederation);
    data_.emplace(LoadFederation(directory_.GetPath() / "federation.toml"), 2);
    reference_.Execute(kSchema);
    int seed = 0;
    for (const char* table : {"sales", "refunds"}) {
      for (const char* owner : {"north", "south"}) {
        const std::string rows =
            fmt::format("SELECT hash(i, {0}) % 900, hash({0}, i, i) % 100, '{1}' FROM range(1500) AS t(i)",
                        ++seed, owner);
        data_->AddQuery(table, owner, rows);
        reference_.Execute(fmt::format("INSERT INTO {} {}", table, rows));
        spec_.snapshot_ids[table][owner] = std::to_string(seed);
      }
    }
    spec_.catalog = data_->GetCatalog();
    const auto tap = [this](const std::string& sender, const EgressKey& key, const Message& message) {
      if (sender == "office" && key.egress_class == EgressClass::kShares)
        byte_count_ += message.payload.size();
    };
    cluster_.emplace(*data_, TestClusterOptions{.tap = tap});
  }

  // Checks the answers, and returns the bytes of shares that the office sent.
  uint64_t RunBatch(const std::vector<const char*>& queries) {
    byte_count_ = 0;
    spec_.batch_id += "+";
    spec_.queries.clear();
    for (const char* sql : queries) spec_.queries.push_back({std::to_string(spec_.queries.size()), sql});
    cluster_->StartBatch(spec_);
    for (size_t query = 0; query < queries.size(); ++query) {
      EXPECT_EQ(cluster_->WaitForResult(spec_.batch_id, query).answer.rows.rows,
                reference_.QueryRows(queries[query]).rows)
          << queries[query];
    }
    cluster_->ReleaseBatch(spec_.batch_id);
    return byte_count_;
  }

  std::vector<std::filesystem::path> ListCacheFiles(const std::string& organization) {
    std::vector<std::filesystem::path> paths;
    for (const TestCluster::NodeId& node : cluster_->ListNodes()) {
      const std::filesystem::path directory = cluster_->GetStateDirectory(node) / "runtime" / "cache";
      if (node.organization != organization || !exists(directory)) continue;
      for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
        if (entry.is_regular_file()) paths.push_back(entry.path());
      }
    }
    return paths;
  }

  void DeleteCache(const std::string& organization) {
    for (const auto& path : ListCacheFiles(organization)) std::filesystem::remove(path);
  }

  const TemporaryDirectory directory_;
  std::optional<TestFederation> data_;
  DuckDbConnection reference_{DuckDbDatabase()};
  BatchSpec spec_{.options = {.recipient = "office", .hash_seed = 7, .partition_rows = 1024}};
  std::atomic<uint64_t> byte_count_ = 0;
  std::optional<TestCluster> cluster_;
};

TEST_F(IndexCacheTest, NewQueriesReuseTheSortedAndTheDerivedIndexOfAnEarlierBatch) {
  RunBatch({kJoinQuery, kSalesQuery});
  const uint64_t cached_bytes = RunBatch({kNewQuery});
  const uint64_t cached_join_bytes = RunBatch({kNewJoinQuery});
  spec_.snapshot_ids["sales"]["south"] = "another snapshot";
  EXPECT_GT(RunBatch({kNewQuery}), 2 * cached_bytes);
  ++spec_.options.hash_seed;
  EXPECT_GT(RunBatch({kNewJoinQuery}), 2 * cached_join_bytes);
}

TEST_F(IndexCacheTest, AnIndexOfAFailedKeyListGivesNoAnswer) {
  const auto run_failing_batch = [&] {
    spec_.batch_id += "+";
    spec_.queries = {{"query", kNewQuery}};
    cluster_->StartBatch(spec_);
    const std::optional<std::string> error = cluster_->WaitForResult(spec_.batch_id, 0).answer.error;
    cluster_->ReleaseBatch(spec_.batch_id);
    return error.value_or("");
  };
  size_t& max_length = spec_.catalog.manifests.at("sales").at("north").columns[0].max_length;
  size_t& other_max_length = spec_.catalog.manifests.at("sales").at("south").columns[0].max_length;
  const size_t true_length = std::exchange(max_length, other_max_length = 1);
  EXPECT_THAT(run_failing_batch(), testing::HasSubstr("exceeds"));
  max_length = other_max_length = true_length;
  EXPECT_THAT(run_failing_batch(), testing::HasSubstr("partition overflowed"));
  ++spec_.options.hash_seed;
  RunBatch({kNewQuery});
}

// The stale index has one group of all rows. The destinations that the window opens must still be a
// permutation.
TEST_F(IndexCacheTest, AWindowOnAnIndexOfAFailedKeyListOpensAPermutation) {
  spec_.options.forced_method = "index_window";
  spec_.queries = {
      {"query",
       "SELECT sum(n * total) FROM (SELECT total, rank() OVER (PARTITION BY customer_id ORDER BY total) AS n "
       "FROM (SELECT customer_id, sum(amount) AS total FROM sales GROUP BY customer_id, branch))"}};
  const auto run_with_max_length = [&](size_t max_length) {
    for (auto& [owner, manifest] : spec_.catalog.manifests.at("sales"))
      manifest.columns[0].max_length = max_length;
    spec_.batch_id += "+";
    cluster_->StartBatch(spec_);
    const std::optional<std::string> error = cluster_->WaitForResult(spec_.batch_id, 0).answer.error;
    cluster_->ReleaseBatch(spec_.batch_id);
    return error.value_or("");
  };
  EXPECT_THAT(run_with_max_length(1), testing::HasSubstr("exceeds"));
  EXPECT_THAT(run_with_max_length(4), testing::HasSubstr("partition overflowed"));
}

TEST_F(IndexCacheTest, LostOrCorruptSharesAreRepairedOrRecomputed) {
  const uint64_t cold_bytes = RunBatch({kNewQuery});
  DeleteCache("north");
  EXPECT_LT(RunBatch({kNewQuery}), cold_bytes / 2);

  for (const auto& path : ListCacheFiles("south")) {
    std::string content = ReadFile(path);
    content[20] ^= 1;
    WriteFileAtomically(path, content);
  }
  EXPECT_LT(RunBatch({kNewQuery}), cold_bytes / 2);

  DeleteCache("north");
  DeleteCache("south");
  EXPECT_GT(RunBatch({kNewQuery}), cold_bytes / 2);
}

TEST_F(IndexCacheTest, PartiesWithDifferentAttemptsRecompute) {
  const uint64_t cold_bytes = RunBatch({kNewQuery});
  std::map<std::filesystem::path, std::string> old_files;
  for (const std::string organization : {"north", "south"}) {
    for (const auto& path : ListCacheFiles(organization)) old_files[path] = ReadFile(path);
    for (const char* party : {"office", "north", "south"}) DeleteCache(party);
    RunBatch({kNewQuery});
  }
  DeleteCache("north");
  DeleteCache("south");
  for (const auto& [path, content] : old_files) WriteFileAtomically(path, content);
  EXPECT_GT(RunBatch({kNewQuery}), cold_bytes / 2);
}

}  // namespace
}  // namespace tercet
