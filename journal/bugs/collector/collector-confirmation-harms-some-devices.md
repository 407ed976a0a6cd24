# The confirmation of a connection's configuration lost or misread the frames of some devices

- **Found by** an independent tester (a model), on real processes. No release has these bugs.
- **Symptoms.** Each run had 900 frames.
  1. A device had a permanent change bit, answered one request, and sent a new configuration 15 s after the collector's start. The 448 earlier frames were stored in the wrong channels.
  2. A device that answers no request while it streams was disconnected every 1.5 s. The collector stored 566 frames instead of 821.
  3. A device that stops streaming at a request delivered 6 frames.
- **Causes.** A bit that was set at the start counted as an edge, and so as the position of the change. Only accepted frames reset the backoff of reconnections.
  No start command followed the second request.
- **Fix.** Frames between two different configurations are kept undecoded unless an edge was seen. Any data frame resets the backoff. Silence after a configuration repeats the start command.
- **Tests.** `TestConfigurationBeforeTheFirstFrameIsConfirmed`, `TestSessionWithUnconfirmedFramesResetsTheBackoff`, `TestDeviceThatStopsAtARequestIsStartedAgain`.
