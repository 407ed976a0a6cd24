# A layout that returns has a generation

## Problem

Unnamed channels, channels with one name, and equal stations have only their order. If a device goes from two of them to one and back to two, nothing says that those are the former two.
Independent model testers showed streams that had 400 kV and then 220 kV. The third configuration can have the bytes of the first, redundant collectors must agree on the names, and a backlog or a capture presents old configurations late.

## Options

| Option | Outcome |
| --- | --- |
| A hash of CFGCNT | The former design, for unnamed channels only. It misses a device that keeps its count, and a new spool directory after a further change of the count returned to the first streams |
| A counter in the order of resolution | Rejected without building it. The sender has one target for equal schemas, and resolves a backlog again after a restart |
| The time of each process's first frame in the schema | Built. Live frames after a restart had another schema than their backlog, and waited for it |
| A saved time in the schema, and CFGCNT to select another collector's generation | Built in 2d1fa27b. A lagging collector of a device with a constant count mixed two periods |
| The time of the generation's first stored frame as a tag | Built in 93083d8e. The capture of a gap before that frame, or a wrong clock, took the former streams |
| The CFGCNT of the layout in between as a tag, or for a constant count its start | Chosen |
| The existence of a layout's streams as the sign of a use before the collector's history | Rejected without building it. It also fits another collector that was a moment earlier |
| The time of their first point as that sign | Rejected without building it. It needs the scope `read`, and retention changes it |
| The tag `layout_time` as that sign | Chosen |
| A lookup of later generations at each start | Rejected without building it. It would help a collector that was down during a change, but every restart would need the metadata of each device with a digital word |

The first configuration of a device has no time in its schema, so a device that never changes has the spool records of 0.5.0. The [bug's entry](../bugs/collector/returning-layout-continues-former-streams.md) has the costs and the tests.
