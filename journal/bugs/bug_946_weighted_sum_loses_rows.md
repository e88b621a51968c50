# Bug 946: a weighted sum lost rows under a rule

- **Found by** an independent test of the disclosure rules, by a model. A regression of the fix of [bug 926](bug_926_nearly_constant_function.md).
- **Symptom.** Under `bank = { min_count = 3 }`, `sum(ead * CASE currency WHEN 'USD' THEN 0.9 ELSE 1 END)` had no row if one bank lent USD. Risk-weighted reports silently lost a third of their rows.
- **Cause.** The rule tested each nearly constant function, even if no other call could cancel its common result.
- **Fix.** The rule no longer tests nearly constant functions. Skipping only those that no other total seemed to cancel was not enough ([bug 967](bug_967_converted_reports_lose_rows.md)).
- **Cost.** Bug 926 is open again.
- **Tests.** `ruled_case_weights.currency_of_one_bank_keeps_row` and `.weight_beside_other_totals_keeps_row`.
