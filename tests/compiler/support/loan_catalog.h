// A small federation for tests of the row-level check. `office` receives the answers.
//
//   loans, payments    hidden tables of `bank`, with the declared keys `customer` and `loan_id`
//   customers          the recipient's register
//   small_calendar     public, with 1,461 days
//   short_calendar     public, with 200 days
//   large_calendar     public, with 31 years of days, of which the compiler has only statistics
//   logged_calendar    the same, with the columns that the log holds: all but doy
//   register           public, with a name for each customer and 300 postal codes
//   accounts           the recipient's, with the unique keys `customer` and `number`
//   repeated_calendar  the recipient's, with 1,461 days that count as repeated dates
//   private_calendar   the recipient's, without declarations
//   ranged_calendar    the same, with `ranges` of y, m and d
//   keyed_calendar     the same, with the declared key (y, m, ym, month_name)
//   private_days       the recipient's, with 200 days
#pragma once

#include <string>

#include "catalog/catalog.h"

namespace tercet {

const Catalog& GetLoanCatalog();

// Whether CheckReleasePolicy refuses `sql` over that catalog as a row-level release. Other errors propagate.
bool IsRefusedAsRowLevel(const std::string& sql);

}  // namespace tercet
