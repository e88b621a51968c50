// The proleptic Gregorian calendar on secret day numbers (days since 1970-01-01). The formulas are those of
// Neri and Schneider, "Euclidean affine functions and their application to calendar algorithms", 2023.
#pragma once

#include "secure/value_operations.h"

namespace tercet {

// BIGINTs, NULL where the day number is. All but `year` count from 1.
struct CalendarDate {
  SecretValue year;
  SecretValue quarter;
  SecretValue month;
  SecretValue day;
  SecretValue day_of_quarter;
  SecretValue day_of_year;
};

// One circuit computes all fields.
CalendarDate SplitDate(const RowOperations& rows, const SecretValue& days);
// The same day of the month `month_count` months later, or that month's last day if it is shorter.
SecretValue AddMonths(const RowOperations& rows, const SecretValue& days, const BigInt& month_count);

}  // namespace tercet
