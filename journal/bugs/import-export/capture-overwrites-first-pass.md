# The import of a capture replaced frames that a collector had stored

**Found by** an independent tester (a model).

**Symptom.** A device's clock stepped back, and the collector kept both passes. A capture that began after the step replaced 100 of 300 frames, without a warning.

**Cause.** The import diverted only the times that its own file repeats, and did not read the stored points.

**Fix.** The runs of a capture are compared with the stored points before each batch, and another value stops the import. Diverting such frames would be a guess, because the capture can also be of another device. The comparison is not atomic with the write, so it does not cover frames that a collector still has in its spool.

**Test.** `TestRecordedRunReplacesNoOtherValue`, `TestRunsOfACaptureAreRecorded`.
