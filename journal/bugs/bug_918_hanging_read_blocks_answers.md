# Bug 918: one hanging read of an answer blocked all answers

- **Found by** a review of the storage of answers, by a model.
- **Symptom.** While the read of one answer file hung, no other answer was stored or fetched, so `tercet run` did not end.
- **Cause.** `ChecksummedStore` held one mutex during each read, and `LoadAnswer` held the mutex for large answers until it knew the size.
- **Fix.** The store locks the key, which also helps output shares and its other users. The file's size decides on the second mutex.
- **Test.** `stalled_answer_file.other_answers_stay_available`.
- **Limit.** The read of an answer above 8 MiB still delays other answers of that size, which bounds the memory. A start and `doctor` read every answer, and so wait for it.
