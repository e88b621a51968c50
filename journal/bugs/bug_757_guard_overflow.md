# Bug 757: the guard evaluated arithmetic on rows that CASE or OR skips

- **Found by** an independent test of the core, by a model.
- **Symptom.** `sum(CASE WHEN currency = 'EUR' THEN least(quantity * 100, 5000) END)` failed under default terms, by an overflow in a row of another currency.
- **Cause.** The guard lifted nested conditions into cells of all rows, and checked only for errors other than overflows.
- **Fix.** Arithmetic on a hidden column is detail, and so runs unchanged with the term. A nested condition with arithmetic on looked-up columns is evaluated only where the outer ones hold.
- **Tests.** `AggregateGuardTest.TheGuardAddsNoOverflow`.
- **Cost.** Such a query needs `--allow-detail`.
