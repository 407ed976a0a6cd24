"""HTTP requests with credentials, retries and failover between nodes."""

import contextlib
import http.client
import io
import pathlib
import random
import re
import ssl
import threading
import time
import urllib.request
import warnings
from collections.abc import Callable, Mapping, Sequence
from concurrent import futures
from http import HTTPStatus
from os import PathLike
from typing import TypeVar

import numpy as np
import pyarrow as pa

from ._attempts import ATTEMPT_HEADER, MAX_LEAD_NANOSECONDS, OLD_NODE_REFUSAL, TIME_HEADER, ProducerPool
from ._connection import ProbingHTTPHandler, ProbingHTTPSHandler, ProbingResponse
from ._errors import PhasorDBError, is_interrupted_upload, is_timeout, parse_error, translate_network_errors

FORM_TYPE = "application/x-www-form-urlencoded"
ARROW_TYPE = "application/vnd.apache.arrow.stream"
ARROW_END_MARKER = b"\xff\xff\xff\xff\0\0\0\0"
# The server appends this line, with an error document, to a reply that it aborts.
ABORT_PREFIX = b"\nERROR: the result is incomplete: "
CHUNK_SIZE_PATTERN = re.compile(rb"([0-9a-fA-F]+)[ \t]*(?:;.*)?\r?\n")
MAX_READ_BYTES = 1 << 16
INITIAL_BODY_BYTES = 16 << 10
# A body grows eightfold up to this size, and then doubles.
MAX_SPARE_BYTES = 512 << 20
MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 1.0
# While a reply is silent, the node is probed at this interval. If it ignores a probe, the next node is used.
PROBE_INTERVAL_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 3.0
# These statuses are retryable if a reply has no error document, as that of a proxy.
RETRYABLE_STATUSES = {
    HTTPStatus.TOO_MANY_REQUESTS,
    HTTPStatus.BAD_GATEWAY,
    HTTPStatus.SERVICE_UNAVAILABLE,
    HTTPStatus.GATEWAY_TIMEOUT,
}

Result = TypeVar("Result")

# Partitions avoid a URL for SILENCE_SECONDS after a timeout. This is global, because each Dask task has its own client.
SILENCE_SECONDS = 60.0
silence_deadlines: dict[str, float] = {}


class BodyBuffer:
    """The bytes of a reply. A large one is received into huge pages, which NumPy requests, and is rarely copied."""

    def __init__(self) -> None:
        self._memory = np.empty(INITIAL_BODY_BYTES, np.uint8)
        self._size_bytes = 0

    def get_bytes(self) -> memoryview:
        return self._memory[: self._size_bytes].data.toreadonly()

    def receive(self, source: io.BufferedIOBase, size_bytes: int) -> None:
        """Append the next `size_bytes` of `source`, or fewer at its end."""
        end = self._size_bytes + size_bytes
        while self._size_bytes < end:
            if self._size_bytes == len(self._memory):  # Pages that stay untouched take no memory.
                grown = np.empty(max(min(8 * self._size_bytes, MAX_SPARE_BYTES), 2 * self._size_bytes), np.uint8)
                grown[: self._size_bytes] = self._memory
                self._memory = grown
            if not (count := source.readinto(self._memory[self._size_bytes : end].data)):
                return
            self._size_bytes += count


def parse_abort(body: memoryview) -> PhasorDBError | None:
    """Return the error that the server has appended to `body`."""
    return parse_error(bytes(body[-MAX_READ_BYTES:]).rpartition(ABORT_PREFIX)[2])


def read_body(reply: http.client.HTTPResponse) -> memoryview:
    """Return the body of `reply`. A proxy can end an incomplete one normally, and pyarrow would accept that."""
    body = receive_body(reply)
    if reply.headers.get_content_type() == ARROW_TYPE and body[-len(ARROW_END_MARKER) :] != ARROW_END_MARKER:
        raise parse_abort(body) or http.client.IncompleteRead(b"")
    return body


def receive_body(reply: http.client.HTTPResponse) -> memoryview:
    """Return the body of `reply`, or raise the error for which the server aborted it.

    Warnings in its trailers replace those in `reply.headers`.
    """
    if not reply.chunked:
        return memoryview(reply.read())
    body = BodyBuffer()
    try:
        copy_chunks(reply, body)
    except http.client.IncompleteRead as error:
        raise parse_abort(body.get_bytes()) or error from None
    trailers = http.client.parse_headers(reply.fp)
    if "Phasordb-Warning-Count" in trailers:
        for name in ("Phasordb-Warning", "Phasordb-Warning-Count"):
            del reply.headers[name]
            for value in trailers.get_all(name, []):
                reply.headers[name] = value
    return body.get_bytes()


def copy_chunks(reply: http.client.HTTPResponse, body: BodyBuffer) -> None:
    """Read a chunked body up to its trailers, which `reply.read` would discard."""
    while match := CHUNK_SIZE_PATTERN.fullmatch(reply.fp.readline(MAX_READ_BYTES)):
        if (size_bytes := int(match[1], 16)) == 0:
            return
        body.receive(reply.fp, size_bytes)
        if reply.fp.read(2) != b"\r\n":
            break
    raise http.client.IncompleteRead(b"")


def report_warnings(reply: http.client.HTTPResponse) -> None:
    """Issue one UserWarning if the server reports that a result omits something."""
    if messages := reply.headers.get_all("Phasordb-Warning"):
        count = reply.headers["Phasordb-Warning-Count"]
        warnings.warn(f"{len(messages)} of {count} warnings of the query: {', '.join(messages)}", stacklevel=1)


def require_success(reply: http.client.HTTPResponse) -> http.client.HTTPResponse:
    """Return `reply` if its status is 200. Otherwise close it, and raise its error."""
    if reply.status == HTTPStatus.OK:
        return reply
    with reply:
        text = reply.read()
    message = f"the status is {reply.status}, and the body starts with {text[:200]!r}"
    raise parse_error(text) or PhasorDBError("http", message, reply.status in RETRYABLE_STATUSES, may_be_stored=True)


def close_reply(result: futures.Future[ProbingResponse]) -> None:
    """Release the connection of an abandoned request."""
    if result.exception() is None:
        result.result().close()


class Transport:
    """The connection settings of a cluster. Each request has its own connection."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str | None,
        tls_ca: str | PathLike[str] | None,
        timeout_seconds: float,
        retry_seconds: float,
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"url={urls!r}, expected URLs that start with http:// or https://")
        uses_tls = [url.startswith("https://") for url in urls]
        if token and not all(uses_tls):
            raise ValueError(f"url={urls!r}, but a token needs an https URL")
        self._urls = [url.rstrip("/") for url in urls]
        self._url_index = 0
        self._producers = ProducerPool()
        self._clock_offset = 0  # From the last reply to an attempt.
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._timeout_seconds = timeout_seconds
        self._retry_seconds = retry_seconds
        self._tls_authorities = pathlib.Path(tls_ca).read_bytes() if tls_ca and any(uses_tls) else None
        self._opener = self._build_opener()

    def __getstate__(self) -> dict[str, object]:
        """Omit the TLS context, which cannot be pickled. A copy on another host needs no file of certificates."""
        return {**vars(self), "_opener": None}

    def __setstate__(self, state: dict[str, object]) -> None:
        vars(self).update(state)
        self._opener = self._build_opener()

    def _build_opener(self) -> urllib.request.OpenerDirector:
        # There is no handler for redirects, which would drop the body and disclose the token.
        opener = urllib.request.OpenerDirector()
        opener.add_handler(urllib.request.ProxyHandler())
        opener.add_handler(ProbingHTTPHandler())
        if any(url.startswith("https://") for url in self._urls):
            authorities = self._tls_authorities and self._tls_authorities.decode("ascii", "ignore")
            opener.add_handler(ProbingHTTPSHandler(context=ssl.create_default_context(cadata=authorities)))
        return opener

    def run_with_retries(self, attempt: Callable[[str], Result], is_idempotent: bool = True) -> Result:
        """Call `attempt` with the URL of a node, and after each retryable error with that of the next one."""
        deadline = None
        backoff_seconds = MIN_BACKOFF_SECONDS
        may_be_stored = has_timed_out = False
        while True:
            url_index = self._url_index
            try:
                with translate_network_errors():
                    return attempt(self._urls[url_index])
            except PhasorDBError as error:
                may_be_stored |= error.may_be_stored
                error.may_be_stored = may_be_stored
                error.add_note(f"The last attempt used {self._urls[url_index]}.")
                if not error.retryable:
                    raise
                self._url_index = (url_index + 1) % len(self._urls)
                if is_timeout(error):
                    silence_deadlines[self._urls[url_index]] = time.monotonic() + SILENCE_SECONDS
                # One silent node must not use up the time for the others.
                if is_timeout(error) and not has_timed_out:
                    deadline, has_timed_out = None, True
                deadline = deadline or time.monotonic() + self._retry_seconds
                if not is_idempotent or time.monotonic() >= deadline:
                    raise
            time.sleep(random.uniform(0.5, 1) * backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def _probe_node(self, node_url: str) -> None:
        try:
            self._opener.open(node_url + "/healthz", timeout=PROBE_TIMEOUT_SECONDS).close()
        except (OSError, http.client.HTTPException) as error:
            raise TimeoutError(f"timed out, and the node does not answer a probe: {error}") from error

    def _open_while_responsive(self, request: urllib.request.Request) -> http.client.HTTPResponse:
        """Raise TimeoutError early if the node also ignores a probe. One that is only busy gets `timeout_seconds`."""
        result: futures.Future[ProbingResponse] = futures.Future()

        def open_request() -> None:
            try:
                result.set_result(self._opener.open(request, timeout=self._timeout_seconds))
            except Exception as error:
                result.set_exception(error)

        if len(self._urls) == 1:
            open_request()
            return result.result()
        node_url = max((url for url in self._urls if request.full_url.startswith(url + "/")), key=len)
        threading.Thread(target=open_request, daemon=True).start()  # urllib cannot cancel a request.
        while not futures.wait([result], PROBE_INTERVAL_SECONDS).done:
            try:
                self._probe_node(node_url)
            except TimeoutError:
                if not result.done():
                    result.add_done_callback(close_reply)
                    raise
        reply = result.result()
        reply.probe_while_silent(lambda: self._probe_node(node_url), PROBE_INTERVAL_SECONDS)
        return reply

    def _open(self, method: str, url: str, body: bytes | None, headers: Mapping[str, str]) -> http.client.HTTPResponse:
        request = urllib.request.Request(url, body, {"TE": "trailers", **self._headers, **headers}, method=method)
        try:
            reply = self._open_while_responsive(request)
        except OSError as error:
            # A node that refuses a token closes the connection, and urllib reads no reply during an upload.
            if not (body and request.type == "https" and is_interrupted_upload(error)):
                raise
            with contextlib.suppress(OSError, http.client.HTTPException):
                reply = self._open(method, url, b"", {})
                if reply.status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN):
                    return reply
                reply.close()
            raise
        return reply

    def open_reply(self, method: str, url: str, body: bytes | None, content_type: str) -> http.client.HTTPResponse:
        """Send one request, and return a successful reply, which the caller must close."""
        return require_success(self._open(method, url, body, {"Content-Type": content_type}))

    def send_write(self, path: str, body: bytes, content_type: str, method: str = "POST") -> bytes:
        """Act like send_request. The write takes effect at most once, and not after this has returned."""
        may_be_stored = is_clock_confirmed = False

        def send_attempt(url: str) -> bytes:
            nonlocal may_be_stored, is_clock_confirmed
            header = producer.format_header(self._clock_offset, may_be_stored, is_clock_confirmed)
            headers = {"Content-Type": content_type, ATTEMPT_HEADER: header}
            try:
                with translate_network_errors(), self._open(method, url + path, body, headers) as reply:
                    if cluster_time := reply.headers[TIME_HEADER]:
                        self._clock_offset = int(cluster_time) - time.time_ns()
                        is_clock_confirmed = True
                    return bytes(read_body(require_success(reply)))
            except PhasorDBError as error:
                may_be_stored |= error.may_be_stored
                if OLD_NODE_REFUSAL in error.message:
                    message = "the node runs release 0.4.0; upgrade and finalize the cluster, or use the package 0.4.0"
                    raise PhasorDBError("unavailable", message, retryable=True) from error
                raise

        def read_reply(url: str) -> bytes:
            clock_offset = self._clock_offset
            try:
                return send_attempt(url)
            except PhasorDBError as error:
                # A wrong clock of this host costs one attempt, which does not need `retry_seconds`.
                if (
                    may_be_stored
                    or not error.retryable
                    or abs(self._clock_offset - clock_offset) < MAX_LEAD_NANOSECONDS
                ):
                    raise
            return send_attempt(url)

        with self._producers.acquire_producer() as producer:
            return self.run_with_retries(read_reply)

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        content_type: str = FORM_TYPE,
        is_idempotent: bool = True,
    ) -> bytes:
        """Return the complete body of a successful reply."""
        return bytes(self._fetch_body(method, path, body, content_type, is_idempotent))

    def fetch_table(self, path: str, form: bytes) -> pa.Table:
        """Return the result of a query whose format is arrow."""
        return pa.ipc.open_stream(pa.py_buffer(self._fetch_body("POST", path, form, FORM_TYPE, True))).read_all()

    def prefer_node(self, address: str | None) -> "Transport":
        """Return a transport that tries the node at `address` first, if that is one of the URLs and is not silent."""
        now = time.monotonic()
        indexes = [index for index, url in enumerate(self._urls) if url.partition("://")[2] == address]
        for index in [*indexes, self._url_index, *range(len(self._urls))]:
            if now >= silence_deadlines.get(self._urls[index], now):
                preferred = object.__new__(Transport)
                vars(preferred).update(vars(self), _url_index=index)
                return preferred
        return self

    def _fetch_body(
        self, method: str, path: str, body: bytes | None, content_type: str, is_idempotent: bool
    ) -> memoryview:
        def read_reply(url: str) -> memoryview:
            with self.open_reply(method, url + path, body, content_type) as reply:
                content = read_body(reply)
                report_warnings(reply)
                return content

        return self.run_with_retries(read_reply, is_idempotent)
