# A late request without an attempt number replaces later changes (partly open)

**Found by** a review of the fix for [abandoned HTTP writes](abandoned-http-write.md), by a model.

**Symptom.** A proxy holds a request that its client has abandoned, and delivers it after the retry and a correction. The correction is lost.

**Check of the project's own clients.**

| Mutation | Why a late request replaces nothing |
| --- | --- |
| Writes, deletions and tags of the Go client, the commands and the collector | Generations and mutation numbers |
| Writes of the Python client | `Phasordb-Attempt`. It has no call that deletes points or updates tags. The web page changes nothing. |
| Retention, undo period, creating a snapshot or a backup | [Tickets](../cluster/abandoned-administrative-call.md). The Python client does not repeat the creation of a snapshot. |
| Undo; deleting a snapshot with the Go client or a command | Random IDs |
| `verify --drop-damaged` | The digest of the reported damage |
| `drain`, `readmit` | Revisions |
| `finalize`, `attest` | They cannot be reversed, and an attestation reaches only the process that it was sent to. |
| `forget`, and a server's own deregistration | **Fixed.** It compared only the address, so it deleted the registration of a server that had returned. It now compares the revision. |
| Deleting a snapshot with the Python client | **Fixed.** It sent only the name, so it deleted a later snapshot of that name. It now also sends the creation time. |

**What no server can fix.** Take a client without the header, such as curl or Telegraf, and a proxy that opens its own connection. In one history, the client sends 1, abandons it, sends 1 again and
then 2, and the proxy delivers the first request last. In the other, the client writes 1, 2 and 1. The node receives the same bytes in the same order, on open connections. It must keep 2 in the first
history, and store 1 in the second. Refusing requests without the header would end all plain HTTP and line protocol clients.

A second attempt looked for a step that an abandoned request cannot take. A buffering proxy answers `Expect: 100-continue` itself. A redirect to a URL with a fresh number stops a request that is delayed before it,
but curl follows none by default, and the proxy can as well delay the redirected request. No number then orders it, because the server cannot tell which later writes are of the same client. Neither was built.

**Tests.** `TestDelayedDeregistrationKeepsTheRegistrationOfAReturnedServer`, and the deletion with `created` in the HTTP API's test of snapshots.
`TestAbandonedRequests/LateRequestWithoutAnAttempt` is an expected failure.
