# A token command of root stopped those of the service user

- **Found by:** reading the code (a model).
- **Symptom:** after one command as root, the service user's commands could not open `tokens.json.lock`. A private `tokens.json` became unreadable for the servers.
- **Cause:** both files belonged to the user that had written them.
- **Fix:** on Unix, the lock is that of the directory. A replaced tokens file, key or certificate keeps its owner.
- **Test:** `TestTokenCommandLeavesOnlyFilesOfThePreviousOwner`. Only a run as root checks the owner.
- **Cost:** any local user who can read that directory can hold its lock. On NFS, the lock excludes only the commands of one machine.
