# A Python call waited for 90 s if its node paused within the reply

**Found by** an independent model tester.

**Symptom.** With several URLs, a query whose node was paused after the headers of its reply waited for the whole `timeout_seconds`. A subscription did the same.

**Cause.** The node was probed only until the headers had arrived.

**Fix.** Each read of a body probes the node after 2 s of silence, and fails if neither the probe nor the body has an answer. The reader of `socket.makefile` is unusable after a timeout, so replies have their own.
A thread that closes the socket was rejected, because it cannot see that the body makes progress, and would end the replies of a node that is stopping.

**Tests.** `test_call_leaves_a_node_that_pauses_within_its_reply` and `test_slow_reply_of_a_responsive_node_is_read_whole`.

**Cost.** A subscription without events sends a probe every 2 s, if the client has several URLs.
