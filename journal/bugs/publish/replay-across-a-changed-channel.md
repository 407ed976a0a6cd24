# A replay across a changed channel flagged every frame without a reason

**Found by** reading the code.

**Symptom.** A device changed the definition of a channel within the replayed interval. The output had both of its streams, and each frame lacked one, so the station had "do not use" throughout. No value was wrong, but nothing said why.

**Cause.** A replay omits only the channels without any point in its interval, and logs no flagged stations.

**Fix.** The start warns, and names the channels and the times at which to divide the replay. The frames are unchanged: without the flag, a receiver would take the absent values for valid ones, and a refusal would also stop the other stations.

**Cost.** Two more lookups of times at the start.

**Test.** `TestOutputs/replayedChange`.
