# The PostgreSQL protocol

Analysts wanted psql, psycopg and pandas. Four decisions shaped the listener. No option below was timed unless it has a figure.

## Who a user is

| Option | Consequence |
| --- | --- |
| A password file with SCRAM | A second list of users beside the certificates, which must be copied to the coordinator and kept in step. Existing users would need a new step |
| Client certificates only | No new state, and libpq supports Ed25519. Browsers do not, so the web page would need a mechanism of its own |
| **Certificates, or a token signed with the user's key** | No state at the coordinator, and one verification (`TrustStore`) for the node port, this listener and the web page |

The token is a bearer password of about 1 KB, which rules out SCRAM. It therefore expires, the node port does not accept it, and the printed URL
uses `verify-full`. That needed the host in the coordinator's certificate: with `verify-ca`, any user's certificate would pass for the server's.

## Approval of a text that the client rewrites

An approval is the hash of a file's bytes. psql drops leading comments, empty lines and the final line break, so `psql -f approved.sql` could never match.

| Option | Consequence |
| --- | --- |
| The coordinator looks up the approved text | The log holds only its hash |
| The log's rule compares normalized texts | The lexer becomes part of the replicated state machine, and can never change |
| **`approve` logs a second hash, of the normalized text** | No new rule or format. The listener submits that text, and admission is unchanged |

Two hazards followed. If our lexer disagreed with DuckDB's about a comment or a quote, the owner would approve a query that it never saw, so the
second hash is logged only if DuckDB's two syntax trees are equal. And the first normal form was often a plausible file itself (a one-line query without
its line break): revoking that file would have reported success and left the original approved. A fixed first comment now keeps the two apart.

Parameters become literals before the approval check. Approving a template would let an analyst ask about any single counterparty.

## Catalog queries

`\d` sends about eight queries, and SQLAlchemy's reflection about as many, with joins, arrays and correlated subqueries. Matching their texts would break
with each client release, and would serve nobody's own query. They run in DuckDB instead, on tables of our own: DuckDB's built-in `pg_catalog` has other
type OIDs and lacks columns. Five token rules cover the syntax that differs. Announcing version 14 keeps the clients' queries simpler.

The first sandbox allowed every table named `pg_*`. A test showed that this included DuckDB's own `pg_settings` view, with the coordinator's configuration.
Tables now come from an exact list, also behind a CTE of the same name, and functions from an allow-list, in addition to the disabled file access.

## Threads

Each connection has a thread, because admission and release block. With at most 164 connections this is simpler than a state machine. The unauthenticated
ones have a limit of their own, so that cancellations still arrive when all sessions are taken, and the oldest is displaced, so that idle sockets lock nobody out.
psycopg's `cancel_safe()` first failed although the batch was cancelled: libpq reads to the end of the stream, and needs TLS's closing alert.
