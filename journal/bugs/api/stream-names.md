# Streams and status streams were not found by name

**Found by** an independent tester (a model).

**Symptom.** A stream with an ID of its own was empty by name, and such a status stream was ignored. So was the status of a column named `ROCOF [Hz/s]`.

**Cause.** A name was only converted to its derived ID. The prefix of the status stream ended at any slash.

**Fix.** A name without a stream at its derived ID is looked up in the list of streams, and refused if several have it. A deletion refuses such a name,
because its retry could otherwise delete a second stream. The prefix ignores the slash of a quotient. Searching all shorter prefixes was rejected: it can find the status of another device.

**Tests.** `TestQuantityRules/OwnIDs`, `TestQuantityRules/SlashInName`.

**Cost.** A query, subscription or deletion by name has one more request. One with an unknown name, and an analysis without a status stream, needs every range.
