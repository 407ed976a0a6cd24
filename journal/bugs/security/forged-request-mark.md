# A token could make an owner skip the writes of another client

**Found by** reading the code, after an independent model tester noted that the marks of `Phasordb-Attempt` are not scoped by actor.

**Cause.** An owner accepted a request mark from any producer. A mark without a digest covered all requests of its producer. So a token that knew another client's `producer` could store
such a mark with a write to its own stream, and the owner would then acknowledge that client's writes to the range without storing them.

**Fix.** Only servers may send marks. A mark without a digest covers only mutations without one, so the header of release 0.4.0 cannot forge one either.

**Not changed.** A client that knows another's random `producer` can still make its requests fail as `unavailable`, by sending a higher number. Mixing the actor into the mark would prevent that, but
attempts of one request would then have different marks after a rotation of its token, and on old and new gateways during an upgrade. That would trade an error for a write that takes effect twice.

No other rule can avoid that error. The owner sees a request of one token with a lower number than that of another token, and the same producer. If one client has changed its token, that is a late attempt, which must not take effect.
If they are two clients, it is a new request. Both give the same input, and only the refusal is right in both, apart from its error. `TestTokens/Prefixes/KnownIssueSharedProducer` shows it.

**Tests.** `TestMarkWithoutADigestCoversNoNumberedRequest`, and the part `RequestMark` of `TestTokens`.
