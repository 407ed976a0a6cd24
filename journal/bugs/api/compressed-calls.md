# Compressed RPCs bypassed their pool

- **Found by:** an independent tester (a model). The case of `WatchRoutes` was found by reading.
- **Symptom:** 500 calls of 1 KB took a node from 60 MiB to over 2 GiB.
- **Cause:** the pool counted the bytes before decompression. Separately, a large `WatchRoutes` request kept its share of that pool without end.
- **Fix:** servers accept no compressed RPC. No client of this project sends one, and gRPC clients do not by default.
  Measuring the decompressed size was rejected: the library's decompressor has no access to its request. `WatchRoutes` takes at most 16 KiB, which needs no share.
- **Tests:** `TestCompressedRequestIsRefusedBeforeItsDecompression`, `TestWatchOfRoutesCannotHoldTheMemoryOfCalls`.
- **Cost:** a gRPC client that was configured to compress its requests gets `UNIMPLEMENTED`.
