# The Python client mixed units, and rounded large decimals

**Found by** an independent tester (a model), by reading. The tests reproduce both.

**Symptom.** A table with the unit kV entered a stream of V without an error. The decimal 2^53 + 1 was rounded, although that integer is an error.

**Cause.** Tags apply only to new streams, and nothing compared them. Decimals are cast through their text, which has no check of the range.

**Fix.** A stated unit is compared with that of the existing stream before the first request. A decimal beyond 2^53 is an error.

**Tests.** `test_unit_other_than_that_of_the_stream_is_refused`, `test_decimal_beyond_the_exact_integers_is_refused`.

**Cost.** A write that states a unit has two more queries for each 1,000 streams, and fails if they do. Without the scope `read`, or for a stream without points, there is no check.
