# An unconfirmed configuration is assumed, and checked later

The [last section](#the-revised-decision) revises the first decision, which the sections before it describe.

## Problem

A device can change between the configuration frame of a connection and its first data frame. If the change bit clears at that moment, nothing in the data shows it.
Release 0.4.0 asked a second time, and used the first answer if none came. So it could store currents as voltages (W12).

## Options

| Option | Outcome |
| --- | --- |
| Keep the guess, and document it | The window is one frame period at each start, but the result is a silent wrong value |
| Always wait for a second configuration frame | A device that answers once for each connection would need a new connection for every batch |
| Ask over a second connection, while the first stays open | It loses no frame if the device serves two connections. But the answer has no position among the data frames, and a device can move its stream to the new connection. Not built |
| Wait for a second configuration frame, unless the frames around a short break have the same change bit | Chosen |

A device sets the bit for a minute before or after a change. So equal bits on both sides of a shorter break exclude a change, and one reconnection confirms both the old and the new connection.

In the property test of the receiver, 8,401 of 645,213 frames stayed undecoded, against 8,254 of 643,710 before. The new version of that test also kills the collector.

## Costs

- A TCP device that answers once is reconnected once at each start. In a simulation of 20 such devices at 30 Hz, each lost one frame.
- The first frames of a device without commands wait for its next configuration frame, if the first preceded them.
- A device that never repeats its configuration is not stored by default. Several simulators behave so. `trust_first_config` states the assumption that 0.4.0 made for every device.

## L18 stays

A device answers once for each connection. The collector connects, and receives the configuration A and frames with the bit set. After 2 s it reconnects, and receives B and frames with the bit clear.

1. The device sets the bit before a change. The first frames have A, and the change happened at the reconnection.
2. The device sets the bit after a change, for a few seconds. It changed just after it had sent A, so the first frames have B.

The bytes and their times are equal. The second device sets the bit for less than the standard's minute, so a rule on that duration could decide for the first history.
It was not added. The confirmation above also relies on the minute, but only as a second check of a configuration that has just arrived; here the duration would be the only evidence.
Such frames are kept in an `.undecoded` file with both configurations, for an import. The window shrank from about 5 s to 2 s, because the collector no longer tries a stop command first.

## The revised decision

A review rejected the first default. It turned a window of one frame period into the loss of all frames of a device that never repeats its configuration, and of one frame
at each start for a device that answers once. Four of eight scripts that 0.4.0 passed failed. The forced reconnection, and `trust_first_config`, are deleted.

W12 is undecidable. A device sends the configuration A, then frames with a clear bit, and no other configuration frame:

1. It has not changed, and the frames have A.
2. It announced a change with the bit before the collector connected, and changed to a B of the same size just after it had sent A. The frames have B.

The bytes and their times are equal, and the first history is almost always the true one. So the collector stores the frames, as 0.4.0 did, but no longer forgets that it assumed:

| Later evidence | Result |
| --- | --- |
| The next configuration decodes alike, or has another size | The assumption held |
| It differs, CFGCNT shows at most one change, and the bit had an edge meanwhile | The edge was the change, so the assumption held |
| It differs otherwise | The frames are suspect. They are logged and counted, and a copy goes to an `.undecoded` file |

The last row does not prove an error, because a device can change without the bit, or while it is disconnected. So the collector deletes nothing.

The copy is in memory, for 3 minutes. A copy in the held log would survive a restart, but for a device that answers once it would grow without end, and take the spool's space from frames that are in no stream.
Without the copy, the stored values remain, because decoding discards no channel. A restart forgets the assumption.

Frames that a new process restores from a held log are not assumed. They wait for its first configuration frame, which it needs anyway.

The stop command before a reconnection is back, because a device that answers while it is stopped then loses no frame. The window of L18 is about 5 s again.
The review agrees that L18 is undecidable without trusting the duration of the bit. Its test now imports the archived frames as the manual says. Both cases are assumptions in `docs/guarantees.md`.
