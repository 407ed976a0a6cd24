# A sign-in redeemed its code twice, and a discovery discarded the signing keys

- **Found by:** an independent model tester.
- **Symptom:** with a client secret, the user saw "the code was already used" instead of the provider's first error.
  During an outage of the provider, a node answered 503 to a token that it had accepted before, if it had received none since its last discovery.
- **Cause:** the OAuth library tries the secret in the header and then in the form, after any error. The OpenID Connect library fetches keys only for the next token, and each discovery replaced them by none.
- **Fix:** the provider's metadata selects where the secret goes. Only `invalid_client` or 401 leads to a second request, because a client can be registered for the form, and such a refusal has not consumed the code.
  A discovery succeeds only once it has fetched the keys.
- **Tests:** `TestRefusedCodeIsSentOnce`, `TestClientCanBeRegisteredForTheSecretInTheForm`, `TestKeysOfDiscoveryOutlastAnOutageOfTheProvider`. The tester's two scripts pass.
- **Cost:** one request for the keys every 15 minutes on each node.
