# Bug 767: `--all DIRECTORY` omitted `t.csv` beside `t/`

- **Found by** an independent test of the clients and sources, by a model.
- **Symptom.** That file's rows were missing, without a message.
- **Cause.** The search for misplaced files ended at the table's directory.
- **Fix.** It covers all entries, so the command is refused.
- **Test.** `formats_of_one_delivery.file_beside_table_directory`.
- **Cost.** None.
