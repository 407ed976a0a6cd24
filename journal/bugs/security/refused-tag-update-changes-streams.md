# A forbidden update of tags changed some of its streams

**Found by** an independent model tester, in release 0.5.0.

**Symptom.** A token with prefixes updated the tags of its prefix, which had a stream with its own ID. The reply was 403, but 12 of 20 streams had changed.

**Cause.** Each owner checked the permission when it received its updates. A check in the gateway would not have covered `phasordb tag` and Go programs, which do not know the rights of their token.

**Fix.** Before it updates several streams, the client sends each owner the same layouts with `KIND_CHECK_TAGS`, which only checks the permission.

**Cost.** One more round trip for such a call. An owner of 0.5.0 does not know that kind, so its streams are not checked in advance.

**Test.** `TestTokens`, in its part `RefusedTagUpdate`.
