"""The header by which the cluster applies a write only once in all of its attempts."""

import contextlib
import os
import secrets
import time
from collections.abc import Iterator

ATTEMPT_HEADER = "Phasordb-Attempt"
TIME_HEADER = "Phasordb-Time"
# A producer whose last number is further ahead of the cluster's clock is replaced.
MAX_LEAD_NANOSECONDS = 10**9
# A node of release 0.4.0 refuses the header as invalid, with this in its message.
OLD_NODE_REFUSAL = 'parameter "producer" is not one of request,'


class Producer:
    """A sequence of requests with increasing numbers, of which only the last is in progress."""

    def __init__(self) -> None:
        self.process_id = os.getpid()
        # The module random would repeat its numbers in processes with the same seed.
        self._id = secrets.randbits(64)
        self._number = 0

    def format_header(self, clock_offset: int, may_be_stored: bool, is_clock_confirmed: bool) -> str:
        """Return the value of ATTEMPT_HEADER. The cluster's clock is `clock_offset` ns ahead.

        It has a new number unless an earlier attempt of the request `may_be_stored`.
        Unless `is_clock_confirmed`, the node refuses a number that is too low. It would also
        refuse each attempt whose slow upload a proxy has buffered.
        """
        if may_be_stored:
            return f"producer={self._id}&number={self._number}"
        cluster_time = time.time_ns() + clock_offset
        if self._number > cluster_time + MAX_LEAD_NANOSECONDS:
            self._id, self._number = secrets.randbits(64), 0
        self._number = max(cluster_time, self._number + 1)
        return f"producer={self._id}&number={self._number}" + ("" if is_clock_confirmed else "&first=1")


class ProducerPool:
    """One producer for each concurrent request. The cluster keeps one mark for each, so they are reused."""

    def __init__(self) -> None:
        self._idle_producers: list[Producer] = []

    def __reduce__(self) -> tuple[type["ProducerPool"], tuple[()]]:
        """Give a copy no producers. It can be in this process, or on a host that has the same process ID."""
        return ProducerPool, ()

    @contextlib.contextmanager
    def acquire_producer(self) -> Iterator[Producer]:
        """Yield a producer that no other thread, and no parent or child process, uses."""
        try:
            producer = self._idle_producers.pop()
        except IndexError:
            producer = Producer()
        if producer.process_id != os.getpid():
            producer = Producer()
        try:
            yield producer
        finally:
            self._idle_producers.append(producer)
