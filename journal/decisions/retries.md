# Retries and hedges

Seven backoffs had no jitter, and six hedgers each had their own loop. On a mock that answered `SlowDown`, one S3 read sent 57 requests in 2.8 s and failed,
because each of its hedges had the library's 16 attempts.

## One package

- `retry.Backoff` draws from the upper half of a limit that doubles. Jitter around the old delays would have lengthened some waits of a takeover,
  and full jitter can retry at once.
- `retry.Hedge` starts attempts until one succeeds. An attempt that replaces a failed one needs no token, so an empty budget never prevents a failover.
- `retry.Budget` is a token bucket that successes and time refill.

## S3

The library now makes one attempt, and the retries are outside the hedges. Throttling has a longer backoff than a failure, because an outage must be reported quickly.
A read outlasts 5 s of throttling with 11 or 12 requests. 1,000 reads that are always throttled send about 6,200 requests in 27 s.

| Wrong guess | Result |
| --- | --- |
| Each successful read pays for one hedge | 1,000 reads of a slow server sent 554 hedges, against 64 before. A successful read now only returns the tokens that it took |
| 10 retries a second are enough besides those that successes earn | With five refusals of every request, a flush did not finish in 30 s. The rate is now 200 |
| The library's first limit of 20 ms can stay | Its jitter was full, so the delays grew by half. That fault test took 62 s, against 38 s before, and 42 s with 12 ms (one run each, at 100 retries a second) |

## Hedges within a stream

The reader of journal slices calls `retry.Hedge` for each response: the first attempt waits on the open stream, and the second asks another replica.
Hedging the whole call would leave a later stall in a slice to the timeout of 500 ms. The reader needs no lock or timer of its own now, but
it has 189 lines instead of 151. It limits its load by doubling its delay after each useless hedge.

The mirror of the config store does not use the package, because it starts no attempt. Each of its watches receives the same event, and a later one
waits 150 ms before it repeats the read of the first.
