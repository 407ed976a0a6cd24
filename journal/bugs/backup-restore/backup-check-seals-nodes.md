# The check of a backup got its nodes sealed

A backup reads each copied blob back. That check ran on 64 goroutines outside of admission. With 100,000 streams of two points on nodes with two processors, it delayed their heartbeats by 100 to 260 ms.
Each seal restarted the backup, which failed after 112 to 145 s in three runs of `TestExpensiveRequestsToEveryEndpointDoNotStarveLiveWrites` on a busy host.

The check now runs in the class `Maintenance`. In one run on the same host, the backup took 11 s, and the longest live write 102 ms.
