# One switched-off line broke or merged the events of a fleet

**Found by** an independent model tester, on the web page.

**Symptom.** With a line at 3 or 4 V, the whole search failed with `cannot tell which is normal`. With 0 V, two sags of 0.5 s were one event of minutes.

**Cause.** An ambiguous base of one stream refused the query. An excursion of any length joined all that overlap it.

**Fix.** A stream whose median and edge differ more than tenfold, and that lacks the tag `nominal`, is left out with the warning `not_evaluated`. Its higher level cannot serve as the base, because unflagged filler or a fault current looks the same.
An excursion of over 3 s below a tenth of its base forms an event only with such excursions that start with it. Other long excursions still join by overlap, because a limit would split one frequency event by the durations of its sensors.

**Test.** `TestQuantityRules/SwitchedOffLines`.

**Cost.** Events can overlap in time.
