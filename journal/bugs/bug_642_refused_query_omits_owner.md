# Bug 642: a refused query made a punctual owner late

- **Found by** an independent test of a supervisor's nightly work, by a model.
- **Symptom.** A draft that nobody had approved read a table that one bank did not deliver. The approved reports omitted that bank.
- **Cause.** `DecideInputs` took the tables of all requested queries, before any refusal.
- **Fix.** `SelectDecidingQueries` leaves out a query that lacks an owner's approval or has invalid arguments. Other refusals need the inputs, so `DecideBatch` repeats the decision without the refused queries that lack a delivery. If no query can be accepted, all decide, so that a late approval does not use up the batch ID.
- **Failed attempt.** The first fix kept every refusal, also one that the withdrawn omission had caused, and ignored the owners' permitted arguments. An independent test of the fix, by a model, found both.
- **Remainder.** Bug 814.
- **Test.** `punctual_owners.unapproved_query`, `unapproved_query_delays_nothing` and `approved_query_that_is_refused`.
- **Cost.** A batch with a late owner and a refusal by the compiler or a term is planned twice.
