# Bug 724: queries on a large public table waited for its replaced publisher

- **Found by** an independent test of failover, by a model.
- **Symptom.** After the replacement, an accepted batch waited for the publisher for ever. So did one whose index builder was the replaced party, although another organization could build the index.
- **Cause.** The plan named the publisher as the only supplier of the table's shares, and chose a builder by name.
- **Fix.** The standby party copies large public tables as owners do, and as the successor it supplies those of the replaced party. The replaced party is the last choice of builder.
- **Tests.** `standby_party.large_public_table_of_replaced_publisher` and `replaced_party_is_last_index_builder`.
- **Cost.** A standby party that owns no table now stores the large public tables.
