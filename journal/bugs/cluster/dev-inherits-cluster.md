# The coordinators of `dev` joined the cluster of the environment

- **Found by** an independent tester (a model).
- **Symptom.** With `PHASORDB_ETCD` set, `dev --open-backup` never became ready, and the running cluster listed six coordinators.
- **Cause.** The servers of `dev` inherited the whole environment, and its coordinators get no `--etcd`.
- **Fix.** The processes of a local cluster inherit none of the five variables that describe a cluster. `PHASORDB_TLS_DIR` and `PHASORDB_TOKENS_FILE` had the same problem,
  which an explicit `--etcd` would have left.
- **Test.** `TestServersIgnoreTheClusterOfTheEnvironment`.
- **Cost.** None.
