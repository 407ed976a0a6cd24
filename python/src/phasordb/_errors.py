"""The exception of the package, and its construction from replies and network failures."""

import contextlib
import http.client
import json
import ssl
import urllib.error
from collections.abc import Iterator

CLOSED_CONNECTION_ERRORS = (ConnectionError, ssl.SSLEOFError)


class PhasorDBError(RuntimeError):
    """A failed request.

    `code` is that of the HTTP API. If `retryable` is true, the same request can succeed later.
    If `may_be_stored` is true, a failed write may have stored any of its points.
    """

    def __init__(self, code: str, message: str, retryable: bool = False, may_be_stored: bool = False) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.retryable = retryable
        self.may_be_stored = may_be_stored

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def parse_error(body: bytes) -> PhasorDBError | None:
    """Return the error in `body`, or None if that is not an error document."""
    try:
        document = json.loads(body)
        return PhasorDBError(document["code"], document["message"], document["retryable"], document["may_be_stored"])
    except (ValueError, KeyError, TypeError):
        return None


def is_interrupted_upload(error: Exception) -> bool:
    """Report whether a connection was closed before the end of the body, until which urllib raises URLError."""
    return isinstance(error, urllib.error.URLError) and isinstance(error.reason, CLOSED_CONNECTION_ERRORS)


def is_timeout(error: PhasorDBError) -> bool:
    """Report whether translate_network_errors raised `error` because a node was silent."""
    return isinstance(getattr(error.__cause__, "reason", error.__cause__), TimeoutError)


@contextlib.contextmanager
def translate_network_errors() -> Iterator[None]:
    """Raise the failures of a connection as PhasorDBError."""
    try:
        yield
    except (OSError, http.client.HTTPException) as error:
        cause = getattr(error, "reason", error)
        if isinstance(cause, ssl.SSLCertVerificationError):
            raise PhasorDBError("tls", f"{cause}; pass the cluster's ca.crt as tls_ca") from error
        if isinstance(cause, ssl.SSLError) and cause.errno == ssl.SSL_ERROR_SSL:
            raise PhasorDBError("tls", f"{cause}; check that the server uses TLS") from error
        was_sent = not is_interrupted_upload(error)  # A node stores nothing of a partial body.
        raise PhasorDBError("unavailable", repr(cause), retryable=True, may_be_stored=was_sent) from error
