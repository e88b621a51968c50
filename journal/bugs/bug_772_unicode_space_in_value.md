# Bug 772: a Unicode space in a value became an ASCII one

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** After `/* it's */` or `E'\''`, a parameter with a no-break space selected another customer.
- **Cause.** DuckDB replaces such spaces outside quotes in a pass that knows neither block comments nor escapes. Only separators were checked, and only before the arguments were bound.
- **Fix.** `CheckQuotedSpaces` refuses that combination in the bound text of every query.
- **Test.** `changing_answer_tables.unicode_space_after_misleading_quote`.
- **Cost.** None.
