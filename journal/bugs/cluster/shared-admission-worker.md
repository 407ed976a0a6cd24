# The goroutines of one task raced on its slot

- **Found by:** a design review (a model). It was shown only in a unit test.
- **Symptom:** a data race, and slots that stayed taken for 10 ms, when `ListDeletions` read several pages of an undo log.
- **Cause:** concurrent calls of `WaitForIO` with one context each changed its worker, and each acquired a slot.
- **Fix:** one goroutine at a time claims the worker. The calls of the others only wait for their I/O.
- **Test:** `TestGoroutinesOfATaskShareOneSlot`.
