# A subscriber on a node behind a rejecting firewall stalled

- **Found by:** An independent tester (a model).
- **Symptom:** It received only cursors for 100 s, although other nodes were reachable.
- **Cause:** The node took refused connections for a restarting cluster, and a subscription has no timeout.
- **Fix:** After 5 s of refusals, the node ends its HTTP subscriptions with a retryable error.
- **Tests:** `TestSubscriptionEndsIfOtherHostsKeepRefusingConnections`.
- **Cost:** An HTTP subscriber must also reconnect while all other servers are stopped for longer than that.
