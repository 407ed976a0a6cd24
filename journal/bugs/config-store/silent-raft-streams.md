# A coordinator stayed out of the quorum after its network worked again

**Found by** an independent tester (a model).

**Symptom.** After a partition of 60 s, or after a firewall had dropped its established connections, a coordinator took 45 to 165 s to rejoin the quorum.
If another coordinator and a node failed in that time, no takeover ran.

**Cause.** etcd intends a read timeout of 5 s on each Raft stream. Versions 3.7.4 and 3.7.5 set it in `http.Transport.Dial`, which net/http ignores
because `DialContext` is set too. A broken stream therefore lasted until TCP's retransmission or keepalive ended it.

**Fix.** Each second, the coordinator shuts down its connections to peer addresses that have received neither data nor an acknowledgement for 5 s. etcd then dials again,
and the sender replaces its stream. etcd exposes neither its dialer nor its connections, so they are found in `/proc/self/fd`, and measured with `TCP_INFO`.

| Rejected | Reason |
| --- | --- |
| A patched copy of the module | A `replace` directive breaks `go install`, and the copy would need every later fix. |
| Setting the dialer by reflection | The streams are dialed inside `StartEtcd`, before anything can reach the transport. |
| `TCP_USER_TIMEOUT` on the listener | It ends only the sender's side, and the receiver is the one that dials. |

**Cost.** One system call a second for each open descriptor of a coordinator. Other systems than Linux keep TCP's timers.

**Test.** `TestMembersCommitAfterAllRaftStreamsBecomeSilent`.
