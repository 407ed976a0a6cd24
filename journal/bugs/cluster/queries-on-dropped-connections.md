# A query waited for 60 s on a connection that a firewall had dropped

The [independent check of writes](../../decisions/independent-check-writes.md) silently drops the established connections of a node, while new ones work.
One later query failed after 60 s. It had taken an idle HTTP/1 connection from the pool, and TCP retransmitted its request for minutes.
The client reported the owner as late, but each path probe opens a new connection and succeeded, so nothing ended the call. Release 0.4.0 has the same stall.
A later run found it between nodes too: a snapshot took 154 s, which lasted until the packets passed again.

| Option | Result |
| --- | --- |
| Send queries on the HTTP/2 connection, which has pings | Not built: a large response or a lost packet would delay all queries |
| `TCP_USER_TIMEOUT` on every socket | Not built: it would also change the streams of writes and journals, which detect silence themselves |
| The same during the first 12 s of queries and of calls to `StorageService` (chosen) | In a cluster of two nodes, the first query took 5.1, 0.3 and 5.1 s, against 60 s in one run before |

The first version left the option set. Linux then ends a connection after one lost keepalive, which would restart a long backup.
A timeout also closes the other idle connections, because each would cost a retry another 5 s. Tunnels and other systems than Linux do not get the option.
`TestDroppedIdleConnectionsCostOneFailedCall` drops the packets with a socket filter.
