# Bug 847: a valid macro failed if a parameter's name also had another role

**Found by** an independent test of the compiler, by a model. A parameter `day` beside `INTERVAL (n) DAY`, or one whose name was in `USING (...)` or `EXCLUDE (...)`, gave a syntax error.

**Cause.** The expansion told parameters from other names by their neighbouring tokens.

**Fix.** If that text fails the check, the expansion substitutes at the offsets of the column references in DuckDB's syntax tree. That also covers aliases, window names and lambda parameters.

**Tests.** `ExpansionTest.SubstitutesAParameterOnlyWhereItIsAnExpression`. It includes a lambda that `RefusesATextThatDuckDbReadsDifferently` expected to be refused.

**Cost.** Up to two more checks in a child process for a query whose first expansion fails.
