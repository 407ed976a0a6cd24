# `write_frame` stored the NaN of Arrow-backed columns, and rounded decimals wrongly

**Found by** an independent tester (a model).

**Symptom.** 500 of 500 NaN cells overwrote stored values without `keep_nan`. 144 of 1,000 decimals were not the nearest float64.

**Cause.** `from_pandas` has no effect on an extension array. The cast of Arrow from a decimal to a float is inexact.

**Fix.** NaN is replaced by null after the conversion, and decimals are cast through their text.

**Test.** `test_nan_of_an_arrow_column_is_absent` and `test_decimal_becomes_the_nearest_float`.

**Cost.** One more pass over the columns of a frame with mixed types.
