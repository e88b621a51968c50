#include "cli/user/csv_format_options.h"

#include "common/ascii.h"
#include "local/snapshot/table_columns.h"

namespace tercet {

void AddCsvFormatOptions(CLI::App& command, CsvFormat& format) {
  const std::string group = "CSV FORMAT (needed only where a file is ambiguous)";
  command
      .add_option("--date-format", format.date_format, "Of dates that are not YYYY-MM-DD, such as '%d/%m/%Y'")
      ->type_name("FORMAT")
      ->group(group);
  command
      .add_option("--decimal-separator", format.decimal_separator,
                  "'.' or ','; the other may separate thousands")
      ->type_name("CHARACTER")
      ->check(CLI::IsMember({".", ","}).description(""))
      ->group(group);
  command.add_option("--separator", format.separator, "Of fields; default: comma, semicolon, tab or '|'")
      ->type_name("CHARACTER")
      ->group(group);
  command
      .add_option("--null-text", format.null_text, "An unquoted field that means NULL, as an empty one does")
      ->group(group);
  command
      .add_option("--timestamp-format", format.timestamp_format,
                  "Of TIMESTAMP columns; default: --date-format")
      ->type_name("FORMAT")
      ->group(group);
  command.add_option("--encoding", format.encoding, "Such as utf-16 or windows-1252; default: utf-8")
      ->type_name("NAME")
      ->transform(ConvertToLowerCase)
      ->group(group);
  command
      .add_option("--escape", format.escape, R"(Of a quote inside quotes: '"', or '\' as Spark writes it)")
      ->type_name("CHARACTER")
      ->check(CLI::IsMember({"\"", "\\"}).description(""))
      ->group(group);
  command
      .add_flag("--no-header", format.has_no_header,
                "The fields are the table's columns, in the schema's order")
      ->group(group);
  command
      .add_option("--title-lines", format.title_line_count,
                  "The lines above the header that are a title, even if they look like rows")
      ->type_name("COUNT")
      ->excludes("--no-header")
      ->group(group);
  command.add_option("--total-row", format.total_row, "Whether to keep a last row that looks like a total")
      ->check(CLI::IsMember({"skip", "keep"}))
      ->group(group);
  command
      .add_option("--empty-rows", format.empty_rows,
                  "Whether to keep a row of only separators as a row of NULLs")
      ->check(CLI::IsMember({"skip", "keep"}))
      ->group(group);
  command.add_option("--quoted-empty", format.quoted_empty, R"(Whether "" is NULL or the empty string)")
      ->check(CLI::IsMember({"null", "text"}))
      ->group(group);
  command.add_flag("--trim-spaces", format.trims_spaces, "Remove the spaces around VARCHAR values")
      ->group(group);
}

}  // namespace tercet
