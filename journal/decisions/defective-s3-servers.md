# Defective replies of S3 servers, and credentials

**Problem.** With a mock server that ignores `continuation-token`, a request to `/v1/audit` had no reply after 60 s. A deletion that failed with `InvalidArgument` counted as done, because
the library drops that result. `credential_process` ran for nearly every request unless its keys had an `Expiration`, and failed with a quoted path. A profile that lost its keys caused unsigned requests.

## Listings

| Option | Result |
| --- | --- |
| Require ascending keys | It needs no memory, but the interface promises no order, and servers that list by directory or without an order would stop working |
| Detect a repeated token | It misses a server that returns the same keys with new tokens |
| Remember a digest of each key, and skip repetitions | Chosen. It costs 16 bytes and a map entry for each key of one listing. A run of more known keys than the listing has proves a cycle |

A cycle is a transient error, because the retry continues with `start-after` instead of the token. That completes the listing on a server that ignores only the token.
`start-after` would skip keys of an unordered server, so a listing that has seen a descending pair starts again instead. Endless empty pages with new tokens end by the time limit of a page.

## Deletions

Requiring a result for each key would fail on a server that always replies in quiet mode. So a key without a result is read, and counts as deleted only if it is absent.

## Credentials

The library splits the command at spaces, and cannot end it. PhasorDB now reads that one setting and runs the command itself, with a timeout. That replaced the pool of goroutines for hung processes.
Static keys and SSO still use the library.

## Real servers

| Server | Finding |
| --- | --- |
| MinIO 2025-01-20 | One of several concurrent conditional puts wins. A put that overlapped the deletion of its last sibling got `AccessDenied`, so such a put now has four attempts |
| SeaweedFS 4.18 | One wins, but each concurrent put of a key waits about 1 s for a lock. A first test with 30 rounds of 8 writers made the suite take 287 s. Its issue 8800 shows that 4.16 let all of them win, which no sequential probe detects |

On both, a put whose reply is lost is retried and gets status 412 for its own object. Puts are not hedged. In one of the first two runs on SeaweedFS, a listing of 2,100 objects had a further name. The test did not print it, and the cause is unknown.

Six further listings of that kind, through a proxy that logged each repeated or unexpected key, had none. Neither had 84 listings of partial prefixes and emptied directories, and no reply had `CommonPrefixes`.
The cause stays unknown. A repeated key or a directory's key is skipped, so neither would make a listing fail.

A proxy that removes `If-None-Match` does not make the server ignore the condition. The header is signed, so the server denies the request, and nodes took that for an outage and ran.
The check now sends a plain put after a denial. If that succeeds and the conditional put is denied again, the store is refused.
