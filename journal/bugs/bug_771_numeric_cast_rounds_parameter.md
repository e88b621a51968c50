# Bug 771: `::numeric` rounded further forms of a parameter

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** 0.00005 became 0, and pgJDBC's simple mode rounded every `BigDecimal` to 3 digits.
- **Cause.** The digits were counted without the exponent, the cast was matched in two spellings, and literals were not checked.
- **Fix.** `ExceedsDefaultScale` applies the exponent. A quoted number under such a cast gets `42P18` too.
- **Test.** `changing_answer_tables.numeric_without_scale`.
- **Cost.** pgJDBC's simple mode cannot send more than 3 decimal digits as a `BigDecimal`.
