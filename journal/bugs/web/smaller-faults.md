# Unknown figures, partial links, advice and narrow windows

**Found by** an independent model tester.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Devices showed `never` after a restart, and a latency for a silent device | `null` also means unknown, and a report keeps its last latency | `unknown`, and no figures without decoded frames | `TestDevicesView/ShowsNoFigureThatIsUnknown` |
| A link with only `end` was ignored, and `now-1w` was refused | The page's parser accepted less than the API | The default length before `end`; the units `w` and `µs`, and an unescaped plus sign | `TestPageWithMixedSensors/PartialLinks` |
| Messages named parameters that the page lacks | They were the server's | `messages.js` restates errors and warnings | `TestPageWithMixedSensors/Messages` |
| A column was cut off at 1,280 px, and a phone lacked the badge and three tabs | Names and the header did not wrap | They wrap | `TestPageWithMixedSensors/SwitchedOffLine`, `TestDevicesView/HeaderFitsOnAPhone` |

**Cost.** `messages.js` depends on the wording of the server's advice.
