# Bug 895: `approve --format json` called a refused query approved

- **Found by** a model that read the code of the approvals, and confirmed on running nodes.
- **Symptom.** The report of a detail query without `--allow-detail` had a `refusal` and `"is_approved": true`. Nothing was logged, and the text output was right.
- **Cause.** `ApproveQueries` set the field for every query that needs the organization's approval.
- **Fix.** It is false if the query is refused.
- **Test.** `refused_approval_report.refused_query_is_not_approved`.
