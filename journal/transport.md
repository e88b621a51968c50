# One transport instead of gRPC plus Asio

## Problem

Nodes exchange small control messages and gigabytes of shares. The starting design used gRPC for the former and Asio with OpenSSL for
the latter. Invariant I1 wants one gate for every byte that leaves an organization; two stacks mean two ports, two certificate checks,
two ways through the link shaper, and gRPC status texts that leave without passing the gate.

## Options

Figures marked "earlier" come from trials before this implementation. The others were measured on a shared 32-core AMD EPYC virtual machine at a
load average of 8 to 15, so they are noisy. CPU is the sum of both ends.

| One direction, mutual TLS on loopback, 1 MiB messages | GB/s | CPU-seconds per GB |
| --- | --- | --- |
| One gRPC stream, defaults (earlier) | 0.2 to 0.6 | 3 to 5.6 |
| Four tuned gRPC connections (earlier) | 3.5 to 4.5 | 1.6 to 1.9 |
| One `asio::ssl::stream`, no framing (three runs) | 1.21, 1.26, 1.58 | 1.2 to 1.4 |
| One `TlsStream`, no framing (three runs, alternating with the above) | 1.90, 2.14, 2.27 | 0.8 to 0.9 |
| `Transport`, 1 I/O thread per end (two runs) | 1.03, 1.05 | 1.5 to 1.7 |
| `Transport`, 2 threads | 2.06, 2.81 | 1.3 to 1.8 |
| `Transport`, 4 threads | 3.81, 5.09 | 1.4 to 1.8 |

`build/release/bin/transport_benchmark` gives the last three rows. Per thread, the full transport reaches half the rate of a bare
stream. The likely causes are a fresh buffer per message and four connections' buffers sharing one cache; this was not profiled, because
a link needs 0.125 GB/s.

## Choice

One transport. What gRPC would have supplied (call IDs, deadlines, cancellation, reconnection) is about 500 lines. In return one function
writes frames, and it calls the gate with the organization that TLS authenticated, not the one that the caller named.

- **OpenSSL on the socket, not `asio::ssl::stream`.** Asio's stream copies through a BIO pair and makes a system call per 16 KiB
  record. With 128 KiB buffers directly on the socket, throughput rose 1.5 times.
- **A separate connection for small messages.** A round trip takes 0.35 to 0.55 ms when idle, and 3 to 4 ms while bulk traffic
  saturates both I/O threads. Behind the benchmark's 32 MiB of queued bulk data it would take 270 ms at 1 Gbit/s (estimate); measured
  through the shaper it takes 67 to 69 ms, against 62 ms idle.
- **Up to four bulk connections, opened only when the others are busy.** Between real machines at 60 ms, one connection carried
  42 MB/s and four 118 MB/s (earlier).
- **MessagePack, not CBOR.** CBOR was the first choice. The JSON library's CBOR reader recurses on nested indefinite-length strings,
  where a SAX handler cannot limit the depth. MessagePack has no such strings.
- **The ledger syncs once a second.** A sync per message costs 0.4 ms (earlier) on each of thousands of dependent rounds. Syncing
  each permission before its first use keeps the important fact, who may have received what, across a crash.
