# A query could name only 10,000 streams

**Found by** an independent tester (a model).

**How it showed.** A form with 10,001 parameters got 400, although a fleet has 40,000 streams.

**Cause.** That is the default limit of Go's `net/url`.

**Fix.** `go.mod` turns it off. The bytes of a form and of a header are already limited, and a query reserves memory in proportion to them.

**Test.** `TestRequestsAndRepliesAreComplete/FormNamesEveryStreamOfAFleet`.
