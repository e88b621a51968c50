# Bug 1006: after `SET TIME ZONE`, a `LIKE` pattern or an alias is refused

- **Found by** an independent test of the fixes of bugs 899, 978 and 979, by a model.
- **Symptom.** `strptime` beside `LIKE '%Zurich%'`, and the alias `"timetz"`, got `0A000`. No release has these refusals.
- **Cause.** The fix of bug 979 took any string for the format, and any quoted name for a type.
- **Fix.** A format that is one string is checked alone, and a quoted name counts only where a type can stand. Beside a computed format, every string still counts.
- **Test.** `session_settings.texts_and_aliases_without_time_zone`.
