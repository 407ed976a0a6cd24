# Python could not write a large table over 3 Mbit/s

- **Found by** an independent tester (a model).
- **Symptom.** The write failed after 121 s, and stored nothing. Four smaller calls succeeded.
- **Cause.** Four requests of 8 MiB shared the link, so each exceeded a node's 60 s for a body.
- **Fix.** The first request is sent alone. If it takes over 5 s, so are the others. A longer limit on the server would let slow clients hold its memory.
- **Cost.** The first request of a table is not concurrent. Below about 1.2 Mbit/s, one full request is still too large, so the caller must pass smaller tables.
- **Tests.** `test_requests_share_no_slow_link`, `test_requests_after_a_fast_one_are_concurrent`.
