# Bug 823: the guard did not count a customer key by which a table is joined

- **Found by** an independent test of the core, by a model.
- **Symptom.** `payments JOIN accounts USING (account) JOIN customers USING (customer) GROUP BY sector` released the totals of single customers under default terms, if only `customers` declares that key. So did a direct join by a hidden column with at most 256 values.
- **Cause.** A joined table's keys were counted except for the join's key, on the assumption that the other side counts it. That side did so only for a hidden column with many values.
- **Fix.** Whatever a join or a subquery matches with a declared customer key is counted as one, unless it is a hidden column that cannot name a customer, such as the owner column. A computed value is detail.
- **Cost.** One more minimum and maximum per cell in those joins.
- **Test.** `guarded_declared_keys.customer_key_of_lookup`.
