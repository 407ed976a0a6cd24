# Telling the object store from its copy

## Problem

A node accepted any store with a checkpoint of its cluster. A replicated bucket has one. A node on such a copy joined, flushed there, and
released its journal, after which no other node could read those ranges. If the store was down at the start, the node checked nothing.

## Options

| Option | Objection |
| --- | --- |
| Store the URL in etcd | One path can be two directories on two machines, and two URLs can be one bucket. A migration would need an override. |
| Store a random ID in the bucket | The copy has it too. |
| Check that the newest roots exist | A fresh copy passes. It is kept for the case that no other node runs. |
| Write a new object, and ask a running node to read it | Chosen. No earlier copy can have that object. |

The first design ran the probe before the node opened its journal. Then no node could start during an outage of the object store, although
the cluster accepts writes for minutes without it. Now the probe gates only writes to the store. An early, inconclusive attempt still keeps a
misconfigured node from receiving ranges at each of its restarts.

## Who is first

When all nodes start together, none is confirmed. The oldest open journal decides, after every other node has answered "not confirmed".
One of those could still have a confirmation in flight from a node that was sealed since. So a node answers only once its own mirror shows
the asker as the oldest, and accepts a confirmation only from a journal that is open in its mirror. This needs no key in etcd.

If the oldest node alone cannot reach the store, all others would wait for it. Their requests prove that they can write, so it gives up its journal.

## An outdated copy or a damaged store

Both lack an object, but a node must start on a damaged store, or nothing can repair it. The store's own checkpoint separates them: a copy has
everything that its checkpoint refers to, and lacks only later roots. So only the roots of about the last 10 s are checked, which also keeps the start short.

## Remaining limit

With replication in both directions that is faster than one request, a copy passes the probe. It then also receives every flush.
