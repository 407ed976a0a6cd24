# A coordinator could not move while its former address answered

**Found by** an independent tester (a model), in a check of [this fix](replaced-coordinator-removes-successor.md). No release had the bug.

**Symptom.** A coordinator got a host name in place of its IP address in `--peers`. It exited at every start with `is running; disable one of the two`, even with an
empty directory. So did one whose former address had passed to another coordinator.

**Cause.** Any answer from the former address counted as a running member of the same name, including that of the starting process itself.

**Fix.** A waiting member sends its name and peer URL, and a running one already lists them. An answer that shows another member does not count.

**Test.** `TestMemberMovesAlthoughItsFormerAddressAnswers`.
