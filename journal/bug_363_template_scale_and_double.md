# Bug 363: a template's scale changes the last bit of a DOUBLE (open)

- **Found by** the fix of bug 232, as its remainder, by a model.
- **Symptom.** `(x * 1)::DOUBLE` gives 10000.130291261201 for 10000.1302912612 under a DECIMAL(3,2) template. It is DuckDB's answer for the approved text.
- **Cause.** DuckDB rounds twice when it converts a DECIMAL of more than 2^53 units, and a larger scale reaches that sooner.
- **Fix.** None. Sending the declared number of decimal digits avoids it.
- **Rejected.** The types do not bound the values, so a refusal would hit ordinary statements such as `amount * 2 / 3` under a DECIMAL template. Not built.
- **Tests.** `parameter_texts.large_product_as_double`, expected to fail.
- **Cost.** None.
