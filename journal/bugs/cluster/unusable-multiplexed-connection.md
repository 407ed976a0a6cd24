# An unusable HTTP/2 connection stalled replays

**Found by** an independent tester (a model), by reading. A developer (a model) then saw it in `TestPartitionedNodeIsFencedAndRejoins` on a loaded host.

**How it showed.** For over 30 s, four nodes failed every slice read from all three replicas with `http2: client conn not usable`.

**Cause.** A request that starts just as the idle timer fires keeps the connection open, but the connection counts as too idle for any request.
`ClientConn.Err` reports only a closed connection, so it was kept until the server closed it.

**Fix.** A connection is closed when a request that was not canceled fails on it, and no other is in flight. The next call dials again.

**Test.** `TestConnectionThatOutlivesItsIdleTimerIsReplaced`.
