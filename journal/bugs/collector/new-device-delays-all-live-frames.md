# One new configuration made all live frames wait for the backlog

**Found by** an independent model tester.

**Symptom.** A reload added a device during an outage. The first live frame of an unchanged device was stored only at the end of a backlog of 300 MB.

**Cause.** The sender delayed a whole live segment if one of its batches had a new schema.

**Fix.** Only those batches are postponed. Their schema is opened when the backlog reaches it, or ends.

**Cost.** The segments with such batches are read twice.

**Test.** `TestNewSchemaDelaysNoLiveFrameOfAnother`.
