# TLS, tokens and the guard

## Problem

One listener of each server carries public, client and internal requests: the web page, queries, and also the journal's `Seal`.
A forgotten check on any of them gives full control. The write path sends many small frames, so TLS can cost more in system calls than in encryption.

## Access

| Option | Why not, or why |
| --- | --- |
| A check in each handler or interceptor | Three kinds of handler (HTTP, RPC, framed stream) need it, and a new one is open until someone remembers. Not built. |
| A second listener for internal requests | A second address for every server in flags, in etcd and in firewalls. Not built. |
| One guard before the multiplexer, with one table whose default is `admin` | Chosen. The storage RPCs were added afterwards, and were closed without an edit. The table is an `http.ServeMux`, so it reads escaped and unclean paths as the real one does. |

TLS and tokens are one switch. Tokens without TLS leave the servers with no credential for each other, and TLS without tokens looks secured and is not.
Deletes need only `write`: they share the native write stream, and a writer can replace any point.

Checking a token at the start of a request is not enough, because a collector's stream is one request that lasts for months. A request that outlives
one second checks its token every second; a shorter one only sets and stops a timer.

## Browsers

`http.CrossOriginProtection` alone leaves three holes on a loopback cluster.

- It passes every GET, and `/debug/pprof/profile` is one. The guard treats a GET as a mutation unless `read` permits it.
- After DNS rebinding a page is of the same origin. The guard checks `Host` when there is no TLS.
- etcd's peer port is not behind the guard, and takes Raft messages as plain HTTP POSTs. Without cluster certificates the members now use self-signed ones, which a
  browser rejects. This also keeps the stored peer URLs at `https`, so that a cluster can turn TLS on later. The client port has no JSON gateway, and a browser cannot speak gRPC to it.

Chromium tests cover the cross-origin write and the rebinding. The etcd hole comes from reasoning about its protocol and was not demonstrated.

## The cost of TLS on framed streams

A plain stream sends a small frame from the caller's goroutine with a raw non-blocking write. `tls.Conn` offers no such write, and a write that times out
breaks it. So the first version started a goroutine for each send, and lost the raw reads too.

The second puts the non-blocking sender below TLS (`transport/tls.go`): the caller encrypts, and the records that the socket refuses are queued. Frames above 64 KiB
are still encrypted by a goroutine, so that a node encrypts a large record for its three replicas in parallel.

`phasorbench run fleet --scale 0.25 --duration 8s [--secure]`: 16 nodes, 1.27 M points/s, three rounds in alternation. **The 32-core machine had a load average of 109 to 182 from other work**,
so only the order within a round means anything.

| | Points per CPU second, thousands | Median acknowledgement, ms | p99, ms |
| --- | --- | --- | --- |
| No TLS | 261, 237, 208 | 10.5, 9.3, 5.5 | 34, 27, 29 |
| TLS, a goroutine for each send | 253, 175, 175 | 22.1, 9.3, 7.8 | 85, 161, 58 |
| TLS, sent by the caller | 263, 195, 185 | 17.5, 5.6, 4.4 | 86, 24, 14 |

The change alone gave 4%, 11% and 6% more points per CPU second, and a lower median in each round. Against no TLS it gave +1%, −18% and −11%.
Go's small initial TLS records are disabled in both versions; that was not measured alone.
