# Stalled peers without credentials blocked authenticated writes

- **Found by:** an independent tester (a model), before the release of the limits for such peers.
- **Symptom:** while 32 connections stalled in long headers, a write of 20 kB with a valid token on a new connection got no reply within 3 s.
- **Cause:** a client can send its header and a part of its body in one TLS record of 16 KiB. The server must read all of it to see the token, but read only 8 KiB without one of 16 permits.
- **Fix:** a connection reads exactly 24 KiB without a permit. Closing the holders of permits sooner was rejected, because they can be clients on slow links.
- **Test:** `TestLargestFirstRecordNeedsNoPermit`.
- **Cost:** a connection without credentials or a permit can send 24 KiB. It could send up to 16 KiB, because its last read passed the limit.
