# Frames of a spontaneous TCP device waited without end

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** After one wrong timestamp, or an edge of the change bit, no frame was stored from a device that sends its configuration only to a new connection.
- **Cause.** The frames waited for a configuration, and the connection never ended.
- **Fix.** The collector connects again after 70 s. Using the previous configuration was rejected as a guess.
- **Test.** `TestDeviceThatSendsItsConfigurationOnlyToANewConnectionIsReconnected`.
- **Cost.** No frame arrives during that reconnection.
