# Bug 740: `init` accepted a port that collided with a derived one

- **Found by** an independent test of the admitted limits, by a model.
- **Symptom.** A worker on the coordinator's port + 1000 could not start. A test of the benchmark's deployment met such ports at random.
- **Cause.** `init` compared only the given addresses.
- **Fix.** `CheckListenerPorts` compares all listeners per host, and takes an existing node's from its file. The benchmark's deployment disables the listeners that it does not use.
- **Test.** `derived_ports`.
- **Cost.** None.
