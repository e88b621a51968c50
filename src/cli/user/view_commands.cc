// `tercet views`.
#include <iostream>

#include "cli/commands.h"
#include "cli/user/client_options.h"
#include "common/files.h"
#include "common/text_table.h"
#include "server/api/request_validation.h"

namespace tercet {
namespace {

struct ViewOptions {
  ClientOptions client;
  std::filesystem::path path;
  std::string organization;
};

void RunApply(const ViewOptions& options) {
  const std::string sql = ReadQueryFiles({options.path})[0].sql;
  options.client.MakeClient()->ChangeDefinitions(sql);
}

void RunShow(const ViewOptions& options) {
  const std::unique_ptr<Client> client = options.client.MakeClient();
  if (!options.organization.empty()) ValidateOrganizations(client->GetFederation(), {options.organization});
  std::string sql;
  for (const auto& [name, statement] : client->ListDefinitions(options.organization))
    sql += statement + ";\n";
  if (options.path.empty()) {
    std::cout << EscapeInvisibleCharacters(sql, "\n\t");
  } else {
    WriteFileAtomically(std::filesystem::absolute(options.path), sql);
  }
}

}  // namespace

void AddViewCommands(CLI::App& app) {
  CLI::App& views = *app.add_subcommand("views", "Store and list the views and macros that queries share");
  views.require_subcommand(1);
  auto [apply, apply_options] = AddClientCommand(
      views, "apply", "Execute CREATE and DROP statements on this organization's views and macros", RunApply);
  apply.footer("Either all statements take effect, or none. Every organization can read the definitions.");
  apply.add_option("file", apply_options.path, "The statements")->type_name("FILE")->required();

  auto [show, show_options] =
      AddClientCommand(views, "show", "Print a recipient's views and macros", RunShow);
  AddRecipientOption(show, show_options.organization);
  show.add_option("-o,--output", show_options.path, "Write them to this file instead")->type_name("FILE");
}

}  // namespace tercet
