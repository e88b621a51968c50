# Bug 697: a revoked file ran under another version of a view

- **Found by** three independent tests, of the clients, of histories and of disclosure, by a model.
- **Symptom.** `revoke report.sql` printed "revoked", and the recipient ran the file with an earlier or later view.
- **Cause.** The file was expanded with the recipient's stored definitions, so the recipient chose which text was revoked.
- **Fix.** An approval logs the ID of the unexpanded file, and the log revokes every text with that ID. A file that no longer expands is revoked too. Approvals by ID, of an edited file or of 0.3.0 have no such ID: if one stays under the report's name, `revoke` prints it and exits with 1.
- **Rejected.** Revoking every text of the same name: two unrelated reports can have one name, and their night would fail.
- **Test.** `revoked_files`.
- **Cost.** A new field, `file_ids`. Withdrawing only the older of two files of one name takes `--id` to exit with 0.
