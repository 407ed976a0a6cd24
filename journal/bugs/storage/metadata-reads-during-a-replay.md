# Each read of a stream's metadata read the identities of its whole replaying range

**Found by** an independent tester (a model), who killed a node during a large update of tags.

**Symptom.** With 40,000 unflushed streams on three nodes, one node killed and a slow object store, an update of one tag failed after 61 s, and the servers used 178 s of CPU time.

**Cause.** A replica sends the identities of a pending slice only for the whole range, and the reader of each stream requested them again.
That was quadratic in `Describe`, in the owner's check of an update of tags, and in a subscription's selection of streams.

**Fix.** The streams of one view share one read, of which the view keeps only its own streams. The same update then took 19 s on a busy host. Each figure is one run.
Each call still reads the identities of all of its replaying ranges once.

**Test.** `TestCheckOfTagsReadsAPendingSliceOnce`.
