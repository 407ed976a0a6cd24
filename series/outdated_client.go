package series

// ErrOutdatedClient refuses a change by a native client before release 0.4.0, whose retries could replace later
// changes. It is retryable, so that the client keeps its queued writes, and a collector its spool, until the upgrade.
var ErrOutdatedClient = Errorf(CodeUnavailable, "this client is older than release 0.4.0; upgrade it")
