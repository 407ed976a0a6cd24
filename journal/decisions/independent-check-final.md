# The check of records after the last fix

An independent model tester wrote a load script and a checker for the promises of the core. It ran on real processes at `5b5bf6e5`, after the last change of the product's code, with three seeds. None had a violation.

| Part | Faults |
| --- | --- |
| Three members, TLS and MinIO | A pause of 33 s beside two restarts, random faults, most replicas at new addresses, a power loss of all servers, and an opened backup |
| Three sites with two stores | Growth to six members while nodes fail, random faults, the loss of a site, a promotion and a restore |
| One key of 26,000 streams | Failing owners and refused uploads, against an exact model |

The random faults include partitions, old and empty disks, clock offsets, full disks, I/O errors, and power losses that discard unsynced writes.

**It can fail.** A run that returned all disks to a copy from 5 s earlier had 323 violations, and each of 18 kinds of altered record was reported.

**Limits.** Writes and deletions had 30 s, and other requests 90 s. The tester raised the latter from 30 s after two snapshots had taken 30 and 45 s on saturated processors.
Reclamation was checked only once in each run, with small journals. It did not check the limits on resources, the status, the metrics, or most promises of the retention, the verification and the backups.
Two other testers covered the operator's tools and the connectors, on builds before their last fixes.

**Unexplained.** In one earlier run, a replica had an empty `identity` file after an old disk, a full disk and a power loss, and then exited at each start. It did not recur in 30 such faults, nor with that seed here.
The script copies disks, and an unsynced copy had caused the same before.
