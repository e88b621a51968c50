# Bug 645: a cut link of the submitter omitted a healthy owner

- **Found by** an independent test of the admitted limits, by a model.
- **Symptom.** The submitter could not reach a bank that all computing parties reached, and the answer omitted it.
- **Cause.** Any error of the submitter's own probe counted as an outage.
- **Fix.** After a failed probe the computing parties probe the owner. It is down only if two of them fail to reach it and none succeeds. With fewer responses the batch waits.
- **Test.** `punctual_owners.cut_link_of_submitter`.
- **Cost.** Up to 6 s more per poll while an owner does not respond. A submitter that reaches fewer than two parties omits nobody for an outage.
