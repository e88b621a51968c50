# Bug 702: a delivery of the same rows permits another answer

- **Found by** an independent test of disclosure, by a model.
- **Symptom.** Under `--allow-changing`, the owners deliver the same rows and the list gains one customer. The two answers differ by exactly its exposure.
- **Cause.** The rules compare versions, and no owner compares a delivery with its predecessor.
- **Open.** No fix has been tried. The log would have to learn that the rows are equal, which publishes a bit, and a change of any unrelated row would still permit the answer.
- **Test.** `controlled_inputs.delivery_of_same_rows`, expected to fail.
