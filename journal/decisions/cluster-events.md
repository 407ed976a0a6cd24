# The history of cluster events

## Problem

The web page inferred a finished takeover from each journal that was missing from the next status. A reload lost that list,
it had neither times nor causes, and a node that drained looked like one that crashed. A takeover is a write stall, so
recording it must add no round trip to it.

## Options

Only the last one was built. The others were rejected by reasoning, without measurements.

| Option | Assessment |
| --- | --- |
| The browser's storage | It has only what happened while a page was open. |
| An event key in the takeover's transaction | It is exact, but enlarges the request on which writes wait, and needs pruning. |
| The memory of each node | A restart loses it, and nodes give different answers. |
| The leader derives events from its mirror | It misses the most interesting failure, that of a rack with the leader in it. |
| Every coordinator derives them, and writes later | Chosen. No transaction of the protocol changes. |

## Design

The state already has the causes. A failure writes a quarantine with its reason, a drain marks the journal, and a handoff is a
transfer with a lower revision than the seal of its source. Each coordinator compares successive states. Once a second, unless a seal
is in progress or a range lacks an owner, it adds its events to one key by compare-and-swap. That key has the last revision that it covers, so
the other coordinators find nothing to add. It is under `registry/`, which no mirror watches and the status already reads.

A returning node takes ranges from up to 63 others, which would fill a third of the 200 entries. Consecutive handoffs are therefore merged.

## Corrections

Waiting for the end of a takeover lost exactly the events of a blocked one, if the coordinators restarted meanwhile. An event now waits for at most three
intervals. A failure takes its time from its quarantine, so a restarted coordinator can derive it again, and that time identifies a duplicate.

No change of the state reveals a failed replica or coordinator, so each coordinator probes them every 2 s. We first probed the config store members.
The unit test passed and a real cluster recorded nothing, because a coordinator dials only its own member. It now learns the others from their leases.

## Costs

A node that fails without ranges gets no quarantine, so its event has no specific cause, and is lost if all coordinators stop first.
A failure during an outage of all coordinators has the time of its seal. The write stall was not measured for this change alone.
