# Subscriptions that name many streams stopped after a takeover

- **Found by:** An independent tester (a model).
- **Symptom:** With 12 subscribers of 9,900 names each, several lacked points after a node kill, without an error. A list of 60,000 names delivered nothing.
- **Cause:** Each Subscribe call kept 40 times its request in the 32 MiB pool of calls until it ended. A request above 1 MiB was never accepted.
- **Fix:** The first response releases the reservation. The client checks the size of its request, and fails with `too_large`.
- **Tests:** `TestOpenSubscriptionsDoNotExcludeFurtherOnes`, `TestSubscriptionThatExceedsTheRequestLimitFails`.
- **Cost:** Only the limit of 512 subscriptions bounds the memory of their selections.
