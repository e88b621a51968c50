# Bug 380: a regular expression that finds all matches can take quadratic time

- **Status.** Open.
- **Found by** the fix of bug 190, by a model, as that fix's remainder.
- **Symptom.** `regexp_replace(s, 'a*b|a', '', 'g')` took 1.7 s on 20,000 bytes and 6.1 s on 40,000, with the right answer. With 1 MB, `cancel` ended the batch, and the owner's next query was answered.
  `regexp_extract_all` and `string_split_regex` behave alike.
- **Cause.** DuckDB starts one search per match, and each can read to the end of the text before it settles for a short match.
- **Rejected.** A limit on the text fails ordinary calls. A limit only for patterns with both a repetition and an alternative still fails `^\s+|\s+$`, which is linear.
- **Left to try.** A matcher of our own that counts its steps, which needs RE2 as a dependency.
- **Test.** `quadratic_regular_expressions.global_replacement_in_long_text`, expected to fail.
