# The probes of a Go writer keep a narrow link saturated (open)

**Found by** an independent tester (a model), with eight nodes, TLS, and one client that wrote 8 kbit/s through an uplink with a queue of 500 ms.

**Symptom.** After an outage of 10 s, a link of 64 kbit/s stayed full, and no write was acknowledged in the remaining 60 s. At 128 kbit/s, writes stalled for up to 31 s.
At 256 kbit/s, the client recovered within 5 s. Without the outage, 64 kbit/s sufficed. Release 8e01133 has the bug too.

**Cause.** Every owner is late behind a full queue, so the writer keeps [comparing paths](../../../docs/internals/protocol.md#forwarding). Each probe has one or two TLS handshakes,
and some have 9 KB of padding. Only a lack of CPU time slows them down, so they keep the queue full.

**Attempts**, of one run each:

| Change | Result | Why it was not kept |
| --- | --- | --- |
| No probes | Recovery at 64 kbit/s | The writer would find no forwarder |
| No padding | Recovery at 128 kbit/s, and none at 64 | The writer would stay on a path whose MTU is too small |
| One probe each second | Recovery at 128 kbit/s | One comparison has up to 17 probes |

A rate that falls while the probes of all paths are slow was not tried.

**Test.** `TestDelayedWriterLetsTheQueueOfANarrowLinkDrain` is an expected failure. It measures the client's traffic behind a delay, which is the cause of the stall.
