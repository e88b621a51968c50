# Bug 851: an owner's `fetch` kept the earlier file of a refused report that a view defines

- **Found by** an independent test of the fixes of the clients, by a model.
- **Symptom.** A report was `SELECT * FROM bank_totals`. After that view was dropped, `fetch` exited with 0 and left the previous night's file.
- **Cause.** The fix of bug 820 recognized an uncompiled feedback report by the recipient column in its text, and only the view named it.
- **Fix.** An owner also selects each refused query without recipients of which its output directory has a file. That needs no knowledge of the text.
- **Test.** `stale_output_files.feedback_of_dropped_view`.
- **Cost.** An owner's own file with the name of another organization's refused query moves to `earlier/` if both share a directory. Without an earlier file, `fetch` does not mention such a report.
