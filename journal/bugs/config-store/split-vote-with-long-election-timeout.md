# Coordinators split their vote on a busy host

- **Found by** two tests of early elections, in a CI run on an overloaded host.
- **Symptom.** With `--election-timeout=5s`, a paused leader was replaced after 4.2 and 4.7 s instead of about 2 s. The two survivors had campaigned 71 and 9 ms apart.
- **Cause.** Their campaigns were 50 ms apart for any election timeout, while the wait after a split vote grows with it.
- **Fix.** They are at least a twelfth of the election timeout apart. The default is unaffected, and those tests are unchanged.
- **Test.** `TestLongElectionTimeoutSeparatesSlowCampaigns`.
