# Framed TCP streams for the write path

## Problem

A frame of 5,000 streams that is scattered over 64 nodes becomes 64 requests of about 350 bytes. Each node then sends its
records to three replicas, and every request gets an acknowledgement. The cost of the write path is therefore that of its
messages, not of its points. All other calls use RPCs, and one transport for everything would be less code.

## Options

Framed streams were built first, on the expectation that gRPC costs more for each message. This measurement checked it afterwards.

| Option | Path of a request |
| --- | --- |
| A bidirectional stream of grpc-go 1.85 | The caller queues it for a writer goroutine. A reader goroutine parses HTTP/2 and queues it for the receiver |
| Length-prefixed frames after an HTTP upgrade | The caller writes to the socket, and the receiver reads from it, both with raw system calls |

Both used the same generated marshaling code, one stream on each connection, and no TLS. gRPC had static windows of 16 MiB, so it sent no
bandwidth probes. The commit "Benchmark framed streams against gRPC streams" has both sides; only the framed one remains.

```sh
GOMAXPROCS=4 go test ./internal/platform/transport -run '^$' -bench Streams/paced -benchtime 3000x
GOMAXPROCS=4 go test ./internal/platform/transport -run '^$' -bench Streams/closed -benchtime 15000x
```

Client and server were two processes on loopback, on a 32-core AMD EPYC virtual machine. Other work kept its load average above 100,
so the benchmark ran with `nice -n -10`. The transports alternated, and each cell has all three runs. CPU is the sum of both processes
for a request and its acknowledgement. In the closed loop, latency includes the wait for one of 8 slots.

| Traffic | Transport | CPU, µs | p50, µs | p99, ms | Requests/s |
| --- | --- | --- | --- | --- | --- |
| 4 connections, 350 bytes every 1 ms | Framed | 187, 178, 176 | 200, 181, 179 | 0.46, 0.73, 0.44 | 4,000 |
| | gRPC | 375, 327, 348 | 368, 350, 308 | 0.99, 1.8, 0.64 | 4,000 |
| 64 connections, 350 bytes every 1 ms | Framed | 69, 65, 72 | 214, 219, 181 | 3.2, 3.9, 1.6 | 64,000 |
| | gRPC | 92, 96, 97 | 582, 403, 335 | 6.7, 4.9, 3.7 | 64,000 |
| 16 connections, 16 KiB, 8 in flight | Framed | 100, 104, 94 | 1,724, 1,680, 1,466 | 9.5, 8.9, 8.0 | 52,500, 54,800, 62,300 |
| | gRPC | 135, 134, 127 | 3,067, 2,666, 2,419 | 14.0, 9.6, 8.6 | 34,800, 43,700, 48,000 |

## Decision

Framed streams stay on the two hot paths, client to node and node to replica. By the medians, gRPC needs 2.0 times the CPU in a process
that is idle between messages, as a node is, and 1.3 to 1.4 times in a busy one. Its median latency is 1.6 to 1.9 times as high. The price is
a protocol that a generated gRPC client cannot speak, so other languages write through the HTTP API.

The comparison is of the two transports as wholes. It does not separate the gain of fewer goroutine handoffs from that of raw system calls.

## Where gRPC won

Three earlier runs had normal priority on the same busy host. With 64 connections the processes then fell behind, and gRPC used less CPU
in two of the three: 31, 68 and 29 µs against 35, 43 and 50 µs. Its p50 in those two was 13 and 15 ms against 3.0 and 0.5 ms. The likely
cause is that its writer joins queued messages into one system call, while a framed stream makes one for each frame until the socket is full.
A framed stream thus relies on its callers to batch. The other two patterns had the same order in CPU and p50 as above.
