# Bug 750: the web page misstated some states

Found by an independent test of the web page, by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A mixed batch was listed by one state, and a partial one as released | One badge per batch | One per state, and for partial and stale answers |
| A crash was blamed for content that was not sent | A permission without a count has both meanings | The page mentions a crash only if a node has restarted since the batch was accepted |
| After a takeover, an open page showed old data, and no way on | It knew no standby | The active coordinator asks the other for its web address. The page dates its data and links there. It cannot switch by itself: the other page is another origin, with its own certificate |
| `doctor` printed the first coordinator's host for the standby's page | Both have the same `coordinator_address` | The standby uses `standby_address` |
| A wait of 20 s showed as 5.9 s after a takeover | The period before the first sample had no lane | It has the lane "Not observed by this coordinator" |
| An outage was a nested text, listed twice | Each text of the failed call was another wait | The page merges them, and moves the error to a tooltip |
| The stored diagram of a feedback report still named the office ([749](bug_749_feedback_drawn_as_answer.md)) | 0.3.0 stored that text | The API corrects it |
| Lost keyboard focus, waits of 0 s, an overflowing header, a contrast of 3.8:1 | | The focus is restored; such waits are omitted; the header wraps; badges have 4.5:1 |

- **Tests.** `tests/e2e/test_web_page_states.py` in Chromium, and `BatchTimelineTest.MarksThePeriodsWithoutSamples`. The standby's host, the stored diagram and the badge of stale answers have none.
- **Cost.** One call every 2 s between an organization's coordinators. A restart is recognized by the log's time, in whole seconds of the sequencer's clock.
