# Bug 953: three empty parties started a second log after a voted standby party had taken over

- **Found by** an independent test of the fixes of membership and failover, by a model.
- **Symptom.** A vote named the standby party, which replaced c. Empty coordinators of a, b and c then started with their original files, and confirmed commands on a new log, although other members ran with the whole log.
- **Cause.** The sequencer learned the standby party only from the three parties, and none had the vote. The other members were asked only during a stall.
- **Fix.** If all three have restarted and know no standby party, the sequencer first asks the other members. If one knows a standby party or a replacement and has a longer log, the sequencer waits for the restart that these entries cause.
- **Test.** `joined_successor.empty_replaced_party`.
- **Cost.** After a joint restart of the three parties, an unreachable member delays the first epoch by 2 to 4 s. A paused one took up to 12.5 s after a long outage, since earlier slow calls raise the timeout; the handshake's 20 s bound it.
- **Limit.** If no such member answers in that time, nothing tells this start from that of a new federation.
