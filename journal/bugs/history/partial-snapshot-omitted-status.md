# A partial snapshot turned flagged filler into sags

**Found by** an independent tester (a model).

**Symptom.** A snapshot with `--prefix pmu/ --tag unit=V` had a sag to 0 V and no warning, where the live search had a `bad_status` warning and no sag.

**Cause.** The snapshot did not hold the status stream, and a search accepts a stream without one.

**Fix.** `CreateSnapshot`, which every interface calls, adds the status streams to the selection. An existing snapshot cannot get them, so its queries
have the warning `partial_snapshot` if the live data has a status stream that it lacks. A refusal would let a later write make a snapshot unreadable.

**Cost.** The creation first lists the selected streams, and can need every range for that. A selection to which status streams are added is limited to 50,000 streams.

**Test.** `TestQuantities/StatusInPartialSnapshots`.
