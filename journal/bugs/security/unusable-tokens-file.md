# An unusable tokens file left all tokens valid

- **Found by:** an independent tester (a model).
- **Symptom:** a token still worked 70 s after the deletion of the tokens file, and the status had no problem.
- **Cause:** the reloader kept its previous value without a limit, for tokens as for certificates.
- **Fix:** 30 s after the last successful read, the store finds no token. Open requests end, and new ones get the retryable `unavailable`.
  The status lists `tokens_file_invalid` for a node at once. Certificates never fail closed, because the servers need them.
- **Tests:** `TestTokensFailClosedAndRetryablyWithoutTheirFile`, and a case in `clusterstatus/diagnosis_test.go`.
- **Cost:** a lost tokens file makes a server unavailable to token holders.
