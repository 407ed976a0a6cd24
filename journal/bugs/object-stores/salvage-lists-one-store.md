# A repair saved only the points of the nearest store

- **Found by:** an independent model tester.
- **Symptom:** `verify --drop-damaged` saved 16,000 of 80,000 points that the other store had intact. The next sweep deleted the rest.
- **Cause:** the salvage listed the empty prefix, which lists only the nearest store. Reads also passed over an unsynchronized store that failed.
- **Fix:** it lists the 256 first bytes, and both it and the repair's verification need an answer from every listed store. The stores are checked before and after.
- **Rejected:** refusing a repair until all stores are synchronized. Damage now blocks a join, so each would wait for the other.
- **Tests:** `TestAllStoresDecideWhetherAnObjectIsLost`, `TestSavePoints`. The script waited for the join that the damage now blocks. A copy that waits for `object_store_join_blocked` instead, and for the join after the repair, saves 80,000 of 80,000.
- **Cost:** a repair is refused while a listed store is unreachable.
- **Also:** `verify` reported the damaged indexes of only the largest store. It now reports those of all.
