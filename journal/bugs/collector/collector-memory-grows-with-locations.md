# The collector's memory grew with each new location

- **Found by** an independent tester (a model).
- **Symptom.** A concentrator whose CFG-3 latitude varied took 6 MiB for each configuration frame, and 1,534 MiB after 240.
- **Cause.** The streams of each distinct configuration stayed open, up to 65,536 configurations.
- **Fix.** Only the last four of each device stay open.
- **Test.** `TestChangingLocationKeepsFewSourcesOpen`.
