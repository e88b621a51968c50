# Bug 857: a correction during the admission refused an approved report for good

- **Found by** an independent check of a recorded history under load, by a model.
- **Symptom.** With a late owner and two queries, a punctual owner delivered the date again during the compilation. The batch was logged on the new snapshot, but one report was refused for the superseded one, and the batch ID was used up.
- **Cause.** The repeated decision of bug 642 keeps the refusals of its first pass. The admission compared only the last pass's versions with the current ones.
- **Fix.** It also compares the versions from before the first pass, and starts over if a query lacks an approval and they differ.
- **Test.** `corrections_during_admission.correction_beside_late_owner`. It tries 20 moments, so without the fix it fails only with high probability.
- **Cost.** One more compilation in that case.
