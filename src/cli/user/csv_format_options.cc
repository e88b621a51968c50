#include "cli/user/csv_format_options.h"

#include <fmt/format.h>

#include "common/error.h"

namespace tercet {

CsvFormat CsvFormatOptions::ResolveFormat(const std::vector<std::string>& csv_directories,
                                          const std::filesystem::path& config_directory,
                                          const std::string& table) const {
  if (!format_path.empty()) return ApplyCsvSettings(ReadFormatFile(format_path), settings);
  const auto resolve_directory = [&](const std::filesystem::path& directory) {
    return ApplyCsvSettings(FindDeclaredFormat({directory, config_directory}, table), settings);
  };
  if (csv_directories.empty()) return resolve_directory(config_directory);
  const CsvFormat format = resolve_directory(csv_directories[0]);
  for (const std::string& directory : csv_directories) {
    if (resolve_directory(directory) == format) continue;
    throw UserError(
        fmt::format("{} and {} declare different formats for table {}, whose files must share one; give both "
                    "the same {}.format.toml, "
                    "or add one directory's files with --append",
                    csv_directories[0], directory, table, table));
  }
  return format;
}

void AddCsvFormatOptions(CLI::App& command, CsvFormatOptions& options) {
  const std::string group = "CSV format (these override TABLE.format.toml beside --config)";
  command.add_option("--format-file", options.format_path, "Read this file instead")
      ->type_name("FILE")
      ->check(CLI::ExistingFile.description(""))
      ->group(group);
  command.add_flag("--save-format", options.saves_format, "Store the format there if the files are valid")
      ->excludes("--all")
      ->group(group);
  for (const CsvOption& option : ListCsvOptions()) {
    const std::string name(option.name);
    const auto add_setting = [&options, name](const std::string& text) {
      options.settings.emplace_back(name, text);
    };
    if (option.value_name.empty()) {
      const auto add_flag = [add_setting](int64_t count) { add_setting(count > 0 ? "true" : "false"); };
      command.add_flag_function("--" + name, add_flag, std::string(option.description))->group(group);
    } else {
      command.add_option_function<std::string>("--" + name, add_setting, std::string(option.description))
          ->type_name(std::string(option.value_name))
          ->group(group);
    }
  }
}

}  // namespace tercet
