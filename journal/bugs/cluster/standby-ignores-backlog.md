# A site stayed the standby while the other fell behind

**Found by** an independent model tester, with `grid` on 68 machines.

**Symptom.** At 96 M points/s, the nodes of one site accepted 84 to 90 M, and their longest write grew by 0.5 to 0.9 s each second. The other site used 12% of its CPU time, and owned almost no range.

**Cause.** The rule compared the accepted points with a nominal capacity. A node that falls behind accepts only its real capacity, so on slower machines the rule could never apply.
A lower threshold had already covered that run, but not slower machines.

**Fix.** Each node counts the points of live producers whose frames are 1 s older than is normal for their session. If those are a sixteenth of all points for 5 s, no site is the standby.
That lasts for 10 minutes after the backlog, and twice as long after each repetition, because nothing shows beforehand that the preferred sites would now keep up.

| Rejected signal | Reason |
| --- | --- |
| The time of a write in its node | Flow control bounds it. The backlog is in the producer |
| The backlog that a client reports | An import always has one, and earlier clients report nothing |
| The offered rate, against the nominal capacity | It still assumes the speed of the machines |

**Tests.** `TestStandbyIsUsedWhileTheOtherSitesFallBehind` and `TestLoadCountsThePointsOfProducersThatAreBehind`.

**Cost.** One field in a node's status. Producers with a slow link of their own also end the standby, if they have a sixteenth of the points. Writes then take the round trip to the farther site.
