# Correcting tags

The first write fixed a stream's tags, and `import --tag` on an existing stream discarded the tag. Only the chosen design was built.

| Option | Verdict |
| --- | --- |
| The last write's tags win | A collector that reconnects would undo each correction. |
| A mutation that replaces all tags | A client must read first, so two concurrent corrections of different tags lose one. |
| A mutation that sets and removes single tags | Chosen. Such changes merge into one map in a delta, and need no read. |

An update of a missing stream creates it. If it were ignored, a later description would receive the changes only when no flush lay between
the two, and a replay could give other tags than the former owner had served. The client checks existence and the limit of 64 tags
before it sends the update, so only concurrent updates can pass that limit. The stored formats accept any count.
The owner cannot enforce the limit, because a delta does not know the stored tags. At first the client refused every update that left a stream
above the limit, even a removal. It now refuses only an update that raises the count.

A subscription that resumes selects by the present tags, so it misses the writes of a stream that has lost its tag since the cursor. Delivering them
would need the former tags of each stream in the catalog for the lifetime of a cursor. That was not built; the cursor resumes such a stream by its name.

The history checker needed no new rule. The recorder maps each tag to a point of a separate stream, whose overwrites are already checked.
