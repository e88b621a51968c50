# Bug 658: `--all A B` read B's files with A's format

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** 04/03/2026 was stored as March instead of April.
- **Cause.** The first format file of a table applied to all directories.
- **Fix.** Each directory with CSV files of the table resolves its own format, and the command is refused if they differ.
- **Not chosen.** A format per file: the files of a delivery must share their spellings anyway.
- **Test.** `formats_of_one_delivery.directories_with_other_formats`.
- **Cost.** B needs a copy of A's format file, unless that is beside the configuration or named by `--format-file`.
