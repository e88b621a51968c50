# Bug 814: an approved query that would be refused made its batch wait

- **Found by** the developers, as the remainder of bug 642.
- **Symptom.** Without a term for late owners, the batch waited for a delivery that only such a query reads. No answer omitted anybody.
- **Cause.** The queries that decide what to wait for were those with an approval, whatever its terms.
- **Fix.** A query does not decide if an approval refuses it whatever is delivered later: it pins another snapshot than the selected one, or does not allow the absence of an owner in `--without`. A refusal that depends on the awaited rows, such as one for a changed table, is known only after the delivery, so the batch must wait for it.
- **Tests.** `punctual_owners.query_with_outdated_pins_delays_nothing`, `refused_drafts.query_without_term_for_absence_delays_nothing`.
- **Cost.** None.
