# Bug 674: an owner that left lost its released feedback part

**Found by** an independent test of documented limits, by a model. `fetch` exited with 3, "the peer rejected our certificate", although all shares existed.

**Cause.** The parties kept accepting only the former recipients of batches, and their workers accept no former member.

**Fix.** The owners of feedback parts count as former recipients. Each party's coordinator relays the component from its worker. Teaching the workers the former members' CAs was rejected: the documented way to end the access restarts only the coordinators.

**Tests.** `kept_outputs.part_of_departed_owner`.

**Cost.** A former owner's parts pass through the parties' coordinators. It can read the log up to its last batch, as a former recipient can.
