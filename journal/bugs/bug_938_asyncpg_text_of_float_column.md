# Bug 938: asyncpg cannot pass the text of an answer table's `FLOAT` as a parameter

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** asyncpg reads a `FLOAT` or `TIMESTAMP_MS` column as `str`, and raises `DataError` for that value in `WHERE rate = $1`. `$1::text` works. The fix of bug 902 caused it, and ended wrong answers.
- **Cause.** The parameter is described by the column's type, and the output as `text`.
- **Rejected, without building it.** Leaving the parameter without a type would let `TIMESTAMP_S` round its text, and break a client that passes a number for `x::FLOAT > $1`.
- **Fix.** The parameter keeps its type, and is described as `text` to a client that lists no types, if a second binding against the types that results show gives it that type.
- **Cost.** One more cached binding, for a statement with a `FLOAT` or `TIMESTAMP` parameter on a table with such a column.
- **Tests.** `answer_table_columns.parameter_type_of_text_output` and `text_parameter_keeps_column_type`.
