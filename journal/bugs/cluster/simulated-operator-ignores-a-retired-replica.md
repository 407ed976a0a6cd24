# The simulated operator repeated a refused restore for ever

**Found by** the simulation, whenever a change gave one of its seeds this schedule.

**Symptom.** `an operation of the operator has not finished`. A replica had been replaced by a copy of its directory just after a restore, and the original machine kept running with records of the earlier generation.

**Cause.** Each later restore refused, as it should, and named that machine. The manual tells the operator to deal with it, and the simulated one only repeated the command.

**Fix.** The simulated operator switches off a machine that has a replacement if the refusal names it. A named machine without a replacement still fails the run.
