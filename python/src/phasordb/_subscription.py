"""A subscription that resumes from its cursor when its connection fails."""

import dataclasses
import http.client
import json
from typing import Any, Self

import numpy as np
import numpy.typing as npt

from ._errors import PhasorDBError, parse_error
from ._parameters import Selection, encode_form, format_parameters
from ._transport import FORM_TYPE, Transport


@dataclasses.dataclass(frozen=True, eq=False)
class Points:
    """Points of one stream, with times in Unix nanoseconds. The later of two equal times wins."""

    name: str
    times: npt.NDArray[np.int64]
    values: npt.NDArray[np.float64]
    id: str | None = None
    """The ID of the stream, if it is not the one that is derived from the name."""


@dataclasses.dataclass(frozen=True)
class Deletion:
    """A deletion of the points in [start, end), and of the stream if `whole_stream` is true."""

    name: str
    start: int
    end: int
    whole_stream: bool = False
    id: str | None = None


@dataclasses.dataclass(frozen=True)
class Batch:
    """Changes to apply in order, and the cursor to save afterwards. There may be no changes."""

    changes: list[Points | Deletion]
    cursor: str


def read_event(reply: http.client.HTTPResponse) -> dict[bytes, bytes]:
    """Return the fields of the next complete server-sent event."""
    fields: dict[bytes, bytes] = {}
    for line in reply:
        if line == b"\n":
            return fields
        name, _, value = line.partition(b":")
        fields[name] = value.strip()
    raise PhasorDBError("unavailable", "the connection of the subscription ended", retryable=True)


def parse_change(element: dict[str, Any], is_deletion: bool) -> Points | Deletion:
    name, stream_id = element["name"], element.get("id")
    if is_deletion:
        return Deletion(name, element["start"], element["end"], element.get("whole_stream", False), stream_id)
    # The function float also parses the strings that represent non-finite values.
    values = np.fromiter(map(float, element["values"]), np.float64)
    return Points(name, np.array(element["times"], np.int64), values, stream_id)


def parse_event(fields: dict[bytes, bytes]) -> Batch:
    event_type, data = fields.get(b"event"), fields.get(b"data", b"")
    if event_type == b"error" or b"id" not in fields:
        raise parse_error(data) or PhasorDBError("http", f"the event {fields!r:.200} has no cursor")
    elements = json.loads(data)["streams"] if data else []
    return Batch([parse_change(element, event_type == b"delete") for element in elements], fields[b"id"].decode())


class Subscription:
    """An iterator of batches, for one thread. `cursor` is that of the last batch, or of the start."""

    def __init__(self, transport: Transport, selection: Selection, cursor: str | None) -> None:
        self.cursor = cursor or ""
        self._transport = transport
        self._selection = format_parameters(selection)
        self._reply: http.client.HTTPResponse | None = None
        self._is_closed = False
        next(self)  # The first event has only a cursor, from which a failed connection can be resumed.

    def _read_batch(self, url: str) -> Batch:
        if self._reply is None:
            form = encode_form({**self._selection, "cursor": self.cursor or None})
            self._reply = self._transport.open_reply("POST", url + "/v1/subscribe", form, FORM_TYPE)
        try:
            return parse_event(read_event(self._reply))
        except BaseException:  # A KeyboardInterrupt can also leave an event partly read.
            self._close_reply()
            raise

    def _close_reply(self) -> None:
        if self._reply is not None:
            self._reply.close()
            self._reply = None

    def close(self) -> None:
        """End the connection and the iteration."""
        self._is_closed = True
        self._close_reply()

    def __next__(self) -> Batch:
        if self._is_closed:
            raise StopIteration
        batch = self._transport.run_with_retries(self._read_batch)
        self.cursor = batch.cursor
        return batch

    def __iter__(self) -> Self:
        return self

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
