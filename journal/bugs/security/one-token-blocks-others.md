# A few tokens could use up the cluster's scans, and one its list of collectors

- **Found by:** independent model testers. The second was the known issue S53.
- **Symptom:** four `read` tokens with 8 scans each blocked all further scans for up to 7 days. One `write` token that reported 5,000 collectors kept every other one from the list.
- **Cause:** each limit was shared, and the first callers could take all of it.
- **Fix:** beyond 32 scans, a caller that has none still gets one, up to the limit of whole snapshots (112 without the scope `admin`).
  A token's collectors may use at most as much as remains free of twice the former limits. One token thus keeps its 5,000, the next gets 2,500, and so on.
  From format version 6, a collector's record names its actor, so the next owner of range 0 knows the shares.
- **Rejected:** a fixed share for each token. Most clusters have one token for all collectors, and would have lost capacity.
- **Tests:** `TestScansOfOtherCallersLeaveOneToEachCaller`, `TestOneTokenCannotFillTheListOfCollectors`.
- **Cost:** up to 3.5 times the snapshots for the garbage collector to search, and twice the memory of the list, but only in the cases that were refused before.
- **Limit:** 84 cooperating callers can still take all scans, and 13 tokens the list.
