#include "server/postgres/session.h"

#include <gtest/gtest.h>

#include <array>

#include "server/postgres/error.h"
#include "server/postgres/settings.h"
#include "server/postgres/startup.h"
#include "server/postgres/statement.h"
#include "tests/common/support/mutation.h"

namespace tercet::postgres {
namespace {

using namespace std::string_literals;

struct MemoryStream : ByteStream {
  explicit MemoryStream(std::string_view bytes) : input(bytes) {}

  void ReadExactly(std::span<char> bytes) override {
    if (bytes.size() > input.size()) throw ConnectionClosed("end of input");
    input.remove_prefix(input.copy(bytes.data(), bytes.size()));
  }
  void Write(std::string_view bytes) override { output += bytes; }

  std::string_view input;
  std::string output;
};

// Every statement that parses returns three rows.
struct CountingExecutor : Executor {
  std::optional<RowSet> DescribeStatement(const BoundStatement& bound) override {
    ParseStatement(bound.sql);
    return RowSet{{"amount"}, {MakeDecimalType(9, 2)}, {{BigInt(-150)}, {SqlValue()}, {BigInt(0)}}};
  }
  StatementResult ExecuteStatement(const BoundStatement& bound) override {
    ++execution_count;
    return {DescribeStatement(bound)};
  }

  size_t execution_count = 0;
};

std::string EncodeMessage(char type, const std::string& body = "") {
  std::string bytes(1, type);
  AppendBigEndian(bytes, static_cast<uint32_t>(body.size() + 4));
  return bytes + body;
}

std::string EncodeQuery(const std::string& sql) { return EncodeMessage('Q', sql + '\0'); }

const std::string kParse = EncodeMessage('P', "s\0SELECT $1\0\0\1\0\0\0\x17"s);
// A binary parameter, and binary results.
const std::string kBind = EncodeMessage('B', "p\0s\0\0\1\0\1\0\1\0\0\0\4\0\0\0\7\0\1\0\1"s);
const std::string kDescribe = EncodeMessage('D', "Ss\0"s) + EncodeMessage('D', "Pp\0"s);
const std::string kExecuteTwoRows = EncodeMessage('E', "p\0\0\0\0\2"s);
const std::string kSync = EncodeMessage('S');
const std::string kTerminate = EncodeMessage('X');

struct Transcript {
  std::string types;  // of the server's messages after its first
  size_t execution_count = 0;
};

Transcript RunSession(const std::string& input, ResultMemory& result_memory = GetProcessResultMemory()) {
  MemoryStream bytes(input);
  MessageStream stream(bytes);
  CountingExecutor executor;
  Session(stream, executor, result_memory).ServeMessages();
  stream.Flush();
  Transcript transcript{.execution_count = executor.execution_count};
  MemoryStream output(bytes.output);
  for (MessageStream replies(output); !output.input.empty();) {
    const ClientMessage reply = replies.ReadMessage(2 * kMaxMessageBytes);
    transcript.types += reply.type;
    EXPECT_FALSE(reply.type == 'E' && reply.body.find("\0CXX000\0"s) != std::string::npos) << reply.body;
  }
  transcript.types.erase(0, 1);
  return transcript;
}

TEST(SessionTest, OnlyExecuteRunsAStatementAndOnlyOnce) {
  EXPECT_EQ(RunSession(kParse + kBind + kDescribe + kSync + kTerminate).execution_count, 0);
  const Transcript transcript = RunSession(kParse + kBind + kDescribe + kExecuteTwoRows + kExecuteTwoRows +
                                           kExecuteTwoRows + kSync + kTerminate);
  EXPECT_EQ(transcript.types, "12tTTDDsDCCZ");
  EXPECT_EQ(transcript.execution_count, 1);
}

// Its table changes from `before` to `after` with the first execution, as an answer table can.
struct ChangingExecutor : Executor {
  ChangingExecutor(RowSet before, RowSet after) : rows{std::move(before), std::move(after)} {}

  std::optional<RowSet> DescribeStatement(const BoundStatement& /*bound*/) override {
    return rows.at(version);
  }
  std::string ComputeSchemaHash(const std::string& /*sql*/) override { return std::to_string(version); }
  StatementResult ExecuteStatement(const BoundStatement& /*bound*/) override {
    return {.rows = rows.at(version = 1), .is_repeatable = true};
  }

  std::array<RowSet, 2> rows;
  size_t version = 0;
};

TEST(SessionTest, ACachedStatementIsPreparedAgainAfterItsColumnsChange) {
  const std::string execution = kBind + kExecuteTwoRows + kSync;
  const std::string input = kParse + EncodeMessage('D', "Ss\0"s) + execution + execution + kTerminate;
  const RowSet described{{"2026"}, {ParseType("INTEGER")}, {{BigInt(1)}}};
  for (const RowSet& changed : {RowSet{{"2027"}, described.column_types, described.rows},
                                RowSet{described.column_names, {kBigintType}, {{BigInt(1) << 40}}}}) {
    MemoryStream bytes(input);
    MessageStream stream(bytes);
    ChangingExecutor executor(described, changed);
    Session(stream, executor).ServeMessages();
    stream.Flush();
    const size_t first_error = bytes.output.find("RevalidateCachedQuery");
    EXPECT_NE(first_error, std::string::npos);
    EXPECT_NE(bytes.output.rfind("RevalidateCachedQuery"), first_error);
  }
}

TEST(SessionTest, APortalOutlivesSyncOnlyInATransaction) {
  const std::string messages =
      kParse + kBind + kExecuteTwoRows + kSync + kExecuteTwoRows + kSync + kTerminate;
  EXPECT_EQ(RunSession(messages).types, "12DDsZEZ");
  EXPECT_EQ(RunSession(EncodeQuery("BEGIN") + messages).types, "CZ12DDsZDCZ");
}

TEST(SessionTest, OpenPortalsShareAMemoryLimit) {
  const std::string suspension = EncodeQuery("BEGIN") + kParse + kBind + kExecuteTwoRows + kSync;
  const std::string input = suspension + kExecuteTwoRows + kSync + kTerminate;
  ResultMemory memory(100);
  std::shared_ptr<void> other_portal = memory.ReserveBytes(90);
  EXPECT_EQ(RunSession(input, memory).types, "CZ12DDEZEZ");
  other_portal.reset();
  EXPECT_EQ(RunSession(input, memory).types, "CZ12DDsZDCZ");
  EXPECT_NO_THROW(memory.ReserveBytes(100));
}

TEST(SessionTest, AnErrorSkipsMessagesUntilSync) {
  const Transcript transcript =
      RunSession(kParse + kParse + kBind + kExecuteTwoRows + kSync + kBind + kSync + kTerminate);
  EXPECT_EQ(transcript.types, "1EZ2Z");
  EXPECT_EQ(transcript.execution_count, 0);
}

TEST(SessionTest, AQueryMessageHasAnyNumberOfStatements) {
  EXPECT_EQ(RunSession(EncodeQuery(" ; -- none") + kTerminate).types, "IZ");
  EXPECT_EQ(RunSession(EncodeQuery("SELECT ';'; COMMIT; SHOW; SELECT 2") + kTerminate).types, "TDDDCCEZ");
}

TEST(SessionTest, LimitsPreparedStatements) {
  std::string messages;
  for (size_t index = 0; index <= kMaxPreparedStatementCount; ++index)
    messages += EncodeMessage('P', std::to_string(index) + "\0SELECT 1\0\0\0"s);
  EXPECT_EQ(RunSession(messages + kSync + kTerminate).types,
            std::string(kMaxPreparedStatementCount, '1') + "EZ");
}

TEST(SessionTest, EveryMutatedConversationEndsWithoutAnInternalError) {
  const std::string statements =
      EncodeQuery("SET a.b TO 'c', d; EXPLAIN (FORMAT JSON) SELECT 1; DEALLOCATE s") +
      EncodeQuery("SELECT * FROM tercet.answer('a'::text, 'b'); DISCARD ALL");
  RunMutationTest(
      {kParse + kBind + kDescribe + kExecuteTwoRows + EncodeMessage('C', "Pp\0"s) + kSync + kTerminate,
       statements + kTerminate},
      [](const std::string& input) {
        bool is_complete = false;
        IsAccepted<ConnectionClosed>(
            [&] { is_complete = IsAccepted<PostgresError>([&] { RunSession(input); }); });
        return is_complete;
      });
}

TEST(StartupTest, EveryMutatedMessageIsParsedOrRejected) {
  const std::vector<std::string> bodies = {
      "\0\3\0\2user\0ada\0_pq_.x\0y\0DateStyle\0ISO\0options\0-c tercet.snapshots=4,5 --tercet.batch_id=a\0\0"s,
      "\x04\xd2\x16\x2f"s, "\x04\xd2\x16\x2e"s + "12345678"};
  RunMutationTest(bodies, [](const std::string& body) {
    return IsAccepted<UserError>([&] {
      const StartupMessage message = ParseStartupMessage(body);
      if (const auto* request = std::get_if<SessionRequest>(&message))
        Settings(request->parameters).GetSnapshotVersions();
    });
  });
}

}  // namespace
}  // namespace tercet::postgres
