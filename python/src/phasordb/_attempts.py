"""The header by which the cluster refuses the abandoned attempts of a write, and applies it only once."""

import secrets
import time
import urllib.parse

ATTEMPT_HEADER = "Phasordb-Attempt"
TIME_HEADER = "Phasordb-Time"


class AttemptSequence:
    """The attempts of one request."""

    def __init__(self, stamp: str) -> None:
        self.stamp = stamp
        # This is true once an attempt may be stored and no refusal has reported its remaining ranges.
        self.is_retry = False
        # The module random would repeat its numbers in processes with the same seed.
        self._request_id = secrets.randbits(64)
        self._min_number = 0
        self._ranges = ""
        self._start_time = 0
        self._may_be_stored = False

    def format_next_header(self, clock_offset: int) -> str:
        """Return the value of ATTEMPT_HEADER for a new attempt. The cluster's clock is `clock_offset` ns ahead."""
        if not self._may_be_stored:
            self._start_time = max(time.time_ns() + clock_offset, 0)
        # The time only saves refusals where requests share an entry of an owner's table.
        number = max(self._min_number, time.time_ns())
        self._min_number = number + 1
        parameters = {"request": self._request_id, "number": number, "retry": int(self.is_retry)}
        parameters["start_time"] = self._start_time
        return urllib.parse.urlencode({**parameters, "stamp": self.stamp, "ranges": self._ranges})

    def record_failure(self, may_be_stored: bool) -> None:
        """Keep the start time from the first attempt that may be stored. One without a stamp never is."""
        self._may_be_stored |= may_be_stored and bool(self.stamp)

    def apply_refusal(self, header: str) -> None:
        """Take the parameters of the next attempt from the ATTEMPT_HEADER of a reply."""
        parameters = dict(urllib.parse.parse_qsl(header))
        self.stamp = parameters.get("stamp", self.stamp)
        self._ranges = parameters.get("ranges", self._ranges)
        self._min_number = max(self._min_number, int(parameters.get("number", 0)))
