# Streams with placement keys lost their status streams

**Found by** an independent model tester.

**Symptom.** After an import of `pmu1::F` and `pmu1::status` under `north::`, statistics included the flagged samples without a warning. So did those of `site/pmu1::VA` beside `site/status`.

**Cause.** Only the first `::` of a name could end the prefix of a device. A keyed stream looked for no name outside its key, so that it needs only its own range.

**Fix.** Each `::` can end that prefix, longest first. This is in the one resolver, so it also applies to streams that are already stored, which a tag from the import would not.
A status stream beside the key is a possible one, as `site/status` is for `site/pmu1/VA`: if it flags samples, the query is refused or has a warning until `status_stream` is set.

**Test.** `TestQuantityRules/StatusStreamsOfKeys`.

**Cost.** A stream without a status stream whose key has a slash needs the ranges of five more names. The tag `status_stream=none` avoids that. A key without a slash still needs only its range.
