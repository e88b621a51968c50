# Bug 978: a number that a text function takes from a parameter is rounded

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `id = split_part($1, ',', 1)` with `1.5,2` selected the row whose `id` is 2. `substr` and `replace` did likewise, and a date lost its time of day. PostgreSQL refuses the comparison.
- **Cause.** The check of implicit casts counted a text only if all of it is a number or a timestamp.
- **Fix.** `CheckTextCalls` evaluates each call of a text function on parameters and constants, also through `$1 AS name`, and checks its result as a parameter.
- **Rejected.** Counting any fraction within the text would refuse `id = split_part($1, ',', 1)` for `2,0.5`.
- **Cost.** One more child process for a statement with such a call. A text that depends on a column is data, and converts as in DuckDB.
- **Test.** `indirect_parameters.number_within_text_parameter`.
