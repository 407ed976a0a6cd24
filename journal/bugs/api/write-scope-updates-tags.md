# The scope `write` alone updated tags

- **Found by:** an independent tester (a model).
- **Symptom:** on the native write stream, a token without `read` changed the tag `scale` of a stream.
- **Cause:** only the rule of `PATCH /v1/streams` required both scopes.
- **Fix:** `WriteAuthorizer.CheckPermission` requires both too.
- **Test:** `TestUpdateOfTagsNeedsTheScopesWriteAndRead`.
- **Cost:** a Go program that calls `UpdateTags` needs a token with both scopes, as the manual says.
