# Python did not check the unit of a stream without points

**Found by** an independent tester (a model).

**Symptom.** After the deletion of all points of a stream in V, a correction in kV was stored as volts.

**Cause.** The query `streams` fails for an unknown ID, so the client asked only for the streams that have a latest point.

**Fix.** With `unknown=omit`, that query returns the streams that exist, and the client needs no other. The scripted server of `test_unit_that_was_written_needs_no_further_query` has the new reply.

**Test.** `test_unit_of_a_stream_without_points_is_checked`.
