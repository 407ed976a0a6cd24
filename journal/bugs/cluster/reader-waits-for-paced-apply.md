# A query could wait for a paced application of writes

- **Found by:** a design review (a model). It was shown only in a unit test.
- **Symptom:** on a congested host, a query or a freeze waits for work that runs at as little as 1/32 of its speed.
- **Cause:** the reader ended the pacing of the current application. The next one could get the mutex before the reader.
- **Fix:** an application that starts while a reader waits is not paced.
- **Test:** `TestApplicationThatOvertakesAReaderIsNotPaced`.
