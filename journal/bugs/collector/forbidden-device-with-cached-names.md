# A forbidden device with cached names stalled the permitted ones

**Found by** an independent model tester.

**Symptom.** A collector restarted with a narrower token. The permitted devices lagged by up to 10.6 s, again and again.

**Cause.** A refusal fails all pending writes of a `Writer` to that node. Claims of forbidden streams already used a separate one, but cached names need no claim, so the writes themselves were refused every second.

**Fix.** After a failed write, a device is written again only once a claim of its streams has succeeded.

**Test.** `TestForbiddenDeviceFailsOtherWritesOnlyOnce`. The tester's script then showed a lag of 0.1 s.
