# Bug 814: an approved query that will be refused makes its batch wait (open)

- **Found by** the developers, as the remainder of bug 642.
- **Symptom.** Without a term for late owners, the batch waits for a delivery that only such a query reads. No answer omits anybody.
- **Cause.** A refusal by the terms or the compiler is known only once the inputs are selected.
- **Fix.** None yet.
- **Test.** `punctual_owners.query_with_outdated_pins_delays_nothing` is expected to fail.
