"""The concurrency of the requests of one table."""

import contextlib
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

import pyarrow as pa

# A node receives a body for at most 60 s, and concurrent requests share the link.
SLOW_REQUEST_SECONDS = 5.0


def send_parts(send_part: Callable[[pa.Table], int], parts: Sequence[pa.Table], max_thread_count: int) -> int:
    """Return the sum of `send_part` over `parts`. They are concurrent only if the first one, sent alone, is fast."""
    start_time = time.monotonic()
    point_count = sum(map(send_part, parts[:1]))
    is_slow = time.monotonic() - start_time > SLOW_REQUEST_SECONDS
    executor = ThreadPoolExecutor(1 if is_slow else max_thread_count)
    futures: list[Future[int]] = []
    try:
        # An executor accepts no work once the main thread has returned. This thread then sends the rest.
        with contextlib.suppress(RuntimeError):
            futures.extend(executor.submit(send_part, part) for part in parts[1:])
        point_count += sum(future.result() for future in futures)
    finally:
        executor.shutdown(cancel_futures=True)
    return point_count + sum(map(send_part, parts[1 + len(futures) :]))
