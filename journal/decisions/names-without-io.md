# Resolve names without I/O, and derive keyed IDs by inverting the range hash

## Problem

Five known issues had one cause: a stream's identity depended on mutable data in other ranges.

- A name without a stream was searched in every range, in case a stream had it with an ID of its own. A write could not afford that search, so it created a second
  stream that hid the first (W20). Any unavailable range blocked unknown names, and every analysis without a status stream (S26).
- InfluxDB organizations claimed streams through a tag, with a cache for outages. Two could still overwrite each other (L19), or split a series (W21).
- An update of tags promised all or nothing across owners, without a transaction (W22).

Each had an expected-failure test. Placement keys also change how a name becomes an ID, so both changes share one migration.

## The ID of a keyed name

| Option | Result |
| --- | --- |
| Put the key's hash and check bits in the ID, and give `RangeOf` a special case | Not built. A stored ID that looks keyed would move to another range, so routes would need a list of exceptions. Clients of 0.4.0 would route keyed IDs wrongly. |
| Choose the last 8 bytes so that the existing hash gives the key's range | Chosen. The inverse of xxhash64 for 16 bytes is 7 lines. No ID moves, and the command of 0.4.0 reads a keyed stream. |

A keyed ID takes 591 ns and a plain one 276 ns (`BenchmarkIDFromName`, one run on a busy machine). The ID has about 90 bits of its name instead of 122, because the hash fixes 32.

## Names that 0.4.0 stored

`a::b` and `x@UUID` now resolve to other IDs than those under which they are stored. Telegraf produces such names without being asked, as in `host=::1`.

| Option | Result |
| --- | --- |
| Only list them as `NAME@UUID` | Their writers would silently start second streams. |
| Ask for the literal ID at each first write | Every keyed stream would depend on another range and on the object store, for ever. |
| Record the keys that are in use, and refuse them | Small, but it stops a working Telegraf, and refuses new names with the same key. |
| Record a hash of each name once, and send that with the routes | Chosen. Those names keep their IDs, at 8 bytes each. The lookup of the second option remains only until the record exists. |

The record is complete only if no former name is created after its range was listed. The first design let the owner check when a connection defines a layout.
That misses a layout that is defined before the finalization and first used after the listing, so the check moved under the sequencer's mutex, and the listing waits for accepted writes.
`TestFormerNames` in `test/modelcheck` has that mutant and three others. The model was written after the code, and found no further fault.

The record first had the UUID of a former name `x@UUID`. The listed name of another stream with that ID then resolved to a literal ID without points, so it now has the hash of the whole name.

The refusal of an old client is retryable. A permanent one fails all of its pending writes to that node, which a collector of 0.4.0 would not send again.

## What the suffix made possible

Parsing `@UUID` opened three new ways to overwrite data, which the first design had missed:

- A program that calls its streams `temperature@DEVICE` and `humidity@DEVICE` would merge them. A `Writer` now compares such a name with the stored one, once for each name.
- An import of an export under a prefix would write to the original streams. It now removes the suffix.
- A line protocol field that ends in `@UUID` would be one stream for all series. Its `@` is now encoded.

## What was not deleted

- Streams with their own IDs still search for their status streams. Refusing their analyses instead would have broken every search of a fleet that has one such stream.
  Other streams search only in a cluster in which 0.4.0 stored such a status stream.
- Nodes still honour `only_adds_tags`, because gateways of 0.4.0 rely on it during a rolling upgrade.

## InfluxDB

Names now start with `org=ORG/`, unless a flag names the bucket's one organization without it. Either default is wrong for an upgraded cluster: with the prefix a Telegraf silently
starts new streams, and without it two organizations overwrite each other. So a cluster that has stored the tag `influx_org` refuses an unconfigured organization with 503, and Telegraf keeps its buffer.
Giving each bucket to its first organization through the config store would need no flag, but makes a first write depend on that store.

Refusing every string that spans lines would have been the shortest fix of L20, but would drop each batch that has a stack trace. A body is refused only if a line within a string could be an entry.

## Tags

An owner's refusal fails all updates on its connection. So the client describes those streams again, keeps the failure of each that is deleted or full, and resends the others.

A comparison such as `kv>=230` was read as the key `kv>`. Nodes now evaluate comparisons, and confirm that in their response. Subscriptions and `changes` refuse them, because the history of tags supports only equality.

## Independent review

| Finding | Change |
| --- | --- |
| Concurrent first writes of `temperature@U` and `humidity@U` were both acknowledged in the first round of a test. Two `StreamSet`s of one `Writer` needed no race, and stayed merged, because each checks its names once. | The client creates a missing stream, and then compares its stored name. That adds a commit and a lookup to the first write. A check by the owner would make its sequencer read metadata. |
| Without the scope `read`, the check was skipped. | Such a name is refused. `NAME` with an ID needs no check. |
| `NAME` of a stream with its own ID read as empty before the finalization, beyond 32,768 such streams, and if it contained `::`. A deletion by that name reported success. | One flag replaces those fingerprints. A cluster with the flag searches for missing names, as 0.4.0 did, and refuses them. |
| The pattern of a possible entry matched `retrying now",host="a"` and `level=info msg=ready`. Telegraf discards the whole batch of such a valid string. | The first field must have a valid key, and a value that can give a point or lead to a string. The decoder agreed on 3 million random lines, after it had shown that a malformed value can precede a string. |

These passed without a change: line protocol that creates names with `::` during a rolling upgrade, 32,771 former names, a restore and a data backup
of the record, and a partly failed update of tags over HTTP, also with `Phasordb-Attempt`.

Three findings stay open:

- W25, a status stream that alone has its own ID. Setting the record's flag at its first write would make that write depend on the config store, and searching always would bring S26 back.
- W26, a read by the literal ID of a keyed name. That ID is in another range than the stream, so a refusal needs a search of all ranges for each unknown ID.
- S35, damaged metadata during the listing. To accept a former name meanwhile, its owner would have to read whether that stream exists.

[A later entry](own-status-streams-and-literal-ids.md) narrows W25, and makes W26 an assumption.

## Lines

| Part | Before | After |
| --- | --- | --- |
| Organizations and their cache | 294 | 64 |
| Quotes in line protocol | 105 | 74 |
| The search for names, and `export/selection.go` | 332 | 280 |
| The three forms of names | 0 | 125 |
| Former names: the record, its listing and the client's checks | 0 | 569 |
| Comparisons of tags | 0 | 102 |

The total grew. The former names cost more than the design removed, and they stay for as long as data of 0.4.0 must open.
