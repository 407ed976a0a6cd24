# Continuing in one of two sites

## Problem

With two sites of three members each, every commit is in both, and the loss of either stops writes. The only way on was a restore from the hourly backup, which loses up to an hour.
A power loss from which one machine did not return had the same effect in every layout: four of five members waited, and `status` printed only a 503. The remedy was one file for each coordinator, and then `attest`.

## Options

| Option | Objection |
| --- | --- |
| A restore into a new generation with three replicas | It was the first plan, because it reuses the most. But every server must restart, the returning site's disks must be emptied, and a group cannot change its size, so the return needs a second group with other flags. It also drops what no checkpoint has, such as a setting that was just committed. |
| etcd's `--force-new-cluster` on one survivor | Its source discards the entries beyond the member's own commit index. A follower learns of a commit one message late, so the last committed transaction is exactly such an entry. The model finds that loss. |
| Keep all three survivors as voters, and append the removals to the newest log | The other two still have the old membership until they receive those entries. If the lost site returns just then, it has four votes. |
| Lower the quorum of the open journals | A writer and a sealer that see the change at different times use quorums that do not intersect. The model finds that loss too. |
| Continue in place: one voter that the others join, and fixed voters for each journal | Chosen |

Only the last was built. The others were rejected by reading or by the model, and have no timings.

The chosen design adds no way back. The returning coordinators use the ordinary join, and the returning replicas are replicas that lag. Their disks stay valid, because the history never forked.

## What the models showed

The model of the coordinators has 128,998 states. It finds a lost transaction for each of seven mutants. One was my first draft: it took each log from the reply to the fence.
A fenced member may join the former quorum while the next one is not fenced yet, and then votes again. Hence the second reading.

The model of the exclusions runs the servers' own seal rule for 3 to 6 voters, in up to 96,390 states, and finds a lost record for each of three mutants.

## Measurements

From the start of the command until ten more frames were acknowledged, on four cores of a busy host, with 256 streams at up to 200 frames a second. The later runs of each row were read back; earlier ones stopped at the failures listed below.

| Loss | Time |
| --- | --- |
| One of two sites, killed | 6.1 to 9.3 s in 5 runs |
| One of two sites, paused, and resumed later | 8.4 to 11.6 s in 3 runs |
| One of three sites, one more replica and one more coordinator | 7.7 s |
| One of two sites with its object store, killed, with TLS | 12.5 s until the command ended; not read back |
| Power loss; four of five members return | 6.7 s |

Five of those seconds are waits for servers that do not answer.

## What failed on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| A returning coordinator panicked | Its etcd stopped on learning of its removal, closed its database, and kept its listeners. The next read dereferenced a closed transaction. | A gate ends the requests before the database closes. The member's own periodic read needed the same protection, as a run with the race detector showed. |
| With the gate, the former leader never stopped | The gate waited for renewals of leases, which end only after the database closes | They bypass it, and the wait has a timeout. |
| The command timed out at the fence when a survivor was the leader, and the other site was paused | A leader asks each peer in turn for its version, with a timeout of 9 s, and etcd stops only after that. I took this from its source, and not from a stack trace. | The member shuts down its connections to the peers while it stops. A connection attempt that gets no answer still costs 3 s. |
| A coordinator's status listed five unreachable voters | Its `--etcd` defaults to its own member | The status and the command also ask the voters that etcd lists. |
| A client would never have found the survivor | The routes named only owners, and all of those can be in one site. I found that by reading, after the tests had passed with the URLs of every node. | The routes name three nodes of each site. The test now gives the client one URL, and drains the other site. |

## Later tests on real processes

| Case | Result |
| --- | --- |
| A packet filter between two running sites, with `phasordb collect`. Both reached both object stores | The command took 11 s. The former side acknowledged no import, and every frame was read back after the return. |
| The command was killed after the fence or after the promotion, each also with a coordinator | Repeating it worked, with `--attest` after a restart. One repetition at once reported too few survivors, and the next succeeded. |
| Both sites were promoted, each with its own object store | The one that kept running exported only its own history. The other answered 503 after a restart in isolation, because it waits for the absent coordinators. |
| A majority repeated an interrupted promotion without the promoted coordinator, which returned later | A restarted member joined the outdated one, because only that had a promotion ID, and lost a committed key. A promotion that finds a fence now adds an ID. |
| A paused site resumed, with the race detector at a load average of 170 | Its coordinators exited instead of joining, so a supervisor would have had to restart them. Probably all probes of 500 ms timed out. That is neither confirmed nor changed. |

## Limits

- While one coordinator rejoins, three of the five voters can be in one site. The command then refuses, and a restore is needed.
- Two sides that were both promoted are detected only when they reach each other, or share an object store. Until then, a client that reaches both can write to both.
- The return reopens one journal at a time, so it takes longer with many nodes. Raising the quorum of an open journal would be faster, and needs a joint quorum. It was not built.

## A repeated second step

A full run of the tests found a promoted coordinator that waited for all five others. The step of a promotion stops the server that carries its reply, so a caller can repeat a call that has succeeded.
That restarted the only voter, and after its fence was cleared, it was an ordinary restarted member. The log of the failure was cut off, but sending the call twice makes the test fail too. A repeated call now has no effect.
