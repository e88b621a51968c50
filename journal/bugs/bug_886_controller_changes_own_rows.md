# Bug 886: a receiving bank made a night new by changing its own rows

- **Found by** an independent test of the fixes of the server, by a model.
- **Symptom.** In a feedback report, a bank changed its public table and one of its own loans, while the others delivered equal rows. Its two parts differed by one borrower's loans.
- **Cause.** The rule of bug 702 exempted only the controlled table, so the bank's own loans counted as a change that hides the difference.
- **Fix.** It exempts every part of an organization that controls a table. The rule reaches only entries that name equal versions, which no earlier build with this log format has written.
- **Test.** `controlled_inputs.feedback_publisher_changes_own_part`.
- **Cost.** If several banks control tables, changes of their own rows alone make no night new.
