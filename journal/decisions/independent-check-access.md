# The independent check of retention, tokens, fleet queries and outputs

The check was written from the manual, with its own model and its own C37.118 codec. It is not part of the repository.

## Promises

| Area | The record must show |
| --- | --- |
| Fleet queries | `batch/raw`, `batch/windows`, `latest`, `events`, `aggregate`, lists and scans equal the model, in JSON, Arrow and Parquet, live and in snapshots, and when repeated after late writes and deletions |
| Retention | Windows are the same after an expiry, also for angles and without flagged samples. Anything missing has the warning `expired`. A divided window and changed words are refused or exact. A dry run, a longer prefix and a snapshot keep their points. A deleted and rewritten window is right |
| Prefixes | No reply or event has a name, a tag or a value outside them, and no request changes such a stream. A restricted subscriber's events give the stored state, also from its first cursor |
| Stored tokens | Each node refuses a revoked or expired one after 2 s and after restarts, and ends its subscriptions |
| `rules` | Each alarm equals that of the model, in order and at least once, never on filler. A derived stream equals its expression after late data and deletions |
| `publish` | No frame is missing or has a wrong CRC. A value is a written one, or NaN with bit 15, beside a receiver that never reads. A replay equals the stored data |
| Devices | Each state, and the loss of one collector of a pair, appears within 10 s. Reloads and an invalid file cost another device no frame |

Nodes cache only in memory, so there is no cache disk to damage or fill. They restarted with caches of 64 KiB, 1 MiB and 128 MiB instead.

## Method

Four nodes, three replicas and three coordinators run with TLS on SeaweedFS. Each prefix has one sequential writer, which repeats a mutation until it is acknowledged, so its queries have exactly one right answer.
For 140 s, nodes, replicas and coordinators are killed, paused and restarted, one fault at a time, and the store is paused. `rules` is killed, paused and reloaded, and its webhook fails.
The time limits of devices and tokens are not enforced within 10 s of a fault that concerns them. The delay of alarms is only reported.

Each run then corrupts its own record in 23 ways, such as a lost point, partition, event or alarm, a missing warning and a leaked tag, and fails unless the check reports each
that the record has an operation for. That was 22 in each of the last two runs, and all 23 between them.

## Counts

All runs had four shared cores, on a host with a load average of 80 to 150.

| Seed | Faults of servers; of `rules` | Queries | Compared points; windows | Expiries | Alarms | Published samples | Probes of prefixes | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, before the fix of the leak | 5; 4 | 248 | 1.7 M; 27,814 | 6 | 146 | 8,164 | 262 | It accepted tags that name a hidden status stream |
| 629114 | 12; 15 | 82 | 0.7 M; 6,855 | 3 | 391 | 20,344 | 0 | No wrong answer, but incomplete: beside a second cluster, one query exceeded the client's timeout of 15 s for 100 s. That timeout is now 65 s |
| 697455 | 16; 15 | 385 | 2.9 M; 38,723 | 10 | 346 | 20,292 | 394 | No violation |
| 82786, with 100 s of faults | 12; 10 | 491 | 3.2 M; 44,992 | 15 | 250 | 15,396 | 448 | No violation |

On that host, 17 to 70% of the published samples were flagged as late with `wait = "1s"`, and the slowest alarm before the faults took 0.6 to 13 s. So these runs say nothing about the goals for delays.

## Findings

| Finding | Outcome |
| --- | --- |
| [Status words that changed after an expiry](../bugs/storage/status-words-after-an-expiry.md) left filler in windows | A wrong answer. Fixed, apart from changes that keep the counts |
| [Kept statistics revealed a hidden status stream](../bugs/security/kept-statistics-reveal-hidden-flags.md) | A leak. Fixed |
| [Corrected filler changed an alarm, and a renamed rule's queue was not sent](../bugs/rules/corrected-filler-and-renamed-rules.md) | A wrong answer and a loss. Fixed, apart from a restart at those moments |
| The documented Ansible command lacked the vault, and the playbook then wrote `phasordb.env` without the bucket's keys, and waited for 10 minutes | Fixed. It now stops before it changes that file |
| A dry run sent two requests for each stream | Fixed. See [the measurements](retention-rules.md#expiry-of-a-fleet) |
| The expiry of 200,000 streams on each starved node did not finish in 9 minutes; `tag --file` took 21 and 33 s for 40,000 streams, against a goal of 10 s | Not repeated on a quiet host |
| Shedding delays HTTP subscriptions and catch-ups | A stall, S57. Exempting them would let 128 subscribers undo the protection of live writes |
| A client's false rate can select the standby site | Neither a loss nor a leak: a write takes at most one more round trip between sites, and the same token could send that rate. Reports of read-only tokens were already ignored, which now has a test |

The first three came from reading the documented limits and the code, and not from the faults.
