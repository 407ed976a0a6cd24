# Incomplete copies of the object store

**Problem.** Nodes ran on a copy that had the newest checkpoint and lacked other objects (known issue L10). Queries then failed with `data_loss`, and after one flush
the nodes refused the complete original. At a new URL they checked only the object of each root, and a restore checked no more.

## What is refused now

| Case | Evidence | Check |
| --- | --- | --- |
| Nodes start at a URL that etcd does not list | The digests in `registry/object-store/` | The oldest node finds every object of the ranges and the snapshots before any node flushes |
| A restore uses a URL at which no node has run | The store lacks the object `location-DIGEST` | It finds every object of the ranges, and reports the others as a problem |

The second case needs an object, because the registry is lost with etcd. Its absence is the evidence, so a copy that omits it is still checked.
An object that lists the former locations was rejected for that reason.

A node's attempts to confirm its store time out after at most 1 minute. A check inside one attempt would never finish on a large store, so it runs in the background.
At 64 concurrent requests of 20 ms, 27 million objects take 2.3 hours (calculated). Running it before the node opens a journal was rejected: every node would repeat it, and no write would be accepted meanwhile.

At first, neither check covered undo logs or truncated objects, and the restore omitted the snapshots. [Both cover them now](../bugs/storage/moved-store-lacks-undo-data.md).

## What no server can tell apart

**At the same URL.** The store `s3://b/p` has the objects O, and object x of range 0 is among them.

1. The nodes stop. A bad sector destroys x. The nodes start.
2. The nodes stop. An operator copies the bucket to a new server, and the copy omits x. The DNS name moves to that server. The nodes start.

In both, etcd, the replicas' disks and every reply of the store are equal: O without x. In the first history the nodes must run, because only a node can repair the range,
and all other ranges must stay available. In the second they should refuse. A check of every object at each start finds x in both, and cannot choose.

**At the first start after an upgrade from a release before 0.4.0,** which recorded no location.

1. The cluster ran on `s3://a`, which has lost x. It is upgraded.
2. The cluster ran on `s3://z`. It is copied to `s3://a` without x, and is upgraded with that URL.

Nothing that was stored names `s3://z`, so the same argument holds.

In both second histories the error is explicit, and the original still has x. Copying x back repairs the range.

## Review

A second reading confirmed both pairs. The server's identity is no evidence either: a store behind one DNS name can legitimately change its addresses, its certificate and the entity tags of its objects.
The remainder is therefore an assumption in `docs/guarantees.md`, and `TestIncompleteCopy` tests it as documented behavior.
