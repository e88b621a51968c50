# Bug 661: an undeclared footer that is a valid row is stored (open)

- **Found by** a review of the documented limits, by a model.
- **Symptom.** `Typical,20` below `Al,10`, `Bo,25` and `Cy,25` is stored as a row, with exit code 0.
- **Cause.** The file with a customer named Typical has the same bytes, and must be stored whole. So no reader can store both correctly.
- **Attempts.** A footer with a sum is now found without a label ([bug 655](bug_655_totals_above_last_rows.md)), and a count or mean was already if it is improbable. Refusing every last row that is the mean refuses
  ordinary files such as 10, 30, 20 ([csv_input.md](../csv_input.md)). Requiring `--footer-lines` for every file would end the bug, and refuse every file that loads without a declaration today.
- **No fix.** A reader sees only the bytes, the schema and the declaration, and the two files agree in all three. So it stores both or refuses both. Any table's last row can be the footer of the rows above, such as their median or a target, so a reader that stores no footer refuses every undeclared file. `StoresALastRowWithoutASignOfATotal` has this file with other names and `Fair,20` as data, and requires it to be stored.
- **No fix for a short earlier export.** `Account;Balance` and `Bank;7,5` above the header are a header and a row, and also two properties of a title ([bug 798](bug_798_short_export_as_title.md)). `Report;Loans`, `Portfolio;Corporate` and `Currency;EUR` have the same form, and `SkipsATitleOfTextsCommentsAndProperties` requires them to be skipped. Refusing both means that no title of properties loads without `--title-lines`.
- **Workaround.** Declare the footer, with a control count if the file has one.
- **Test.** `footer_like_row.mean_with_unknown_label`, which is expected to fail.
