# Bug 938: asyncpg cannot pass the text of an answer table's `FLOAT` as a parameter (open)

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** asyncpg reads a `FLOAT` or `TIMESTAMP_MS` column as `str`, and raises `DataError` for that value in `WHERE rate = $1`. `$1::text` works. The fix of bug 902 caused it, and ended wrong answers.
- **Cause.** The parameter is described by the column's type, and the output as `text`.
- **Rejected, without building it.** Leaving the parameter without a type would let `TIMESTAMP_S` round its text, and break a client that passes a number for `x::FLOAT > $1`. The parameter must keep its type and be described as `text`, only where a restored column gives that type.
- **Test.** `answer_table_columns.parameter_type_of_text_output` is expected to fail.
