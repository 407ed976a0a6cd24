# An invalid `org` got a retryable error

**Found by** an independent tester (a model), in the unreleased fix of [untagged streams](influx-untagged-stream-has-no-owner.md).

**Symptom.** A write to a stream without the tag `influx_org`, with an `org` that cannot be a tag's value, got 503. Its client would repeat it without end.

**Cause.** Every failure to set the tag counted as a lost race.

**Fix.** The value is validated first.

**Test.** `TestOrganizationThatCannotBeATagIsInvalid`.
