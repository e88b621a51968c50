# Bug 833: the repetition of an append from a source doubled its rows

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `snapshot add --source --append` exited with 3 after its entry was logged, and called a repetition safe. The source had gained one row, so the repetition appended 1,000 rows a second time, with exit code 0.
- **Cause.** Only an exact repetition was refused. A source is read anew, and any change gives another hash of the rows.
- **Failed attempt.** Correcting the message. A job that repeats every failed command still doubled the rows.
- **Rejected designs.** Comparing the rows of every append would read the whole table each night, and refuse tables whose rows recur, such as a currency and a fee. Refusing every append after an unconfirmed one would refuse the next night's. A mark of the unconfirmed append at the coordinator would be lost with the disk whose failure also loses the confirmation.
- **Fix.** The segment list, which is replicated, names the latest append of each source and location. The client's last step stores a receipt at the coordinator. Without the receipt, the next append from there is refused if the table has more than a tenth of the rows of the smaller of the two (`source_appends.cc`).
- **Remaining.** A source in which nine tenths of the rows have changed is the subject of [bug 977](bug_977_repeated_append_of_changed_rows.md).
- **Test.** `test_append_without_a_receipt_is_not_repeated_from_a_changed_source`, `test_failed_append_of_a_source_does_not_call_a_repetition_safe`.
- **Cost.** One call and one small file per append from a source. After a lost confirmation or a lost state directory of the coordinator, the next such append reads the table once, and needs `--as-of` on both appends or `--allow-duplicate-files` if its rows recur.
