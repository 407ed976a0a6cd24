# Healthy streams counted as stopped, and silent devices missed nothing

**Found by** an independent model tester, in the web page. Only the page was fixed then.

**Cause.** `quality` expected points up to an `end` in the future. A collector counts missing frames only when a later one arrives, and keeps the latency of the last.

**Fix.** A future `end` means 5 s ago, like an omitted one, and a future `start` is refused. The list of devices gives one that sends nothing no latency and a `missing_fraction` of 1, also for earlier collectors.

**Test.** `testQuality` of the HTTP API, and `TestDeviceWithoutFramesHasNoLatencyAndMissesAll`.
