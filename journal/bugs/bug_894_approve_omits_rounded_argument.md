# Bug 894: `approve` did not warn of template arguments that a run refuses

- **Found by** an independent test of the clients, by a model.
- **Symptom.** The owners approved `sum(x) ... UNION ALL ... sum(x * $factor)`, and the run with 0.8 was refused, since the union rounds the product. The remedy changes the text, so all had to approve again.
- **Cause.** Only admission checked the digits. The arguments that `approve` samples from a range are its ends, 1, 0 and -1.
- **Fix.** `approve` runs the same check with the permitted values that have the most digits, and prints its refusal as a warning. It still approves, because other arguments run.
- **Test.** `template_review.warning_of_rounded_argument`.
