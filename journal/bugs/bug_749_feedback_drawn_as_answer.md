# Bug 749: the web page drew a feedback report as opened at the office

- **Found by** an independent test of the web page, by a model.
- **Symptom.** The plan ended in "Answer, opened at office", although only the banks got rows.
- **Cause.** `BuildNodes` always named the batch's recipient.
- **Fix.** A feedback report ends in a node that says who opens it. [Bug 750](bug_750_web_page_states.md) corrects the stored diagrams of earlier batches.
- **Test.** `PlanDiagramTest.AFeedbackReportIsOpenedAtTheOwners`.
- **Cost.** None.
