# A thousand collectors never recovered from the failure of one host

**Found by** the project's lead (a model), with `phasorbench`: 1,000 collectors with TLS on one saturated machine, and a host of four nodes killed for 2 s.

**Symptom.** Writes stalled for 169 s, until the load ended. The servers logged 45,823 aborted handshakes, and the generator reached 71 GiB. Nothing was lost.

**Causes.** A profile and counters in the client showed two.

- A `Writer` gathered the calls of only one `StreamSet` for its next round. Each collector alternated between two, as one with several devices does, so every call was divided among all owners.
  A backlog then held about 300 bytes for every one or two points, and the collection of that garbage took the processors that would have sent it.
- A route watch reconnected after a heartbeat that was 0.5 s late, and a stalled call replaced one every 0.5 s. In a collapse, those were three quarters of all connection attempts.

**Fix.** A `Writer` gathers up to 64 sets that share no stream. A watch tolerates 5 s of silence, and both its replacements and its attempts that time out back off to 4 s.

The workload was repeated with 440 collectors and 28 nodes on eight cores, once with each build. Before, the stall had reached 63 s when the run was stopped, with 33,700 aborted handshakes.
With the fix and the [budget for seals](seal-storms.md), it was 3.7 s, with 4,064, and every point was read back. With 560 collectors, the first change alone still collapsed.
With both, but without that budget, that run stalled for 31 s, and then recovered under load.

The original command, with 1,000 collectors on 32 cores, then stalled for 3.5 s in one run, and its generator took 5.2 GiB.

**A regression.** An independent tester (a model) found that the first fix slowed a client which had lost all three sources: after its outage of 10 s, with 9 of 12 nodes paused,
writes stalled for up to 36 s instead of 21 s. Such a client now waits 1 s for a new source, and does not back off.

**Cost.** A client notices a silent source after 5 s instead of 1 s, unless a call stalls.

**Tests.** `TestAlternatingStreamSetsQueueOneWriteInEachRound`, `TestAlternatingStreamSetsKeepTheOrderOfASharedStream`, and `client/route_reconnection_test.go`.
