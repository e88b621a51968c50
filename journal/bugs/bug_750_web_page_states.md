# Bug 750: the web page misstates some states

- **Found by** an independent test of the web page, by a model.
- **Symptom.** It lists a mixed batch by one state, blames a crash for unsent content, stays dead after a takeover, and drops the timeline before one.
- **Cause.** The page and its API know neither standbys nor content that is not sent yet.
- **Open.** No fix has been tried.
- **Test.** `test_batch_list_shows_every_state`, expected to fail, shows the first.
