# Bug 486: the batches of two absent owners take every slot (open)

- **Found by** an independent test of the changes of members, by a model.
- **Symptom.** A batch that needs neither waits behind 32 large ones.
- **Cause.** The reserve of bug 413 applies only while all running batches have a common owner.
- **Fix.** None was tried. A waiting batch would have to yield its slot, but the queue follows from the log alone, which does not know who is absent.
- **Tests.** `slots_with_two_absent_owners.two_absent_owners`, expected to fail.
- **Cost.** None.
