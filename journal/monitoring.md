# The web page, the metrics and the deployment

## Page

| Question | Options | Choice |
| --- | --- | --- |
| Rendering | HTML from C++, with escaping at each use; or static files and JSON | Static files. All text enters as DOM text nodes, and the content security policy forbids inline script as a second defense |
| Authentication | Client certificates; passwords; the signed tokens of the PostgreSQL port | Tokens, in a header. Browsers take no Ed25519 certificate, and without a cookie no other site can send a request as the user |
| Timeline | An event per task; or a sample of per-stage counts every 100 ms | Samples. The size does not depend on the task count, and the scheduler has no hook. A stage shorter than a sample gets that sample's width |
| A port that cannot be bound | Exit; or log it and go on | Go on, and fail `tercet doctor`: every query waits for a computing party, and none for its page |

The first timeline had a lane for every stage, and the nightly batch has more than 70. It now shows their union, and the selected query's. The first diagrams also showed the stages that only combine error
words, four of 13 nodes for q23.

The first version exited if its self-signed certificate did not load. The fault suite corrupts state directories, and two seeds then left a coordinator down for good. That certificate is
now verified at each start, and replaced if it fails.

The egress ledger was parsed from its file on every read, and grows by a line a second. Its totals are now read once and kept.

Measured with `curl`, a new TLS connection per request, on a batch of the 30 reports at 2.4 million rows, on a machine with a load of 32 on 32 cores: 7 ms for the batch list, 8 ms for a batch
with its timeline, 8 ms for the 30 plans (80 kB), 10 to 12 ms for the egress of three nodes, and 1 ms for `/metrics`.

## Five commands

The earlier steps took an editor session to paste six organizations' lines into the federation file, a command per node, and a command per table. A `join` command that merges
the lines would have been a sixth. The loader reads `members/NAME.toml` instead, so the agreed file is never edited, and a revocation is one replaced file.

A revoked certificate is rejected in TLS and in access tokens, and not in the log, whose old entries it signed. Carrying revocations in the log would spare the restart, but a node
must connect before it can read the log.

## Stalled batches

Eight batches that waited for an absent owner held all eight slots. Skipping batches that look stalled needs a clock, on which the organizations can disagree. The rule now uses only the log:
a batch waits behind those that need no other owners than it does, since their stall would be its own. A total of 32 bounds the memory.

## Whom an outage is charged to

Seven outages of 15 s were injected into a running batch. Five, of a party other than the sequencer, were charged only to that party, though in two lanes. An outage of the sequencer was also charged to "the local stage of an owner" for 5 s,
which was the last schedule before its heartbeat timed out, and after a restart briefly to the healthy parties' workers. The timeline now records only the log's wait while there is one. `status` still lists every cause.
