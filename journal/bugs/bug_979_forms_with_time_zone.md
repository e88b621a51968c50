# Bug 979: after `SET TIME ZONE`, some forms use UTC, and a CTE named `time` is refused

- **Found by** an independent test of the fix of bug 928, by a model.
- **Symptom.** `strptime` with `%z` or `%Z`, and a cast to `"timestamptz"` in quotes, gave the date of UTC. `WITH time AS ...` got `0A000`; no release has that refusal.
- **Cause.** The check matched only unquoted names, knew no format, and took `WITH time` for the start of `WITH TIME ZONE`.
- **Fix.** `ReadsTimeZone` compares quoted names too, requires the word `ZONE`, and counts `strptime` in a statement with such a format.
- **Test.** `session_settings.other_forms_with_time_zone`.
