# A browser stopped subscribing after a 503

- **Found by:** An independent tester (a model).
- **Symptom:** After a node restart of 5 s, the `EventSource` of Chromium was closed permanently.
- **Cause:** It reconnects only after status 200.
- **Fix:** A request with `Accept: text/event-stream` gets a retryable refusal as an `error` event.
- **Tests:** `TestEventSourceReceivesARetryableErrorAsAnEvent`.
- **Cost:** For such a request, status 200 alone does not show that the subscription has started.
