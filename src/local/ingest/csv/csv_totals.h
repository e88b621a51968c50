// Finds a row anywhere in a CSV file that has the sum of other rows. csv_footer.cc has the further signs of
// the last rows.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "local/ingest/csv/csv_columns.h"

namespace tercet {

// Of some numbers of a column, in the unit of GetSummand.
struct NumberSum {
  NumberSum operator+(const NumberSum& other) const {
    return {value + other.value, magnitude + other.magnitude, nonzero_count + other.nonzero_count,
            count + other.count, square_sum + other.square_sum};
  }
  NumberSum operator-(const NumberSum& other) const {
    return {value - other.value, magnitude - other.magnitude, nonzero_count - other.nonzero_count,
            count - other.count, square_sum - other.square_sum};
  }

  unsigned __int128 value = 0;  // modulo 2^128
  double magnitude = 0;         // the sum of the absolute values
  uint64_t nonzero_count = 0;
  uint64_t count = 0;
  double square_sum = 0;
};

// The first rows that have each mark: a word such as Total, one such as Average, or NULL in one of the first
// fields. If a file has subtotals, so have its first marked rows.
struct MarkedRows {
  static constexpr size_t kLabelMark = 0;
  static constexpr size_t kMeanMark = 1;
  static constexpr size_t kFirstNullMark = 2;
  static constexpr size_t kMarkCount = 17;
  static constexpr size_t kMaxRowCount = 16;

  // Returns whether `record` is kept.
  bool AddRow(const CsvFormat& format, const CsvRecord& record);
  // `other` describes later rows, whose line numbers lack `line_offset`.
  void AppendRows(const MarkedRows& other, uint64_t line_offset);
  bool HasLine(uint64_t line_number) const;

  std::array<std::vector<uint64_t>, kMarkCount> line_numbers;  // ascending
};

// Follows groups with subtotals from a column's first number on. A match that is too weak to refuse the
// file still shows where the next group starts.
struct GroupTracker {
  struct Group {
    void AddNumber(__int128 number);

    NumberSum sum;
    uint64_t step = 0;  // the greatest common divisor of its first numbers
  };
  struct Subtotal {
    uint64_t line_number = 0;
    __int128 number = 0;
    Group group;
  };

  // `number` is not zero.
  void AddNumber(__int128 number, uint64_t line_number);
  // Adds numbers among which no group ends.
  void AddGroup(const Group& group);

  std::vector<Group> open_groups{1};  // from the first number, and from each of the latest matches
  Subtotal open_subtotal;             // the number above the current group, or 0 between groups
  std::vector<Subtotal> trailing_subtotals;
  std::vector<Subtotal> leading_subtotals;
  std::vector<__int128> first_numbers;
  uint64_t equal_pair_count = 0;  // the matches of a group with one number
};

// The sum of a column's numbers, and those that may be a sum of others.
struct SumProfile {
  struct Candidate {
    uint64_t line_number;
    __int128 number;
    NumberSum sum_above;
    uint64_t step_above;
  };

  // `is_marked` is the result of MarkedRows::AddRow.
  void AddNumber(__int128 number, uint64_t line_number, bool is_marked);
  // `marked_rows` includes the rows of `other`, whose line numbers lack `line_offset`.
  void AppendProfile(const SumProfile& other, uint64_t line_offset, const MarkedRows& marked_rows);
  // Whether an open group may end in `other`, which describes the next rows. If so, AppendProfile needs its
  // `recorded_numbers`.
  bool MayEndGroupIn(const SumProfile& other) const;

  NumberSum sum;
  GroupTracker groups;
  // If it has a value, AddNumber appends each non-zero number with its line.
  std::optional<std::vector<std::pair<__int128, uint64_t>>> recorded_numbers;
  uint64_t step = 0;  // the greatest common divisor of the numbers' lower 64 bits
  // The minimum of the numbers and of their negations, each with the first line that has it.
  std::array<std::pair<__int128, uint64_t>, 2> minima{{{INT64_MAX, 0}, {INT64_MAX, 0}}};
  // Those of marked rows, and those as large as all above together, of which there are at most a few hundred.
  std::vector<Candidate> candidates;
};

// How a number compares with a sum, in ascending order of the evidence for a total.
enum class SumMatch { kNone, kRounded, kManyDigits, kManySummands };

// `number` and `exact_sum`, which has `count` non-zero summands, are in the unit of GetSummand.
SumMatch CompareSum(__int128 number, __int128 exact_sum, double count, const SqlType& type);

// The first line whose number equals the sum of all other rows, or the sum or mean of the rows next to it, if
// that is unlikely to be a coincidence. Zero if there is none. With `needs_label`, only rows with such words
// count.
uint64_t FindTotalRow(const SumProfile& profile, const MarkedRows& marked_rows, const SqlType& type,
                      bool needs_label);
// Likewise, but only for the sum of all other rows.
uint64_t FindGrandTotalRow(const SumProfile& profile, const SqlType& type);

// Whether `text` names a subtotal or grand total, whatever the row's numbers.
bool IsSubtotalLabel(std::string_view text);
// Of the label "GROUP Total", as Excel writes it. nullopt for another text.
std::optional<std::string_view> GetSubtotalGroup(std::string_view text);

}  // namespace tercet
