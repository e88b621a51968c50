# Bug 277: two owners' layouts of one query do not combine (open)

- **Found by** an independent test of the clients, by a model.
- **Symptom.** If one owner approves `a > 1` and another `a>1`, the PostgreSQL statement is refused as not approved.
- **Cause.** The log's rule needs one text's hash at every owner.
- **Fix.** None tried. It needs a log rule that accepts a text by its query ID. Until then, the refusal appears as a request, which the owner can approve.
- **Test.** `layouts_of_two_owners.layout_without_spaces`, expected to fail.
- **Cost.** None.
