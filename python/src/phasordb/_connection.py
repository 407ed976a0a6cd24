"""HTTP replies that probe their node while their body is silent."""

import http.client
import io
import socket
import time
import urllib.request
from collections.abc import Callable
from typing import Any


class ProbingReader(io.RawIOBase):
    """The bytes of a socket. Unlike those of `socket.makefile`, they can be read again after a timeout."""

    def __init__(self, connection: socket.socket, owner: io.IOBase) -> None:
        self._connection = connection
        self._owner = owner  # The socket stays open until this is closed.
        self._timeout_seconds = connection.gettimeout()
        self._probe: Callable[[], None] | None = None

    def set_probe(self, probe: Callable[[], None], interval_seconds: float) -> None:
        self._probe = probe
        self._connection.settimeout(min(interval_seconds, self._timeout_seconds or interval_seconds))

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        started_at = time.monotonic()
        probe_error = None
        while True:
            try:
                return self._connection.recv_into(buffer)
            except TimeoutError:
                if not self._probe or time.monotonic() - started_at >= (self._timeout_seconds or float("inf")):
                    raise
            if probe_error:  # Nothing has arrived during the probe either.
                raise probe_error
            try:
                self._probe()
            except TimeoutError as error:
                probe_error = error

    def close(self) -> None:
        self._owner.close()
        super().close()


class ProbingResponse(http.client.HTTPResponse):
    """A reply that can check its node between the parts of its body."""

    def __init__(self, connection: socket.socket, *args: Any, **kwargs: Any) -> None:
        super().__init__(connection, *args, **kwargs)
        self._reader = ProbingReader(connection, self.fp)
        self.fp = io.BufferedReader(self._reader)

    def probe_while_silent(self, probe: Callable[[], None], interval_seconds: float) -> None:
        """Call `probe` whenever a read is silent for `interval_seconds`. Its TimeoutError ends the read."""
        if not self.isclosed():
            self._reader.set_probe(probe, interval_seconds)


class ProbingHandler(urllib.request.AbstractHTTPHandler):
    """A handler whose replies are ProbingResponses."""

    def do_open(self, http_class: Any, req: urllib.request.Request, **http_conn_args: Any) -> http.client.HTTPResponse:
        def connect(*args: Any, **kwargs: Any) -> Any:
            connection = http_class(*args, **kwargs)
            connection.response_class = ProbingResponse
            return connection

        return super().do_open(connect, req, **http_conn_args)


class ProbingHTTPHandler(ProbingHandler, urllib.request.HTTPHandler):
    """The handler of http URLs."""


class ProbingHTTPSHandler(ProbingHandler, urllib.request.HTTPSHandler):
    """The handler of https URLs."""
