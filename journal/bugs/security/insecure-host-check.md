# `--insecure` permitted DNS rebinding

- **Found by:** an independent reviewer (a model), by reading.
- **Symptom:** a web page whose name resolved to an `--insecure` server could read and write through a browser in the trusted network.
- **Cause:** the flag turned the check of the `Host` header off.
- **Fix:** the check applies to every server without TLS, and `--allowed-hosts` lists further names. Checking only browsers was
  rejected, because a same-origin GET over plain HTTP has neither `Origin` nor `Sec-Fetch-Site`.
- **Test:** `TestPagesOfOtherOriginsAreRefusedWithoutTLS`.
- **Cost:** a client that calls an `--insecure` server by another name than that in `--listen` or `--advertise` gets 403 until the name is listed.
