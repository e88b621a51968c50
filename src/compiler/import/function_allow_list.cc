#include "compiler/import/function_allow_list.h"

#include <map>
#include <ranges>
#include <set>
#include <string_view>

#include "compiler/import/bound_json.h"

namespace tercet::importer {
namespace {

// Names are separated by spaces. "name=alias=alias" gives a function's other names.
constexpr std::string_view kScalarFunctions =
    // Numbers
    "+=add -=subtract *=multiply / //=divide %=mod & | ~ << >> xor bit_count abs=@ sign round trunc floor "
    "ceil=ceiling "
    "even greatest least gcd=greatest_common_divisor lcm=least_common_multiple pow=power=**=^ sqrt cbrt exp "
    "ln log "
    "log2 log10 pi sin cos tan cot asin acos atan atan2 sinh cosh tanh degrees radians isnan isinf isfinite "
    "signbit "
    // Strings
    "|| concat concat_ws length=len=char_length=character_length strlen bit_length lower=lcase upper=ucase "
    "substring=substr left right trim ltrim rtrim lpad rpad repeat replace reverse translate strip_accents "
    "instr=strpos=position contains starts_with=prefix=^@ ends_with=suffix ~~ !~~ ~~* !~~* ~~~ like_escape "
    "not_like_escape ilike_escape not_ilike_escape regexp_matches regexp_full_match regexp_replace "
    "regexp_extract "
    "ascii unicode=ord chr format printf hex=to_hex md5 sha1 sha256 hash levenshtein hamming jaccard "
    "jaro_similarity jaro_winkler_similarity damerau_levenshtein string_split_regex=regexp_split_to_array "
    "regexp_extract_all string_split=str_split=string_to_array=split "
    // Lists
    "generate_series range list_sort=array_sort  list_value=list_pack=unpivot_list  array_extract "
    "list_extract=list_element array_slice=list_slice array_length "
    "list_contains=array_contains=list_has=array_has "
    // Dates and times
    "age date_part=datepart  date_trunc=datetrunc date_diff=datediff date_sub=datesub year quarter month "
    "day=dayofmonth "
    "hour minute second millisecond microsecond week=weekofyear dayofweek=weekday isodow dayofyear isoyear "
    "yearweek decade century millennium epoch epoch_ms epoch_us dayname monthname last_day make_date "
    "make_time "
    "make_timestamp time_bucket strftime strptime try_strptime to_years to_quarters to_months to_weeks "
    "to_days "
    "to_hours to_minutes to_seconds to_milliseconds to_microseconds to_decades to_centuries "
    // The binder applies this one to compared intervals
    "normalized_interval";

constexpr std::string_view kAggregateFunctions =
    "count_star count count_if=countif sum avg=mean min max any_value bool_and bool_or bit_and bit_or "
    "bit_xor "
    "product median quantile_disc=quantile quantile_cont var_samp=variance var_pop stddev_samp=stddev "
    "stddev_pop "
    "covar_samp covar_pop corr regr_slope regr_intercept regr_r2 regr_count skewness kurtosis mad "
    "arg_min=argmin=min_by arg_max=argmax=max_by first=arbitrary last mode list=array_agg "
    "string_agg=group_concat=listagg";

std::map<std::string, std::string> ParseNames(std::string_view list) {
  std::map<std::string, std::string> canonical_names;
  for (const auto entry : std::views::split(list, ' ')) {
    const std::string canonical(entry.begin(), std::ranges::find(entry, '='));
    for (const auto name : std::views::split(entry, '=')) {
      canonical_names[std::string(name.begin(), name.end())] = canonical;
    }
  }
  return canonical_names;
}

}  // namespace

std::string ResolveScalarFunction(const std::string& name) {
  static const std::map<std::string, std::string> kNames = ParseNames(kScalarFunctions);
  static const std::set<std::string_view> kVolatileNames = {"random",
                                                            "setseed",
                                                            "uuid",
                                                            "uuidv4",
                                                            "uuidv7",
                                                            "gen_random_uuid",
                                                            "now",
                                                            "today",
                                                            "get_current_time",
                                                            "get_current_timestamp",
                                                            "transaction_timestamp",
                                                            "nextval",
                                                            "currval",
                                                            "version"};
  if (const auto found = kNames.find(name); found != kNames.end()) return found->second;
  if (kVolatileNames.contains(name) || name.starts_with("current_")) {
    RefuseConstruct("function " + name + ", which is volatile or depends on the clock or the session,",
                    "every organization must compute the same value, so write it as a literal");
  }
  RefuseConstruct("function " + name, "use the scalar functions that docs/sql.md lists");
}

void CheckArguments(const std::string& name, const std::vector<ExpressionPtr>& arguments) {
  constexpr int kMaxCount = 1000;
  if (name == "age" && arguments.size() == 1)
    RefuseConstruct("age with one argument, which depends on the clock,", "pass both dates");
  if (name != "repeat" && name != "lpad" && name != "rpad") return;
  const Expression& count = *arguments.at(1);
  if (count.kind != ExpressionKind::kConstant || count.value > SqlValue(BigInt(kMaxCount))) {
    RefuseConstruct("function " + name + " with a variable or large count",
                    "pass a constant of at most " + std::to_string(kMaxCount));
  }
}

std::string ResolveAggregateFunction(const std::string& name) {
  static const std::map<std::string, std::string> kNames = ParseNames(kAggregateFunctions);

  if (const auto found = kNames.find(name); found != kNames.end()) return found->second;
  if (name.starts_with("approx_") || name == "reservoir_quantile") {
    RefuseConstruct("aggregate " + name + ", whose result is an estimate,",
                    "use count(DISTINCT x) or quantile_disc(x, fraction)");
  }
  RefuseConstruct("aggregate " + name, "use the aggregates that docs/sql.md lists");
}

}  // namespace tercet::importer
