# Bug 970: three empty parties started a second log if the other member's link was slow

- **Found by** an independent test of the fix of [bug 953](bug_953_three_empty_parties_forked_the_log.md), by a model.
- **Symptom.** With a log of 2 MB and a link of 4 Mbit/s to the only other member, the parties confirmed commands on a new log.
- **Cause.** The sequencer needs only the member's certificate, but its request also fetched up to 4 MiB of entries within 2 s.
- **Fix.** It asks for no entries.
- **Test.** `slow_member.long_log_on_slow_link`.
- **Cost.** None.
