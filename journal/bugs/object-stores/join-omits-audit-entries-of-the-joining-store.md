# The audit log lacked the entries of an absence after a restore

- **Found by:** the developers, as a known limit.
- **Symptom:** the config store is restored with a loss from a store that was absent. The other store later joins. The audit entries of the absence stayed only in that one, until `phasordb verify` copied them.
- **Cause:** a join copied only toward the joining store.
- **Fix:** the join also gives the synchronized stores each audit object that only the joining one has. Its listings already show them.
- **Test:** `TestJoinCopiesTheAuditEntriesThatOnlyTheJoiningStoreHas`.
- **Cost:** an audit object that an operator deleted during an absence returns with that store, as it already did with `verify`.
