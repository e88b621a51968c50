#include <openssl/crypto.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <new>
#include <system_error>

#include "cli/commands.h"
#include "cli/decimal_options.h"
#include "cli/empty_options.h"
#include "cli/help.h"
#include "common/duckdb.h"
#include "common/error.h"
#include "common/system_memory.h"
#include "common/text_table.h"
#include "server/coordinator/batches/query_inputs.h"
#include "server/plans/explanation.h"
#include "server/plans/query_screen.h"
#include "server/postgres/answer_tables/answer_database.h"
#include "server/postgres/parameter_casts.h"
#include "server/postgres/parameter_types.h"
#include "server/postgres/system_catalog.h"
#include "server/sql/template_meaning.h"
#include "server/sql/views/definition_check.h"
#include "server/sql/views/native_meaning.h"
#include "server/worker/isolated_source_read.h"

namespace tercet {
namespace {

// In the order of `tercet --help`.
void AddCommands(CLI::App& app) {
  AddInitCommand(app);
  AddNodeCommand(app);
  AddStartCommand(app);
  AddSetKeyCommand(app);
  AddSnapshotCommands(app);
  AddExplainCommand(app);
  AddReviewCommands(app);
  AddBatchCommands(app);
  AddViewCommands(app);
  AddPurgeCommand(app);
  AddPolicyCommands(app);
  AddInspectionCommands(app);
  AddRetireWorkerCommand(app);
  AddTokenCommand(app);
  AddReferenceCommand(app);
  AddDevCommands(app);
}

// A worker has several connections to each worker of the other organizations.
void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// DuckDB 1.5.1 reads the control group's files whenever it opens a database, and aborts if it cannot open
// them, as at the descriptor limit. It skips them if this variable states the memory.
void DeclareMemoryToDuckDb() {
  setenv("SLURM_MEM_PER_NODE", (std::to_string(GetMemoryLimitBytes() >> 20) + "M").c_str(), /*replace=*/0);
}

int ReportError(const std::exception& error, int exit_code) {
  std::cerr << "error: " << EscapeControlCharacters(error.what(), "\n\t") << '\n';
  return exit_code;
}

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("SQL over several organizations' private tables, by three-party secure computation", "tercet");
  app.set_version_flag("--version", "tercet " TERCET_VERSION);
  app.require_subcommand(1);
  AddCommands(app);
  CompleteHelp(app);
  ReadIntegersAsDecimal(app);
  RefuseEmptyValues(app);
  try {
    const std::vector<std::string> words = SplitEmptyValues({arguments + 1, arguments + argument_count});
    app.parse(std::vector(words.rbegin(), words.rend()));
    if (!std::cout.flush()) throw EnvironmentError("cannot write to standard output, which is incomplete");
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  } catch (const UserError& error) {
    return ReportError(error, kExitFailure);
  } catch (const EnvironmentError& error) {
    return ReportError(error, kExitEnvironmentError);
  } catch (const std::system_error& error) {
    return ReportError(error, kExitEnvironmentError);
  } catch (const DuckDbError& error) {
    const bool is_environment_error =
        error.GetKind() == DuckDbErrorKind::kOutOfMemory || error.GetKind() == DuckDbErrorKind::kEnvironment;
    return ReportError(error, is_environment_error ? kExitEnvironmentError : kExitInternalError);
  } catch (const std::bad_alloc&) {
    std::cerr << "error: out of memory\n";
    return kExitEnvironmentError;
  } catch (const std::exception& error) {
    return ReportError(error, kExitInternalError);
  }
}

}  // namespace
}  // namespace tercet

int main(int argument_count, char** arguments) {
  // Standard output carries only results. The variable SPDLOG_LEVEL sets the log level.
  spdlog::set_default_logger(spdlog::stderr_color_mt("tercet"));
  spdlog::cfg::load_env_levels();
  // The library's default configuration file is in the directory where it was built.
  if (secure_getenv("OPENSSL_CONF") == nullptr) OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
  tercet::RaiseOpenFileLimit();
  tercet::DeclareMemoryToDuckDb();
  std::signal(SIGXFSZ, SIG_IGN);  // a file size limit fails the write, as a full disk does
  if (argument_count == 2 && arguments[1] == tercet::kIsolatedCallArgument) {
    return tercet::ServeIsolatedCall(
        {tercet::kReadSource, tercet::kScreenQuery, tercet::kListQueryTables, tercet::kCompareBoundPlans,
         tercet::kExplainQuery, tercet::postgres::kRunLocalQuery, tercet::postgres::kDescribeFederationQuery,
         tercet::postgres::kInferParameterTypes, tercet::postgres::kAddWideningCasts,
         tercet::postgres::kListAnswerTableNames, tercet::postgres::kPlanAnswerQuery,
         tercet::postgres::kRunAnswerQuery, tercet::kCheckDefinitions, tercet::kJudgeExpansion});
  }
  tercet::EnableIsolatedCalls();
  return tercet::RunCommandLine(argument_count, arguments);
}
