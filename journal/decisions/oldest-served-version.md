# Serve only format version 4 and later

## Problem

Servers ran at format versions 2, 3 and 4, and each fix that stored something new was absent until an operator ran `finalize`. Fifteen of the
76 known issues of 0.4.0 began with "before `finalize`", "at format version 2" or "an earlier release". Nothing made anybody finalize, and the code
had 25 gates, with an old encoder behind several of them.

## Decision

1. A starting server raises an older cluster to version 4, once no older server answers. Version 1 had already ended that way. Every decoder stays.
2. What cannot be right with older programs or data is refused.
3. A cluster finalizes by itself, so the time at an older version is bounded.

| Case | How it is recognized | Result |
| --- | --- | --- |
| A write of an older client | Its hello lacks `numbers_mutations` | A retryable refusal |
| Its snapshot, backup or setting | The call has no ticket | A retryable refusal |
| An older coordinator that joins | It first writes the key `/phasordb/rejoin`, which 0.4.0 does not | The etcd members refuse that write |
| A selection by tag meets a deletion without recorded tags | The catalog has no record of it, or a wildcard | `not_found` |
| A cursor by tag from version 1 or 2 | The migration stores the sum of all epochs, and the cursor's stamp is not above it | `not_found` |
| A catalog with one copy | The flags of its root | Its owner rewrites it, and the status has `migration_incomplete` until then |

## Options that lost

- **A protocol version in every request.** Clients of 0.4.0 send none either, and must keep working. The two marks above already separate them from older ones.
  Queries have no such mark, so older clients can still read.
- **A credential for etcd's membership API.** Coordinators of 0.4.0 lack it too, so it could apply only from version 5, and the member would have to decode
  the cluster's record. The old key needs no state. Its cost: if all other coordinators already run the new binary, an older one cannot return even before the migration.
- **Expire every cursor at the migration.** A cursor by ID or name needs no tags, and the compatibility fixtures require that it continues.
- **Recover the tags of an old deletion from the undo log,** as 0.4.0 did in about 50 lines. That worked only for marked deletions within the undo period, and
  otherwise reported the deletion to every subscriber by tag. The refusal replaces both. It also applies after a repair that lost a stream's identity, and to
  a deleted stream with more tags than a range records, because the catalog has the same wildcard for those.
- **Restart the hour at every lost probe.** A probe has 500 ms, and a large cluster would rarely have 360 complete rounds in a row. The hour restarts only for an
  older server, or for a silent one that has not been seen upgraded. A silent server still blocks the finalization itself.
- **A separate key for the hold.** In the cluster's record, the guard of every transaction already orders the hold and the finalization, and 0.4.0 keeps the field.

The clock only chooses the moment. A finalization is safe at any moment, because an older server fails its next transaction and stops.

## Wrong guesses

- The property tests of the trees were believed to cover the format that servers write. They flushed at version 3, without second copies, and 16 of them failed
  once the gates were gone. Most expected that one damaged copy loses data, and none found a fault of the servers. They now run at the served format,
  and get their version 1 input from a test-only encoder.
- `node/query/search.go` looked like code for old Go clients. The manual of 0.4.0 promises it to gRPC clients, so it stays.
- `cluster/unchanged_records.go` stays too. A node's partial state has no version vector, and neither has a replica's checkpoint at the first start after a migration.

## Size

Removing the gates deleted 278 lines of product code, and added 88. Four gates remain, for the migration and for old backups and disks.
The refusals deleted 166 lines, and added 169. The automatic finalization and the rest of the migration added 257, and deleted 38.
The estimate of 500 to 900 fewer lines was wrong: the decoders stay, and they are most of the code for old formats.

## What a migration cannot repair

A loss that happened under an older version stays lost. A cursor by tag from before a finalization by 0.4.0 can also still miss a tag that
version 2 did not record, because that finalization stored no epoch sum. The upgrade steps say to start such subscriptions again.

No server can recognize that cursor. In both of these histories, f6df7a1 created the cluster, a subscriber to `bay=1` holds a cursor with the stamp s, and the stream ends with `bay=2`:

1. After s, the stream is written with `bay=1`, tagged `bay=2`, and flushed by f6df7a1. Then 0.4.0 finalizes, and flushes the range again. The right reply has the stream's points.
2. Release 0.4.0 finalizes before s. The stream is written with `bay=2` and flushed, and the range is flushed again. The right reply has none.

The catalogs have the same marks and no former tag, and 0.4.0 stores the time of a finalization neither in etcd nor in the audit log. A refusal would have to include the second
history, and so every cursor by tag of 0.4.0, whose manual promises that it continues. The case is therefore an assumption.

An independent review agreed, from the two histories and without running f6df7a1. The tag was lost before this release started, and 0.4.0 gives the same reply.
What cannot be decided is which cursors are affected. To refuse all of them remains possible, and would end correct subscriptions in every upgrade.

## Independent review

A cluster of 0.4.0 with nine servers was upgraded, rolled back, upgraded again, finalized and restored, with kills in the mixed state and directly after the finalization.
Its collector, subscriber, Python package, Go client and history checker ran throughout. The collector's 28,180 frames were all read back, and the subscriber received each.
Data backups from before and after the upgrade opened. Two collectors of 8e01133 spooled through a migration, and lost no frame when 0.4.0 and the new release took their spools.

| Finding | Change |
| --- | --- |
| A restore dropped the hold and the epoch sum, because it builds its state field by field | It takes both from its base, by the function that every rise of the version uses |
| The `ticket.proto` of 0.4.0 permits a call without a ticket, and gRPC clients were refused | Only the User-Agent of the released Go clients, `connect-go/`, is refused |
| Results called a stream `a::b` of 0.4.0 `a::b@UUID`, so a Python program failed with `KeyError` from the first upgraded node on | A former name that resolves to its stream has no suffix |
| A deletion recorded 32 tags exactly. With more, it reached the subscribers of other values, and with 64 it expired their cursors | It records 97, so that all tags and the name fit |
| A line protocol request that created a name with `::` during the finalization was refused for 30 s, and stalled the shared `Writer` of its gateway | The `Writer` cancels such a write once the names are listed |
| `finalize` did not end a hold that was set at the newest version | It does |

These stay:

- A client of the write stream that leaves `numbers_mutations` false sends the same bytes as 8e01133, and its retries have the same fault. The refusal names the field.
- A cursor by tag expires after a repair that lost a stream's identity. The alternative is a guess about that stream's tags.
- A list holds its slot during the read barrier. That barrier is common to all lists of the node, and the other order held a snapshot for each waiting list.
- The `restore` of 0.4.0 ignores the chain. With coordinators of 0.4.0, no replica and `--accept-data-loss`, it restored the last checkpoint of version 4, and reported a loss.
