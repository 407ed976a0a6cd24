# Voters with hung disks counted as a majority

**Found by** a model that read the code, and listed as the known issue S55. A node that paused was sealed although the config store could not commit its takeover.

**Cause.** A direct seal accepts the pings of a majority of the voters in place of a read, and a ping needs no disk.

**Fix.** A member whose probe of its disk has taken over 1.25 s marks its answers, and does not count. A hang is therefore noticed within 1.75 s. A linearizable read still permits the seal.

**Test.** `TestVotersWithHungDisksAreNoMajority`, which was an expected failure. It delays the probes of real members. No run had a hung disk and a paused node.
