# A pipe left rows in streams without a key

**Found by** an independent reviewer (a model).

**Symptom.** If a second device first appeared after 4 MiB of standard input, the import stopped, and the earlier rows stayed under wrong names.

**Cause.** Only a regular file was checked before it was stored.

**Fix.** A pipe whose layout later rows can disprove is copied to a temporary file, and imported from there.

**Test.** `TestPipeWithALateSecondDeviceYieldsNoRow`.

**Cost.** Such a pipe needs its size in `TMPDIR`, and is stored only after its end. `--wide` and `--key-column` avoid both.
