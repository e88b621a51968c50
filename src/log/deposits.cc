#include "log/deposits.h"

#include <fmt/ranges.h>

#include <mutex>

#include "common/error.h"
#include "common/threads.h"
#include "log/records.h"

namespace tercet {

void DepositAtParties(const LogContext& context, const Statement& statement,
                      std::chrono::milliseconds timeout, const std::stop_token& stop_token) {
  std::vector<std::string> holders(context.parties.begin(), context.parties.end());
  // Otherwise a replacement could remove one of two holders, and a lost disk the other.
  if (!context.standby_party.empty() && !context.replacement) holders.push_back(context.standby_party);
  const size_t required_count = holders.size() - 1;
  std::stop_source stop_source;
  const std::stop_callback forward_stop(stop_token, [&] { stop_source.request_stop(); });
  std::mutex mutex;
  size_t stored_count = 0;
  std::vector<std::string> failures;
  bool is_refused = false;
  RunInParallel(holders.size(), [&](size_t index) {
    try {
      context.call(holders[index], kDepositStatement, statement, timeout, stop_source.get_token());
      const std::scoped_lock lock(mutex);
      if (++stored_count == required_count) stop_source.request_stop();
    } catch (const std::runtime_error& error) {
      const std::scoped_lock lock(mutex);
      failures.emplace_back(error.what());
      is_refused |= dynamic_cast<const UserError*>(&error) != nullptr;
    }
  });
  if (stored_count >= required_count) return;
  const std::string message =
      fmt::format("the revocation does not bind until {} of {} have stored it ({})", required_count,
                  fmt::join(holders, ", "), fmt::join(failures, "; "));
  if (is_refused) throw UserError(message);
  throw EnvironmentError(message);
}

void AddDeposit(std::vector<Statement>& deposits, const Statement& statement) {
  const Record record = ParseRecord(statement.text);
  const auto* revocation = std::get_if<RevocationRecord>(&record);
  if (revocation == nullptr || !revocation->is_deposit) throw UserError("only a revocation can be deposited");
  size_t byte_count = statement.text.size() + statement.signature.size();
  for (const Statement& deposit : deposits) {
    if (deposit.author != statement.author) continue;
    if (deposit.text == statement.text) return;
    byte_count += deposit.text.size() + deposit.signature.size();
  }
  if (byte_count > kMaxDepositBytesPerAuthor) {
    throw UserError(fmt::format("the revocations of {} that wait for the log exceed {} bytes",
                                statement.author, kMaxDepositBytesPerAuthor));
  }
  deposits.push_back(statement);
}

void CheckDepositOrder(const LogStore& store, const Statement& statement) {
  const auto revocation = std::get<RevocationRecord>(ParseRecord(statement.text));
  const CommandOrder order{revocation.start_nanoseconds, revocation.base_index};
  const uint64_t last_index = store.GetLastPosition().index;
  for (uint64_t index = revocation.base_index; index < last_index;) {
    const std::vector<LogEntry> entries = store.ReadEntries(index + 1, last_index);
    if (entries.empty()) throw EnvironmentError(fmt::format("log entry {} is missing here", index + 1));
    index = entries.back().position.index;
    for (const LogEntry& entry : entries) {
      if (entry.statement.author != statement.author) continue;
      const Record record = ParseRecord(entry.statement.text);
      const auto* approval = std::get_if<ApprovalRecord>(&record);
      if (approval == nullptr || approval->recipient != revocation.recipient ||
          CommandOrder{approval->start_nanoseconds, approval->base_index} <= order)
        continue;
      throw UserError(
          fmt::format("the approval of {} in log entry {} has a later start time than this command; check "
                      "the clock of its "
                      "coordinator, and repeat the command",
                      statement.author, entry.position.index));
    }
  }
}

void RemoveCommittedDeposits(std::vector<Statement>& deposits, std::span<const LogEntry> committed_entries) {
  for (const LogEntry& entry : committed_entries) {
    std::erase_if(deposits, [&](const Statement& deposit) {
      return deposit.author == entry.statement.author && deposit.text == entry.statement.text;
    });
  }
}

}  // namespace tercet
