# Noticing an exit before the kernel has unmapped the process

## Problem

After SIGKILL, the last thread of a process unmaps its memory, and only then closes its descriptors. The replicas saw the
connections close after 37 to 49 ms for a node of `fleet-crash`, and after 226 to 509 ms for nodes of 1.4 to 11 GiB. The same
holds for a panic or an out-of-memory kill.

## Options

| Option | Why not |
| --- | --- |
| Huge pages for the heap | The time still grows with the size. Go maps its heap in pieces that would each need `madvise`, and a fault on new memory stalls for 8 ms ([heap goal](heap-goal.md)) |
| A watchdog process with a parent-death signal | A second process for each node, with its own credentials |
| A child that shares the address space and outlives the node | It needs assembly, and shows as a second process with the same memory |
| A shorter silence timeout | False takeovers under load |
| **A socket in the descriptor table of one thread** | Chosen |

The others were not built. Each thread that exits releases the address space and then its descriptor table, and only the last one
does the unmapping. So a node opens one idle presence connection to each replica, and moves each socket to a thread with a table of
its own. At most one of those threads is the last, so a majority of the replicas sees the close at once.

A replica then reports the writer as failed for 500 ms, even if it still reads messages that were sent before the exit. Without
`close_range` (Linux 5.9) or `/proc`, a node opens no presence connection and detection is as before. A false report costs a
takeover, and never a write.

## Measured

On a shared host, with builds that differ only in this and in the early [election](takeover.md#when-the-etcd-leader-dies-too). The node
had 1.9 GiB of memory and a journal of 1.3 GiB; one run each, in ms after the kill.

| | Marked sealing | Reassigned | Worst write stall |
| --- | --- | --- | --- |
| Without | 447 | 478 | 792 |
| With | 7 | 36 | 192, a second later, during the replay |
