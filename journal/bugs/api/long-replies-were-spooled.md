# Long replies with late warnings did not stream

**Found by** a review by a model of the unreleased fix of [late warnings](late-warnings-dropped.md).

**Symptom.** A query with a quantity of several streams, windows of angles, `excursions` or `changes` sent no byte until it was complete, so clients could time out. Above 4 GiB it failed.

**Cause.** Its warnings are known only at the end, and they are headers.

**Fix.** Such a reply waits for at most 10 s or 16 MiB. It is then streamed, with the warnings in trailers, which the Python client reads. Its header has a warning that says so,
so a client that loses the trailers does not take the result for one without omissions. Counting in a first scan was rejected, because it delays the first byte as much.

**Tests.** `TestLargeReplyIsStreamedAndHasItsLateWarningsInTrailers`, `TestSlowReplyIsStreamedUnlessItIsComplete`, `test_trailers_replace_the_warnings_of_the_header`.

**Cost.** In a browser, or behind a proxy that discards trailers, a long reply has only that general warning.
