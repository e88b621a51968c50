# Bug 984: a hanging read of a purged answer blocked all further deletions

- **Found by** a review of the fix of [bug 918](bug_918_hanging_read_blocks_answers.md), by a model.
- **Symptom.** While the read of one answer file hung, `purge` succeeded, but that coordinator deleted no later answer and no output share.
- **Cause.** One loop deletes all purged files, and it waited for that file's lock.
- **Fix.** It skips a locked file, and returns to it in its next pass.
- **Test.** `stalled_answer_file.other_purged_answers_are_deleted`.
- **Cost.** None.
- **Limit.** The loop reads each output share once, for its error class. If that read hangs, the loop still waits.
