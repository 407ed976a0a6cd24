# Stations and channels that only their order identifies continued each other's streams

**Found by** independent model testers.

| Trigger | Cause |
| --- | --- |
| A station is inserted before one with the same name and IDCODE | No stream recorded how many such stations there were |
| Of two equal stations, or two channels with one name, the first is removed, and later another is appended | Their names depended only on the present count |
| Unnamed channels return to former positions, and the device keeps its CFGCNT, or a collector with a new directory meets a later CFGCNT | Only a hash of CFGCNT told the return from the first use |

**Fix.** The status stream of an equal station records their number at its creation, and the plain names apply only while all of those agree.
For all three kinds, a layout that returns after another now has the next *generation*, and so other streams. That replaces the hash of CFGCNT.

A return can have the bytes of the first configuration, and a backlog resolves old configurations late. So the collector notes when a layout begins, puts that time into the schema of its frames, and keeps the periods of each group.
A collector that meets a new layout or CFGCNT looks for the streams of later generations. It takes those whose tag `layout_start`, the CFGCNT or else the start of the layout in between, precedes its own configuration.

**Failed attempts.** The first version took the time from the first frame of each process. After a restart, the live frames then had another schema than their backlog, and waited for all of it. `TestLiveFramesPrecedeTheBacklog` showed that. The time is now saved, and stays while the layouts do.
The second selected a stored generation by CFGCNT. An independent model tester showed that a lagging collector of a device with a constant count then mixed two periods.
The third selected it only by the time of the generation's first stored frame. Another tester showed that the capture of a gap before that frame, or a wrong clock, then took the former streams.

**Cost.** The file `layouts.json`. A device that alternates between two layouts gets new streams each time. An inserted station leaves an empty stream `PMU#2/status` as the record.
A collector of 0.5.0 that sends the spool of a later one gives new streams the tag `configuration_start`.

**What remains.** A collector that receives no configuration in between sees the same bytes as without any change, apart from CFGCNT, which unrelated changes raise too. That is the case of an exchange of two equal channels.
With a constant CFGCNT, a wrong clock can still select another generation.
A collector whose history begins between two uses of a layout has [its own entry](history-begins-between-two-uses-of-a-layout.md).

**Tests.** `TestReturningLayoutGetsOtherStreams`, `TestLayoutThatReturnsDuringAnOutageGetsOtherStreams`, `TestInsertedEqualStationContinuesNoStreams`, `TestEqualStationsOfAnEarlierReleaseKeepTheirStreams`, `TestCapturesAndBacklogsSelectTheGenerationOfTheirTime`, `TestGenerationIsFoundBeforeItsFirstStoredFrame`.
