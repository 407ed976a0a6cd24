# A phasor name read only the polar form

**Found by** an independent tester (a model).

**Symptom.** After a device had changed its format, a sag in its rectangular period was missing.

**Cause.** The compiler stopped at the first pair of streams that existed.

**Fix.** It compiles both pairs, and either suffices for a point.

**Tests.** `TestQuantityRules/BothPhasorForms`.

**Cost.** Such a phasor reads four streams.
