# A device that disconnects at a request is reconnected without end

- **Found by** an independent tester (a model), on real processes. No release has this bug.
- **Symptom.** A device closed its connection at each request while it streamed. The collector got 208 of 899 frames, in 205 connections.
- **Cause.** Each connection repeated its request after the first data frame.
- **Fix.** After three consecutive connections that ended so, one omits the request. The next tries it once more, because the network can have been the cause.
- **Test.** `TestDeviceThatClosesItsConnectionAtARequestGetsASessionWithoutOne`.
