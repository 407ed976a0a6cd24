# A partial snapshot lacked the other part of a rectangular phasor

**Found by** a developer (a model), from an unchecked lead.

**Symptom.** In a snapshot of only `NAME.real`, `rate` erased a rotating phasor that the same query of the live data kept.

**Cause.** Resampling needs both parts to see the rotation.

**Fix.** The client adds the other part to the selection, as it does status streams. Existing snapshots, and those of earlier clients, still lack it.

**Test.** `TestOtherPartOfARectangularPhasorIsListed`.
