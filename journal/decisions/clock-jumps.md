# A device whose clock goes back

## Problem

The last write wins, so such a device overwrote its own history. An overwrite cannot be undone.

## Options

| Option | Why it was rejected |
| --- | --- |
| Drop the repeated frames | They can be the right ones, after a fast clock is corrected |
| Add a nanosecond to their times | Every aggregate would mix two recordings |
| Read the cluster before each late write | It needs the scope `read`, and a reachable cluster |
| Divert each frame below the highest time so far | One timestamp in the year 2036 would divert the device until then. Reordered datagrams would be diverted too. |

The collector keeps the intervals that a device has used, and diverts only the frames within them, to separate streams. The spool already stores a device name
with each batch, so its format is unchanged. A hash of the last 256 frames tells a duplicated datagram from a repeated time. Only this option was built.

Lost frames and wrong timestamps each add an interval, so there is a limit of 64. Merging the two oldest would, after 64 timestamps in the future, cover the
times that the device is about to send. Removing the two closest bounds fills a short gap or forgets a short interval instead.

`BenchmarkCollect` with 250 devices, in two alternating runs, used 0.51 to 0.53 cores and 84 to 85 MiB before, and 0.47 cores and 89 to 90 MiB after.
The client changed between the two versions too.

## Limits

[A later fix](../bugs/collector/collector-overwrites-after-clock-step.md) changed the limit of 64 intervals and removed the overwrites below.

A killed collector forgets up to a second of used times. Two collectors of one device can number an overlap differently if only one of them saw the first recording.
A stopped clock keeps nine of its frames; the others are counted as overwriting.
