# Bug 490: no option loaded a headerless export whose rows end with two texts and a separator

- **Found by** an independent test of input files, by a model.
- **Symptom.** 5,000 rows such as `1;1.50;EUR;OPEN;` were refused with `--no-header`. `c6e175e` read them.
- **Cause.** Since the fix of bug 226, `EUR;OPEN` may be one value before an empty last one. Its remedy, a separator at the end of the header, needs a header.
- **Fix.** With `--no-header`, `--escape '"'` states that the exporter quotes its values, and accepts the file. The error names the option.
- **Open.** The file is refused without the option. Rows such as `1;1.50;Lee;Ann;` have the same form, and would be stored shifted.
- **Tests.** `padded_csv_lines.trailing_separator_with_escape`; `trailing_separator_without_escape`, expected to fail.
- **Cost.** With both options, an unquoted separator before an empty last value in every row is not detected.
