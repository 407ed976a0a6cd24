# A drain never ended if two nodes had its name

- **Found by** two independent testers (models), on real processes.
- **Symptom.** A replaced machine had returned beside its successor. `drain --node` drained one of them, and waited for the other until its timeout. No data was lost.
- **Cause.** The command marked the first open journal of the name, and waited for all of them.
- **Fix.** It marks all of them, and so does `--cancel`.
- **Test.** `TestDrainAppliesToEveryRunningNodeOfAName`.
