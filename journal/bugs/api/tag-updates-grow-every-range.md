# Each numbered update of tags with a filter grew every range

**Found by** an independent model tester. The fix for [late attempts of such updates](late-tag-update-selects-again.md) caused it.

**Symptom.** With 16,384 ranges, 300 updates of one Python client raised each later flush from 2.5 to 43 MB, and the heap goals of two nodes from 114 to 1,843 MiB.

**Cause.** Each request stores a closing mark in every range. Its producer was a hash that included the request's number, and each request used a new `Writer`. So each added two marks to each range.

**Fix.** The requests of one client share their closing mark, and a gateway has one `Writer` for all of them.

**Test.** `TestNames/MarksOfTagUpdates`.

**Cost.** An update that arrives after a later filtered one of the same producer now fails as `unavailable`, as a write of points does. Many different producers still add a mark each (S39).
