# Which reads wait for their audit entry

A node stored the entries of exports up to a minute after the reply, so a kill could erase all evidence that someone had read a stream.
Recording windows and analyses as well adds every refresh of every dashboard.

| Option | Objects of one dashboard with a refresh of 1 s | A kill loses |
| --- | --- | --- |
| The former timer | 1,440 a day | Everything of the last minute |
| Every read waits | 86,400 a day | Nothing |
| Every different request waits | The same, because each refresh has other times | Counts |
| **The first read of each stream by an actor waits** | About 30 in the first 10 minutes, and then 2 or 3 a minute, in `TestFirstReadOfAStreamIsStoredBeforeItsReply` | Counts and further intervals |

The first three rows are computed, and were not built. A query of the log lists all of its objects, so the second and third would make it unusable within weeks.
The last one keeps the answer to "who has read this stream", and a repeated read costs only a lookup for each stream.

A job that reads 40,000 streams one by one would still write 40,000 objects, and wait for each. A token bucket limits each actor to 256, and then one a second.
The wait ends after 1 s, and does not begin once the store has failed for 3 s, because reads must continue during an outage.

The journal could make every entry durable in about a millisecond without an object. That needs a new kind of record, with its own replay and release, and was not tried.
