# Tokens for one substation, revocation without files, and sign-in

## Problem

A utility that tried the store could not give a contractor one substation. Every token applied to all streams and never expired,
a revocation meant copying a file to 64 or more servers, reads left no trace, and the page knew no identity provider.

## Where prefixes are enforced

Queries carry only IDs, and an ID does not reveal its name. So only the owner of a stream can decide.

| Option | Result |
| --- | --- |
| The gateway checks the parameters | Not built. It misses gRPC, `id=`, `NAME@UUID`, quantities and the tag `status_stream`, and each new parameter is a new leak. |
| A wrapper around the query service describes the targets first, and replaces the hidden ones | Not built. It needs a second read barrier, and an analysis reads status streams on the same node without passing it. |
| The owner replaces the state of a hidden stream with an empty one, in the snapshot that the query then reads | Chosen. Every kind of query, present or future, then treats it as absent. An absent stream gets the same empty state, so no error differs. |

The guard computes the prefixes of a request from its route and the caller's grants, and they travel in the header that already named the caller between servers.
A route is closed to such a caller until the table marks it as `filtered`, also when a gateway calls it. The first design applied that to every delegated call,
which would have refused an owner's reads of its journal during a takeover. Routes that only servers can call are therefore exempt.

A write states both a name and an ID, and only the ID selects the stream. Looking up the stored name would put a read on the write path, and would reveal
whether a stream exists. So a token with prefixes changes only streams whose IDs derive from their names. That is checked once for each layout and kind,
and each later mutation tests one bit. The price is that such a token cannot write to a stream with its own ID.

A prefix always ends in a separator. Plain string prefixes would make `grid/sub7` include `grid/sub70`, and a grant of one channel would hide its
device's status stream, so its windows would silently include flagged samples.

A node of 0.4.0 ignores the header, and unknown fields of a token. So prefixes work only from format version 5, a tokens file lists
limited tokens under a key that 0.4.0 does not read, and an aggregator sends their scopes in a new field. With a real 0.4.0 cluster during an upgrade, its
node answered 401, the upgraded node 503, and both gave filtered results after the finalization.

### Cost

The CPU time of one node with TLS, one replica and one client on three shared cores, in three alternating rounds. Frames have 20 channels, from 200 devices.
The token with prefixes had three, of which the last matched.

| µs for each | Before | Token without prefixes | Token with prefixes |
| --- | --- | --- | --- |
| Frame (300,000) | 5.31, 4.28, 4.72 | 4.46, 4.01, 4.70 | 4.62, 4.18, 4.92 |
| HTTP write of one point (1,500) | 580, 430, 473 | 479, 444, 467 | 437, 436, 453 |
| Raw query of 121 points (1,500) | 392, 400, 439 | 389, 386, 382 | 412, 449, 448 |

The differences between writes are within those between rounds. Prefixes add 6 to 17% to a small query, which then reads the stream's metadata.

### A wrong guess

A refusal ends the producer's session with that node, and fails all of its pending writes there. That was harmless while a token lacked a scope for everything.
With prefixes, one misnamed device would fail the writes of the others at each retry of its claim. Failing only the refused mutation costs a round trip
and a resent window for each one, which is quadratic for an import under the wrong prefix. So the collector claims through separate writers after its first refusal.

## Where tokens are stored

| Option | Result |
| --- | --- |
| The object store | Not built. Replicas and coordinators have no access to it, and every node would poll. |
| Signed tokens | Not built. Revocation needs a shared list anyway, and every node would hold the signing key. |
| One key of the config store | Chosen. Every server already mirrors it and keeps that copy without a quorum, and checkpoints cover it. |

A revoked digest stays in the record forever. That makes both calls idempotent without tickets, revokes tokens of the files too, and lets a restore take the
union of all states that it finds. A revocation returns only after a checkpoint, so only a restore that accepts a loss can miss one, and it says so.
Revoking all tokens in that case was rejected, because it would stop every collector right after a disaster.

## Exports

An audited change waits for the object store. A read must not, and one object for each query would make the log unreadable. So a node stores the first
export at once and later ones in batches, at most one object a minute in the steady state. The owners record gRPC reads themselves, because a client
that reports its own export can omit that.

## Sign-in

A node verifies the provider's ID token on each request, and keeps no session. Exchanging it for a token of the cluster would write to the config store at
each sign-in, and fail without a quorum. The node redeems the code for the page, which keeps `connect-src 'self'` and needs no CORS at the provider.
Each group keeps its own grant, because the union of scopes and prefixes would let `read` of everything and `write` of one substation write everywhere.

## The test

`test/securitytest` records the replies of every filtered route before and after other streams are created, and requires that they are equal, and that an
administrator's differ. It fails for a filtered route without a probe. With the owner's checks of queries, subscriptions and derived IDs removed, 27 of its subtests failed.
