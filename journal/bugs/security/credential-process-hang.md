# One `credential_process` that did not return blocked every S3 request

**Found by** an independent tester (a model).

**How it showed.** After one such call, a node sent no S3 request in the 60 s observed, and logged nothing, although a second call would have succeeded.
By reading, a failed call was not retried, and discarded keys that were still valid.

**Cause.** minio-go runs the process without a context, under the mutex that each request takes.

**Fix.** `profileProvider` runs each retrieval of the library in its own goroutine, waits for `timeout`, and then starts another. It keeps using keys that have not expired, and a
failure is transient. Running the process ourselves would let us kill it, but needs a second copy of the library's rules for profiles. So a process that hangs stays, each one lengthens
the interval before the next call by `timeout`, and there are at most 64.

**Test.** `TestPutSucceedsAfterOneCallOfCredentialProcessHangsOrFails`.
