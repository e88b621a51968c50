# Bug 635: asyncpg truncated the 1.5 in `amount * $1`

- **Found by** an independent test of the admitted limits, by a model.
- **Symptom.** The sum was 70 for 105. A `datetime` lost its time likewise.
- **Cause.** The parameter was described as an integer, and the driver converts a value to the described type.
- **Fix.** A client that lists no types is asked for a `numeric` or a `timestamp`. The parameter keeps its inferred type, so approved texts stay the same, and a fraction or a time gets `42P18`. Tests of the inferred types now list each type as unspecified. The comparison with PostgreSQL no longer accepts a truncated answer.
- **Rejected.** Making the parameter a DECIMAL if it has a fraction: its value would select its type, and so the result's.
- **Failed attempt.** The first fix also widened a cast parameter. An independent test of the fix, by a model, sent a binary BIGINT for `$1::BIGINT`, whose bytes are a numeric 0. A cast now keeps its type, and such bytes are refused elsewhere: `binary_bigint_after_describe`.
- **Test.** `changing_answer_tables.described_types_lose_no_digit`, and `test_outcomes_equal_those_of_postgresql[asyncpg]`.
- **Cost.** Such a client must encode by the described type, as asyncpg does.
