# The stages of CI

`.ci/run` took 33 minutes on 32 cores, with nine steps in sequence. It now takes 18, which misses the aim of 15.

| Change | Reason |
| --- | --- |
| No race detector for the simulation | It runs one task at a time. On three cores it took 60 s, and was unfinished after 330 s with the detector. |
| The e2e step runs only the tests that its tag adds | 52 of the 193 tests in its packages had already run in that mode. |
| Linting, generation and all compilation run at once, and then the unit, Python and installation tests | None of them keeps 32 cores busy alone. |
| The e2e steps do not wait for `race_unit` | Its last 160 s are the sequential tests of one or two packages. Withdrawn, because that step reserves no CPUs. |
| Both e2e steps run at once, with one pool of CPUs | See below. |

The gains of the first three changes were not measured separately.

## One limit for all clusters

The fault tests have time limits, so they fail on a saturated host. All runs below shared their host with other work.

| Option | Result |
| --- | --- |
| Four packages at once, each with its own limit | The load average reached 500, and about 60 tests exceeded their time limits. |
| Eight instrumented clusters of the fault tests at once | Four tests failed. |
| A third of their load | Withdrawn, because it weakens them. |
| One package at a time, and four instrumented clusters | `e2e` passed in 996 s. `race_e2e` was stopped after 1,400 s, with four packages left. Most packages run only one cluster at a time. |
| A pool of file locks, one for each CPU, that all test processes share | Both steps passed together in 905 s. The longest stall in a fault test was 12.4 s, against a limit of 30 s. |

The pool gives a loaded cluster four CPUs and a light one two, and twice that with the race detector. It admits one waiter for each process, so that the
long sequential packages start early. About 30% of the CPU time stays idle. Smaller reservations might reach 15 minutes, but the second option shows the risk.

A lower `GOMAXPROCS` for the servers was a wrong guess: an idle instrumented cluster used 1.52 cores at 32, and 1.44 at 2.

## Failures by chance

| Failure | Cause | Correction |
| --- | --- | --- |
| `address already in use` | A server restarted on a port that the system had assigned, and that another socket had taken meanwhile. | All such ports come from `platform/portblock`, outside the ephemeral range. |
| A subscription did not start in 60 s | This was a defect of the client. Its queue filled before every range had joined, and nothing empties the queue until then. | Mutations before the first cursor are discarded as they arrive. |
| A survivor without an object store was not sealed | The test chose the survivor in advance, and placement gave it no range. | The fault applies to the first survivor that uploads during its replay. |

One health check of a ready coordinator took 30 s, with eight instrumented clusters in one test process. Another process reached that coordinator, so the
suspected cause is starvation of the test process. It has not recurred with four clusters.

## Running each cluster test once

The suite later grew to 26 minutes, and `go test ./...` to 9 minutes on 2 cores. Half of the latter was the simulation's scripted scenarios and etcd's real elections.

| Change | Result |
| --- | --- |
| Those scenarios and elections, and one test of memory, get the tag `e2e`. CI runs the scenarios as a step of their own | With the tests of format version 5 added, `go test ./...` took 231 s on 2 idle cores, once compiled. The changes were not timed separately |
| Cluster tests run only with the race detector, apart from the one whose limits are stricter without it | The pool of CPUs serves one run instead of two. No assertion is lost, but the interleavings of the faster binary are |
| Checks of intermittent bugs repeat until the bug shows | Each of the seven showed in its first attempt. They used to pass with and without their bug |

The fault tests are now the longest package: 1,150 s with the race detector on a busy host, four clusters at a time.

## Five clusters at a time

With sites, promotion and several stores, the stage of the cluster tests passed 30 minutes. In that run, a cluster of the fault tests with the race detector used about four cores of the eight that it
reserved. It now reserves six, so 32 cores admit five. Reserving five would leave no slack: when other work raised the load average to 170, three subscribers missed their 30 s by up to 4.3 s.
The stage also no longer waits for the unit tests with the race detector, whose last package ran alone for four minutes. No test, limit or load changed.
On an otherwise almost idle host, that stage then took 1,087 s, and the whole run about 22 minutes. The goal of 20 is still missed.

## Starting the cluster tests together

The run grew to between 1,515 and 1,606 s, of which the cluster tests took 1,070 to 1,270. The first guess was that the longest tests lost the race for CPUs. Reading the tests showed a simpler cause.
Go starts the parallel tests of a package only after its last sequential one, and a test that is not parallel waits for its parallel subtests. Five fault tests and four operations tests were sequential
by accident, five of them because the S3 server set its credentials with `t.Setenv`. Each waited for CPUs behind all other packages, while about 150 tests could not start.

| Change | Reason |
| --- | --- |
| Those nine tests are parallel | See above. The test of slow commits stays sequential, because its heartbeats pass through the test process |
| The three rolling upgrades and the history of two stores do not queue behind their own package | They take up to 8 minutes, so they must not start last |
| The old releases are built in an earlier step, with `-trimpath` and without cgo | They were compiled beside the fault tests, in a new directory each time, so Go's cache never had their packages |
| The model checker runs without the race detector | It has one goroutine, and used CPUs that it had not reserved |

Running the linters and the simulation beside the cluster tests with `chrt --idle` (197bd9a2) failed. The guest did preempt them, but it was now always busy, and its host withheld 30 to 54% of the time of every CPU.
Two runs had load averages of 110 to 185, and several fault tests exceeded their time limits in each. Those steps again precede the cluster tests, whose reservations now leave a quarter of the CPUs free.

Smaller reservations for the sequential packages were tried on 2 CPUs with the race detector:
`securitytest`, `outputtest` and `localcluster` passed with 1.3 to 1.5 cores, but two tests of `gc` exceeded their time limits. The reservations are unchanged.

`go test ./...` had grown to 358 s on 2 cores of a busy host, 130 of them in the simulation. It now runs 25 of the 100 seeds, and fewer scenarios. CI runs all of them with the tag `e2e`.
The gain is not confirmed: the only later run shared its cores with other work, and had used 550 s of CPU time when it was stopped after 400 s.

## One pool for the host

A run on a host that withheld much of its CPU time failed eight tests after 2,966 s, with `race_unit`, `deployment` and `expensive_requests` beside the fault tests.

| Failure | Cause |
| --- | --- |
| `TestGrowToSixAndShrink` | A [bug of the product](../bugs/config-store/removed-member-panics.md), now fixed |
| The test of a failed aggregator | Starvation reproduces it: on 3 shared CPUs at the full rate, the writes that expire after 150 ms were not acknowledged for 30 s. The original message is lost |
| The test of a rollback of etcd | Its setup raises the revision by about 400 sequential commits, and the log shows them progressing when its 30 s ended |
| The test of expensive requests | A join waited for memory until the documented timeout, and got `overloaded` |
| The test of deletions at the limit of descriptors | A dial on loopback timed out in its setup |
| `TestSiteLoss`, and the tests of imported events and of replaced replicas | The first exceeded 30 s by up to 1.2 s, and the second timed out in a query. The message of the third is lost |

Only the first two rows were reproduced. That the others were starved is an inference from their logs, and from their passing in the next run. Stalls under saturation remain a known issue of the product.

| Change | Reason |
| --- | --- |
| The pool has one lock for each CPU of the host, in one directory | Runs with another `TMPDIR` or `GOMAXPROCS` each claimed the whole host |
| A reservation follows the number of processes | A cluster of three sites had as many CPUs as the default one |
| A further cluster starts only while its CPUs are idle | A reservation cannot know what the host withholds |
| `etcdmember` and the tests of network faults reserve CPUs | They ran beside the pool |
| No step runs beside the fault tests | See above |

Servers are not pinned, because a cluster that exceeds its reservation for a moment is better served by the free quarter.

The next run took 41 minutes, 1,644 s of them in the cluster tests, while the host withheld up to 28%. All 210 fault and operations tests passed. The CPUs were about half idle,
and the sequential packages used under 3 of their 6 CPUs, so those now reserve 4. That run failed in four other places. Three were ordinary mistakes. In the fourth, the Go runtime crashed:
goroutines of one `synctest` bubble received from expired timers at once, and so shared a context of the race detector. That cause is from reading the runtime. A sleep without a duration now creates no timer.
