# Corrected filler changed an alarm, and a renamed rule's alarms were not sent

**Filler.** A correction replaces a status word and its value at different moments, even in one request. In between, the filler had a good word, and counted.
An alarm now remembers the intervals in which it has seen flags, also through a new plan or a reload.

Advancing the alarm's time past each flagged sample was simpler, and would have survived a restart. But the flagged frames of a clock that is 9 s ahead would then hide 9 s of correct ones.
The intervals were only in memory at first, and are [now saved](alarms-miss-reordered-samples.md).

**Renamed rules.** Only the rules of the file had a sender, so the queues of any other name stayed on disk without a message. Every queue with events now has one.
The address of a webhook can contain a secret, and stays in memory. After a restart, such a queue waits for a rule of its name, and the log says so.
Refusing to start would have stopped all other alarms.

**Tests.** `TestOutputs/replaced` and `TestOutputs/renamed`.
