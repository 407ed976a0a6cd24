# `phasordb remove` removed a member of an external etcd

**Found by** an independent model tester.

**Symptom.** With an external etcd whose members have the names of their machines, `remove --coordinator db3` removed the etcd member `db3`, and reported success. The coordinator kept running.

**Cause.** The command matched any member by name.

**Fix.** Before it changes anything, it calls a method that only embedded members have, since release 0.4.0. `promote` already needs such methods, and `readmit` deletes only keys of its own.

**Test.** `TestRemoveRefusesExternalEtcd`.
