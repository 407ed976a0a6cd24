# The journal's window took distance and pauses for a queue

- **Found by:** a model that ran `grid-sites` on separate machines, and reduced it to small workloads on one host.
- **Symptom:** writes fell ever further behind on half-idle machines. With 3 M points/s from one collector, `uneven-commits` stalled for 6.2 to 7.9 s, and a backlog drained slowly or never.
- **Cause:** each commit that was 20 ms slower than the shortest one shrank the window, and that shortest time did not rise while a producer waited. Live frames had a fixed 512 KiB, the client's
  lead window a fixed 4 MiB, and a new connection doubled from 16 KiB, each for one round trip.
- **Fix:** [only a standing queue shrinks the window](../../decisions/standing-queues.md), and each of those limits follows rate and delay.
- **Tests:** `delay_test.go` in `internal/platform/admission`, where four tests fail without the fix, and `backlog_test.go` in `internal/producer`, where two do. Also `path_test.go` and `live_rate_test.go`.
- **Cost:** a window reacts to a new queue 50 ms later. Each portion reads the clock twice. The decision has the measurements, and the attempts that failed.
