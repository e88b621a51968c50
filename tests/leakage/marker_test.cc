// Marker values reach no other organization's traffic, disk, log, errors, status or audit report (I1, I3,
// I6).
#include "tests/leakage/support/marker.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>
#include <fstream>

#include "runtime/protocol.h"
#include "runtime/support/byte_list.h"
#include "server/answers/answer_writer.h"
#include "server/api/api_json.h"
#include "tests/leakage/support/tapped_deployment.h"

namespace tercet {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsSupersetOf;
using Findings = std::set<std::string>;

// Each marked row is its customer's only one, so its partial aggregates are markers too. No answer has one.
const DataSet kMarkedData = {
    {"office", "c1,RETAIL\nc2,TRADE\nOF4-registry,TRADE\n"},
    {"north",
     "c1,EU,9000000000000000,1,1\nNQ8-customer,EU,4185027396415820.73,592837461059283746,NX3-not-int\n"},
    {"south", "c1,US,5,2,2\nc2,US,9100000000000000,3,3\n"},
    {"west", "c2,EU,7,4,4\nWQ5-customer,US,7319024681355792.46,846201937584620193,WX9(not-int\n"}};

struct OwnedMarker {
  std::string owner;
  std::string name;
  Marker marker;
};
const std::vector<OwnedMarker> kMarkers = {
    {"office", "ID", Marker::MakeFromText("OF4-registry")},
    {"north", "ID", Marker::MakeFromText("NQ8-customer")},
    {"north", "amount", Marker::MakeFromInteger(418'502'739'641'582'073)},
    {"north", "quantity", Marker::MakeFromInteger(592'837'461'059'283'746)},
    {"north", "note", Marker::MakeFromText("NX3-not-int")},
    {"west", "ID", Marker::MakeFromText("WQ5-customer")},
    {"west", "amount", Marker::MakeFromInteger(731'902'468'135'579'246)},
    {"west", "quantity", Marker::MakeFromInteger(846'201'937'584'620'193)},
    {"west", "note", Marker::MakeFromText("WX9(not-int")}};

// Each fails on a marked row, and DuckDB's message quotes the marker or reveals the row's existence.
const std::vector<QueryText> kFailingQueries = {
    {"failed_overflow", "SELECT sum(quantity * quantity) AS total FROM sales"},
    {"failed_narrowing", "SELECT max(CAST(amount AS INTEGER)) AS largest FROM sales"},
    {"failed_date", "SELECT min(strptime(note, '%d')) AS first FROM sales"},
    {"failed_pattern", "SELECT count(*) AS n FROM sales WHERE regexp_matches(region, note)"},
    {"failed_escape", "SELECT count(*) AS n FROM sales WHERE region LIKE 'E%' ESCAPE note"},
    {"failed_key", "SELECT count(DISTINCT CAST(note AS BIGINT)) AS n FROM sales"},
    {"failed_subquery", "SELECT count(*) AS n FROM customers WHERE 1 = (SELECT quantity FROM sales)"}};

// Holds the tenth protocol round of office, so that a test can interrupt a running attempt.
class RoundBarrier {
 public:
  void ObserveMessage(const LinkMessage& tapped) {
    if (tapped.sender != "office" || tapped.key.egress_class != EgressClass::kShares ||
        tapped.type_name != kDeliverShares.name || tapped.GetSlot() != "round 10") {
      return;
    }
    is_reached_ = true;
    EXPECT_TRUE(WaitUntil([&] { return is_open_.load(); }));
  }
  bool WaitUntilReached() {
    return WaitUntil([&] { return is_reached_.load(); });
  }
  void OpenBarrier() { is_open_ = true; }

 private:
  std::atomic<bool> is_reached_ = false;
  std::atomic<bool> is_open_ = false;
};

class MarkerTest : public testing::TestWithParam<Policy> {
 protected:
  MarkerTest() { deployment_.AddSnapshots(kMarkedData); }

  // Records each marker of an owner other than `holder` in `bytes`.
  void SearchBytes(const std::string& holder, const std::string& medium, std::string_view bytes) {
    for (const auto& [owner, name, marker] : kMarkers) {
      if (owner != holder && marker.OccursIn(bytes, plane_row_counts_))
        findings_.insert(fmt::format("{} of {} in {} of {}", name, owner, medium, holder));
    }
  }

  void SubmitBatch(const std::string& batch_id, const std::vector<QueryText>& queries) {
    const Program program =
        CompileBatch(deployment_.GetClient("office").GetCatalog(), queries, {.recipient = "auditor"}).program;
    for (const ValueId input : ListInputs(program))
      plane_row_counts_.insert(program.operations[input].shape.row_count);
    plane_row_counts_.erase(1);
    deployment_.SubmitBatch(batch_id, queries, "auditor");
  }

  void SearchTraffic(const std::vector<LinkMessage>& messages) {
    for (const LinkMessage& tapped : messages) {
      SearchBytes(tapped.key.recipient,
                  fmt::format("{} traffic", GetEgressClassName(tapped.key.egress_class)),
                  tapped.EncodeBytes());
    }
  }

  // Running nodes create and delete files meanwhile.
  void SearchDirectory(const std::string& holder, const std::filesystem::path& directory) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
      if (entry.is_directory(error)) {
        SearchDirectory(holder, entry.path());
      } else {
        std::ifstream file(entry.path(), std::ios::binary);
        SearchBytes(holder, "the disk", std::string(std::istreambuf_iterator<char>(file), {}));
      }
    }
  }
  void SearchDisks() {
    for (const std::string& holder : kOrganizations)
      SearchDirectory(holder,
                      deployment_.GetNodes().GetStateDirectory(holder + "/coordinator").parent_path());
  }

  void SearchUserOutput(const std::string& batch_id) {
    for (const std::string& holder : kOrganizations) {
      Client& client = deployment_.GetClient(holder);
      const BatchStatus status = client.GetStatus(batch_id);
      SearchBytes(holder, "the status", nlohmann::json{status, client.ListSnapshots()}.dump());
      SearchBytes(holder, "the audit", nlohmann::json(client.Audit()).dump());
      for (const QueryStatus& query : status.queries) {
        try {
          SearchBytes(holder, "an answer",
                      FormatAnswer(client.Fetch(batch_id, query.name), AnswerFormat::kCsv));
        } catch (const UserError& error) {
          SearchBytes(holder, "an error", error.what());
        }
      }
    }
  }

  // All nodes share one log here. Only a worker that evaluates its own rows writes the exempt line.
  void SearchLogs() {
    for (const std::string& line : deployment_.ListLogLines()) {
      if (!line.starts_with("event=data_dependent_error")) SearchBytes("a node", "the log", line);
    }
  }

  Findings GetPermittedFindings() const {
    if (GetParam() == Policy::kStrict) return {};
    return {"ID of north in annotated_column traffic of office",
            "ID of west in annotated_column traffic of office"};
  }

  RoundBarrier barrier_;
  TappedDeployment deployment_{GetParam(), std::bind_front(&RoundBarrier::ObserveMessage, &barrier_)};
  std::set<size_t> plane_row_counts_;
  Findings findings_;
};

// The number of values of `get_key` that more than one run has among its share messages.
size_t CountRepeatsAcrossRuns(const std::vector<LinkMessage>& messages,
                              const std::function<std::optional<std::string>(const LinkMessage&)>& get_key) {
  std::map<std::string, std::set<uint64_t>> runs_by_key;
  for (const LinkMessage& tapped : messages) {
    if (tapped.type_name != kDeliverShares.name || tapped.key.egress_class != EgressClass::kShares) continue;
    if (const std::optional<std::string> key = get_key(tapped)) runs_by_key[*key].insert(tapped.GetRun());
  }
  return std::ranges::count_if(runs_by_key, [](const auto& entry) { return entry.second.size() > 1; });
}

// Excludes the length prefixes of a chunk of inputs, which are equal in all attempts.
size_t CountShareBytes(const LinkMessage& tapped) {
  if (!tapped.GetSlot().starts_with("input")) return tapped.message.payload.size();
  size_t byte_count = 0;
  for (const Payload& shares : SplitByteList(tapped.message.payload)) byte_count += shares.size();
  return byte_count;
}

// No two attempts send the same shares, seeds or pairwise keys. Every stage has one partition.
void ExpectFreshAttempts(std::vector<LinkMessage> messages) {
  const auto get_stage = [](const LinkMessage& tapped) { return tapped.key.label; };
  const auto get_payload = [](const LinkMessage& tapped) {
    const Payload& payload = tapped.message.payload;
    return CountShareBytes(tapped) >= 16 ? std::optional(std::string(payload.GetBytes())) : std::nullopt;
  };
  EXPECT_GT(CountRepeatsAcrossRuns(messages, get_stage), 0) << "no task was retried";
  EXPECT_EQ(CountRepeatsAcrossRuns(messages, get_payload), 0);

  const auto key_message = std::ranges::find_if(messages, [](const LinkMessage& tapped) {
    return tapped.key.egress_class == EgressClass::kShares && tapped.type_name == kDeliverShares.name &&
           tapped.GetSlot() == "key";
  });
  ASSERT_NE(key_message, messages.end());
  LinkMessage planted_reuse = *key_message;
  planted_reuse.message.header[0] = planted_reuse.GetRun() + 1;
  messages.push_back(planted_reuse);
  EXPECT_EQ(CountRepeatsAcrossRuns(messages, get_payload), 1);
}

TEST_P(MarkerTest, MarkersStayAtTheirOwnersDespiteErrorsAndRetries) {
  std::vector<QueryText> queries = {kCastQuery, kTopQuery, kJoinQuery};
  queries.insert(queries.end(), kFailingQueries.begin(), kFailingQueries.end());
  SubmitBatch("night", queries);
  ASSERT_TRUE(barrier_.WaitUntilReached());
  SearchDisks();
  SearchUserOutput("night");
  for (const char* node : {"south/worker1", "west/worker1"}) deployment_.GetNodes().StopNode(node);
  barrier_.OpenBarrier();
  for (const char* node : {"south/worker1", "west/worker1"}) deployment_.GetNodes().StartNode(node);

  for (const auto& [organization, status] : deployment_.WaitForBatch("night")) {
    for (const QueryStatus& query : status.queries) {
      const bool fails = query.name == kCastQuery.name || query.name.starts_with("failed_");
      EXPECT_EQ(FormatQueryState(query.state), fails && organization == "auditor" ? "failed" : "released")
          << query.name << " at " << organization << ": " << query.error.value_or("");
    }
  }
  // The output shares are repaired, and released a second time.
  for (const char* node : {"south/coordinator", "auditor/coordinator"}) deployment_.GetNodes().WipeNode(node);
  deployment_.WaitForBatch("night");
  SearchLogs();
  EXPECT_THAT(deployment_.ListLogLines(), Contains(HasSubstr("WX9(not-int"))) << "no error quoted a marker";
  EXPECT_THAT([&] { deployment_.AddSnapshots({{"west", "c1,EU,WX9(not-int,1,1\n"}}); },
              testing::ThrowsMessage<UserError>(HasSubstr("WX9(not-int")));

  SearchUserOutput("night");
  SearchDisks();
  const std::vector<LinkMessage> messages = deployment_.TakeMessages();
  SearchTraffic(messages);
  EXPECT_EQ(findings_, GetPermittedFindings());
  ExpectFreshAttempts(messages);
}

using PlantedMarkerTest = MarkerTest;

// The owners approve queries that release markers, or quote them in public texts.
TEST_P(PlantedMarkerTest, DetectsMarkersInEveryMedium) {
  barrier_.OpenBarrier();
  SubmitBatch("NQ8-customer", {{"amounts", "SELECT max(amount) AS largest FROM sales WHERE quantity > 100"},
                               {"refused", "SELECT \"WX9(not-int\" FROM sales"}});
  deployment_.WaitForBatch("NQ8-customer");
  SearchUserOutput("NQ8-customer");
  SearchDisks();
  SearchLogs();
  SearchTraffic(deployment_.TakeMessages());
  EXPECT_THAT(findings_,
              IsSupersetOf({"amount of west in an answer of auditor", "amount of west in the disk of auditor",
                            "note of west in control traffic of south", "note of west in the disk of south",
                            "note of west in the status of south", "note of west in an error of auditor",
                            "ID of north in the audit of south", "ID of north in the log of a node"}));
}

INSTANTIATE_TEST_SUITE_P(OnePolicy, PlantedMarkerTest, testing::Values(Policy::kStrict),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(BothPolicies, MarkerTest, testing::Values(Policy::kHybrid, Policy::kStrict),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tercet
