# Names of stations

Stations with one name were numbered by their position in the configuration frame. When a concentrator omitted the first of two,
the second one's 220 V went into the 110 V stream of the first.

| Option | Result |
| --- | --- |
| Put the IDCODE in every name | Needs no state, but renames every stored stream |
| Add the IDCODE only if a name repeats | The name changes when the other station leaves, which is the failing case |
| Record the owners in the spool directory | A second collector, or one with a new disk, does not know them, nor those of stored streams |
| Read the tag `id_code` of the stored `status` stream | Shared by all collectors, and already stored. A token with only the scope `write` cannot read it |

The collector reads the tag, and uses a file if it may not. It describes the numbered names one by one, because a search by prefix
asks every range for each device.

A station that changes its IDCODE cannot be told from another station that takes its name. Both get new streams: two parts of a history
can be joined later, but the points of two stations in one stream cannot be separated.

Channels with one name had the same defect, and have no IDCODE. Their suffix includes their count, as in `VA#1of2`, so adding or removing one
starts new streams. That needs no state, and renames only such channels. Exchanging two of the same name and type remains undetectable.
