# Python reported a wrong token as an outage

- **Found by** an independent tester (a model).
- **Symptom.** A large write with an unknown token was repeated, and failed with `unavailable`. Also, a list of URLs with a space after the comma was refused, which the Go client accepts.
- **Cause.** A node does not read a large body without credentials, and urllib reads no reply until it has sent the body.
- **Fix.** After an interrupted upload over TLS, the client sends the request without its body, and reports a 401 or 403. It trims the URLs.
- **Tests.** `test_large_write_with_an_unknown_token_is_unauthorized`, `test_list_of_urls_can_have_spaces`.
