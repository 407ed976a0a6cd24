# After a failed stop, the log gave a time 5 s after the last stored frame

**Found by** an independent model tester.

**Cause.** The marker got the time after the wait for acknowledgements, although reception had ended before it.

**Fix.** Closing the spool does not advance the marker.

**Test.** `TestFailedCloseKeepsTheTimeAtWhichReceptionEnded`.
