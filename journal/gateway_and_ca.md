# A gateway, and certificates from an external CA

## Problem

Every worker needed a port that all other organizations could reach, and `init` kept a CA's key on disk. A bank's security review accepts neither.

## Gateway

| Option | Result |
| --- | --- |
| An inbound HTTP CONNECT proxy, which `proxies` already supported | Every other organization must edit every node's file, and the proxy needs a list of permitted targets anyway |
| A suffix on each address, `node via gateway` | No format changes, but adding a gateway changes every node's configuration. Not built |
| **`gateway_address` in the member file, and routing by server name** | One line for the others. Workers stay discoverable at run time, since the name is computed from a worker's address |

A readable server name could exceed a label's 63 bytes, and would show internal host names to the network, so it is a hash.
`none` is a stored value, because an absent key falls back to the address that the log recorded.

We expected to test with HAProxy or nginx. conda-forge has no HAProxy, and its nginx lacks `ssl_preread`, so `init` writes Traefik's files. They turn off Traefik's version check, which would contact its makers.

## External CA

| Option | Result |
| --- | --- |
| Tercet's CA as a subordinate of the bank's | Still a CA key on disk |
| **Requests that the bank's CA signs** | Chosen. The pinned CA may be an intermediate, and its root is not trusted |
| Also RSA or ECDSA keys for nodes | Not built: log signatures are 64 deterministic bytes, so it needs a new format. A CA that cannot certify Ed25519 keys is therefore unusable |

A generated CA's subject names its organization, which catches a member file under the wrong name. An external subject cannot, so two organizations with the same external CA are refused instead.
A renewal with the generated CA overwrites the key at once. That would stop a node while the request waits, so a new key stays in `requests/` until its certificate passes the checks of a handshake.
