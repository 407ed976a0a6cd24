# The times of a COMTRADE channel omitted its skew

**Found by** an independent reviewer (a model).

**Symptom.** A channel with a skew of 800 µs was stored 800 µs early, which is 14.4° at 50 Hz.

**Cause.** The skew became only a tag and a warning, so that the channels would join.

**Fix.** The times include the skew. A stream of an earlier import has the tag `skew_us`, and refuses such a channel, whose points it would otherwise hold twice. The first two releases set no tag, as another tester showed, so a stored point at a time without the skew is refused too. That check omits a skew that is a multiple of the period, with which it refused adjacent records, as a third tester showed, and a fourth for a fractional period; the new points then replace the old ones, except the first few. An earlier `import` cannot be made to check that.

**Test.** `TestTimesOfAChannelIncludeItsSkew`, `TestSkewedRunDoesNotDuplicatePointsWithoutTheSkew` and `TestRunWithAnotherScaleThanItsStreamIsRejected`.

**Cost.** Channels with different skews join only with a tolerance, which `import` prints.
