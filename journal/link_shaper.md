# The link shaper

## Problem

Benchmarks and fault tests on one machine need delay, limited bandwidth, byte counts and partitions per directed pair of organizations.
The counts are evidence about the nodes, so they must not come from the nodes.

## Options

| Option | Outcome |
| --- | --- |
| `tc netem` in network namespaces | Not built: it needs root, and the test machine's kernel has no netem |
| Delays inside the transport | Not built: the nodes would measure themselves, and production code would carry test logic |
| A TCP forwarder per (source organization, node) | Not built: workers advertise their addresses at run time, so every node would need an address map |
| An HTTP CONNECT proxy per directed pair | Chosen. Nodes need only `proxies`, which also serves deployments behind a firewall |

A proxy hides TCP's congestion window, so it overstates what one connection carries over a real long link, and it cannot drop packets.

## Chunk size

Connections take turns on a link in chunks. Measured with `transport_benchmark` at 30 ms and 1 Gbit/s, 1,000 MiB over four connections,
one run each on a shared 32-core machine. CPU is the sum of sender, shaper and receiver.

| Chunk | Throughput, of 125 MB/s | CPU-seconds | Small round trip beside the bulk traffic |
| --- | --- | --- | --- |
| 0.25 ms (31 KB) | 122.0 MB/s | 8.8 | 67 ms |
| 1 ms (125 KB) | 122.1 MB/s | 4.7 | 69 ms |

The first guess, 0.25 ms, cost a whole core per link, so the chunk is 1 ms. The missing 2% is the handshakes and the
last round trip. An idle round trip takes 62 ms. Unshaped, one directed pair relays 0.7 to 1.1 GB/s on its one thread.
