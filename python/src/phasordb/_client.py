"""The operations of the HTTP API."""

import json
import os
import pathlib
import urllib.parse
from collections.abc import Mapping, Sequence
from typing import Any, Literal, NotRequired, TypedDict, Unpack, cast

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from . import _write
from ._errors import PhasorDBError
from ._frames import ID_SUFFIX_LENGTH, TIME_TYPE, convert_records, index_by_time, join_arrays
from ._parameters import (
    AggregateQuery,
    Duration,
    EventQuery,
    ExcursionQuery,
    IntervalSelection,
    PointQuery,
    QualityQuery,
    Query,
    ScanQuery,
    Selection,
    TableQuery,
    WindowQuery,
    build_snapshot_request,
    encode_form,
    format_parameters,
)
from ._subscription import Subscription
from ._tables import Tables
from ._transport import Transport
from ._upload import send_parts

STREAMS_PER_PAGE = 1000
# A frame with only these parameters is joined here, from arrays, which is faster and has no limit.
ARRAY_PARAMETERS = {"stream", "prefix", "contains", "tag", "start", "end", "time_unit", "snapshot", "run"}
# The server joins a shorter list of names, and gives each column the listed name of its stream.
MAX_JOINED_STREAMS = 4096

ArrowQuery = Literal[
    "join", "raw", "windows", "batch/raw", "batch/windows", "aggregate", "earliest", "latest", "nearest", "streams"
]


class Stream(TypedDict):
    name: str
    id: str
    tags: dict[str, str]


class Device(TypedDict):
    """The health of a device, with times in nanoseconds."""

    name: str
    state: Literal["ok", "invalid", "silent", "never_connected"]
    last_frame: int | None
    latency: int | None
    missing_fraction: float
    flagged_fraction: float
    detail: str
    collectors: list[dict[str, str]]


class Snapshot(TypedDict):
    """A snapshot, with times in Unix nanoseconds. A whole one has its counts only if it was measured."""

    name: str
    created: int
    partial: bool
    start: int
    end: int
    stream_count: NotRequired[int]
    point_count: NotRequired[int]
    size_bytes: NotRequired[int]


class Partition(TypedDict):
    """A part of a scan, which covers the interval [start, end) in Unix nanoseconds."""

    path: str
    owner: NotRequired[str]
    start: int
    end: int
    stream_count: int
    estimated_row_count: int


class Scan(TypedDict):
    """Disjoint partitions of one snapshot. `expires` is in Unix nanoseconds, if the scan has created that."""

    snapshot: str
    expires: NotRequired[int]
    stream_count: int
    partitions: list[Partition]


class ChangedInterval(TypedDict):
    """The interval [start, end) of a stream, in Unix nanoseconds."""

    name: str
    start: int
    end: int


class ConflictingRun(TypedDict):
    id: str
    preferred: bool


class Conflict(TypedDict):
    """The interval [start, end) of a stream, in Unix nanoseconds, in which runs differ at `count` times."""

    name: str
    start: int
    end: int
    count: int
    runs: list[ConflictingRun]


def load_token() -> str | None:
    if path := os.environ.get("PHASORDB_TOKEN_FILE"):
        return pathlib.Path(path).read_text().strip()
    return os.environ.get("PHASORDB_TOKEN")


class Client:
    """A client of one cluster. Threads can share it. A failed request raises PhasorDBError."""

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        tls_ca: str | os.PathLike[str] | None = None,
        timeout_seconds: float = 90,
        retry_seconds: float = 30,
    ) -> None:
        """Use the nodes at `url`. The variables PHASORDB_* supply an omitted `url`, `token` or `tls_ca`.

        An attempt fails if its node is silent for `timeout_seconds`. A request is repeated for
        `retry_seconds` after its first retryable error.
        """
        if url is None:
            url = os.environ.get("PHASORDB_URL") or "http://127.0.0.1:8420"
        self._transport = Transport(
            [part.strip() for part in url.split(",")] if isinstance(url, str) else url,
            load_token() if token is None else token,
            tls_ca or os.environ.get("PHASORDB_TLS_CA"),
            timeout_seconds,
            retry_seconds,
        )
        # By stream name. These need no further check, whose queries can fail in an outage that writes survive.
        self._written_units: dict[str, str] = {}

    def query_json(self, query: str, /, **parameters: object) -> Any:
        """Return the decoded reply of any query, such as "latest" or "completeness"."""
        return json.loads(self._transport.send_request("POST", f"/v1/{query}", encode_form(parameters)))

    def query_arrow(self, query: ArrowQuery, /, **parameters: object) -> pa.Table:
        """Return the result of a query as a table, in which an absent value is null."""
        return self._transport.fetch_table(f"/v1/{query}", encode_form({**parameters, "format": "arrow"}))

    def read_frame(self, **parameters: Unpack[PointQuery]) -> pd.DataFrame:
        """Return one column for each stream or quantity, joined on UTC time. An absent value is NaN."""
        texts = format_parameters(parameters)
        names = list(dict.fromkeys(texts["stream"])) if "stream" in texts else None
        if texts.keys() <= ARRAY_PARAMETERS and (names is None or len(names) > MAX_JOINED_STREAMS):
            if (table := self._read_arrays(texts)) and names:
                self._require_streams(table, texts.get("snapshot"))
                if repeated := set(names).difference(table["name"].to_pylist()):
                    raise ValueError(f"stream={min(repeated)!r} is another name of a selected stream; pass only one")
            if table:
                return join_arrays(table, names)
        return index_by_time(self.query_arrow("join", **texts))

    def _read_arrays(self, parameters: Mapping[str, object]) -> pa.Table | None:
        """Return None if the request is invalid, as it is for a node of release 0.4.0."""
        try:
            return self.query_arrow("batch/raw", **parameters, layout="arrays", count_flagged=True)
        except PhasorDBError as error:
            if error.code != "invalid":
                raise
            return None

    def _require_streams(self, arrays: pa.Table, snapshot: object) -> None:
        """Raise the error not_found if a stream without points does not exist."""
        if names := arrays["name"].filter(pc.equal(pc.list_value_length(arrays["value"]), 0)).to_pylist():
            self.query_json("streams", stream=names, snapshot=snapshot, limit=1)

    def read_points(self, **parameters: Unpack[PointQuery]) -> pa.Table:
        """Return the columns name, time and value of any number of streams. Those are in no particular order."""
        return self.query_arrow("batch/raw", **parameters)

    def read_latest(self, *, snapshot: str | None = None, **selection: Unpack[Selection]) -> pd.DataFrame:
        """Return the time and the value of the last point of each stream, and whether it is flagged, by name."""
        table = self.query_arrow("latest", snapshot=snapshot, **selection)
        frame: pd.DataFrame = table.to_pandas(types_mapper={pa.bool_(): pd.BooleanDtype()}.get)
        return frame.set_index("name")

    def read_aggregate(self, **parameters: Unpack[AggregateQuery]) -> pd.DataFrame:
        """Return the count, min, mean, median, max and spread over the streams, at each time or in each window."""
        return index_by_time(self.query_arrow("aggregate", **parameters))

    def read_windows(self, **parameters: Unpack[WindowQuery]) -> pd.DataFrame:
        """Return the statistics of one stream or quantity in each window that has a point that is not flagged."""
        return index_by_time(self.query_arrow("windows", **parameters))

    def find_excursions(self, **parameters: Unpack[ExcursionQuery]) -> pd.DataFrame:
        """Return one row for each run of points beyond a threshold."""
        excursions = self.query_json("excursions", **parameters)["excursions"]
        types = {"name": "str", "first": TIME_TYPE, "last": TIME_TYPE, "count": "int64", "extreme": "float64"}
        if parameters.get("relative_to"):
            types |= {"nominal": "float64", "extreme_per_unit": "float64"}
        return convert_records(excursions, types)

    def find_events(self, **parameters: Unpack[EventQuery]) -> pd.DataFrame:
        """Return one row for each stream of each event, which is a group of excursions that overlap in time.

        The column event numbers the events in time order. The deepest stream of each is first, unless `order` is set.
        """
        events = self.query_json("events", **parameters)["events"]
        rows = [
            {"event": number, "start": event["start"], "end": event["end"], **stream}
            for number, event in enumerate(events)
            for stream in event["streams"]
        ]
        types = {"event": "int64", "start": TIME_TYPE, "end": TIME_TYPE, "name": "str", "first": TIME_TYPE}
        types |= {"last": TIME_TYPE, "count": "int64", "extreme": "float64", "depth": "float64"}
        if parameters.get("relative_to"):
            types |= {"nominal": "float64", "extreme_per_unit": "float64"}
        return convert_records(rows, types)

    def check_quality(self, **parameters: Unpack[QualityQuery]) -> pd.DataFrame:
        """Return one row for each stream that has stopped, or has gaps or flagged samples. The worst is first."""
        types = {"name": "str", "state": "str", "lost_fraction": "float64", "last": TIME_TYPE}
        types |= dict.fromkeys(["expected", "received", "flagged", "non_finite", "gap_count"], "int64")
        return convert_records(self.query_json("quality", **parameters)["streams"], types)

    def create_scan(self, **parameters: Unpack[ScanQuery]) -> Scan:
        """Divide the points, or with `width` the windows, into partitions of one consistent state."""
        return cast(Scan, self.query_json("scans", **parameters))

    def read_partition(self, partition: Partition) -> pa.Table:
        """Return the rows of a partition. Any client of the cluster can read it, in any process."""
        path, _, form = partition["path"].partition("?")
        return self._transport.prefer_node(partition.get("owner")).fetch_table(path, form.encode())

    def delete_scan(self, scan: Scan) -> None:
        """Release the snapshot that `scan` has created, unless that is already deleted or expired."""
        try:
            if "expires" in scan:  # Its name is never reused, so a repetition deletes nothing else.
                self._transport.send_request("DELETE", f"/v1/scans/{scan['snapshot']}")
        except PhasorDBError as error:
            if error.code != "not_found":
                raise

    def open_tables(self, *, width: Duration | None = None, **parameters: Unpack[TableQuery]) -> Tables:
        """Return the selection as tables for DuckDB, Polars and Dask. They omit flagged samples."""
        return Tables(self, width, parameters)

    def list_streams(self, *, snapshot: str | None = None, **selection: Unpack[Selection]) -> list[Stream]:
        """Return the selected streams, or all of them, in the order of their names."""
        parameters = format_parameters({**selection, "snapshot": snapshot, "limit": STREAMS_PER_PAGE})
        streams: list[Stream] = []
        while True:
            page = self.query_json("streams", **parameters)["streams"]
            streams += page
            if len(page) < STREAMS_PER_PAGE:
                return streams
            parameters |= {"after": [page[-1]["name"]], "after_id": [page[-1]["id"]]}

    def write_frame(
        self, frame: pd.DataFrame, *, tags: Mapping[str, Mapping[str, str]] | None = None, keep_nan: bool = False
    ) -> int:
        """Call write_table for a frame with a DatetimeIndex. A NaN is an absent value unless `keep_nan` is true."""
        return self.write_table(_write.convert_frame(frame, keep_nan), tags=tags)

    def write_table(self, table: pa.Table, *, tags: Mapping[str, Mapping[str, str]] | None = None) -> int:
        """Store a table of any size, and return the number of points once all are durable.

        The first column has the times. Each other one is a stream, in which a null is an absent value.
        A new stream gets the metadata of its field, and `tags[name]`, as its tags.
        A unit other than that of an existing stream raises ValueError, and nothing is stored.
        """
        table = _write.cast_table(table, tags or {})
        stated_units = _write.list_stated_units(table)
        self._check_units({key: unit for key, unit in stated_units.items() if self._written_units.get(key) != unit})
        parts = list(_write.split_table(table))
        # The later of two equal times must win, so parts that may share a time are sent in order.
        max_thread_count = _write.CONCURRENT_REQUEST_COUNT if _write.has_increasing_times(table) else 1
        try:
            point_count = send_parts(self._write_part, parts, max_thread_count)
        except PhasorDBError as error:
            error.may_be_stored |= len(parts) > 1
            raise
        self._written_units.update(stated_units)
        return point_count

    def _check_units(self, units_by_name: Mapping[str, str]) -> None:
        names = list(units_by_name)
        units_by_suffix = {name[-ID_SUFFIX_LENGTH:].lower(): unit for name, unit in units_by_name.items()}
        for start in range(0, len(names), STREAMS_PER_PAGE):
            for stream in self._describe_streams(names[start : start + STREAMS_PER_PAGE]):
                # The listed name and the name of the column can differ in the suffix @UUID.
                suffix, stored_unit = "@" + stream["id"], stream["tags"].get("unit")
                stated_unit = units_by_suffix.get(suffix) or units_by_name[stream["name"].removesuffix(suffix)]
                if stored_unit and stored_unit != stated_unit:
                    raise ValueError(
                        f"the column {stream['name']!r} has the unit {stated_unit!r}, but its stream has "
                        f"{stored_unit!r}; convert the values, or correct the stream with 'phasordb tag'"
                    )

    def _describe_streams(self, names: Sequence[str]) -> list[Stream]:
        """Return the streams of `names` that exist. Without the scope read, return none."""
        try:
            return cast(list[Stream], self.query_json("streams", stream=names, unknown="omit")["streams"])
        except PhasorDBError as error:
            error.may_be_stored = False
            if error.code != "forbidden":
                raise
            return []

    def _write_part(self, part: pa.Table) -> int:
        body = _write.encode_table(part)
        reply = self._transport.send_write("/v1/write", body, "application/vnd.apache.arrow.stream")
        return int(json.loads(reply)["point_count"])

    def update_tags(self, changes: Mapping[str, str | None], /, **selection: Unpack[Selection]) -> int:
        """Set the tags in `changes` on the selected streams, and return their number. None removes a tag."""
        path = "/v1/streams?" + encode_form(selection).decode()
        body = json.dumps({"tags": dict(changes)}).encode()
        if "unit" in changes:
            self._written_units.clear()
        return int(json.loads(self._transport.send_write(path, body, "application/json", "PATCH"))["stream_count"])

    def list_devices(self, *, prefix: str | None = None, state: str | Sequence[str] | None = None) -> list[Device]:
        """Return the health of the devices that collectors receive, in the order of their names."""
        path = "/v1/devices?" + encode_form({"prefix": prefix, "state": state}).decode()
        return cast(list[Device], json.loads(self._transport.send_request("GET", path))["devices"])

    def create_snapshot(self, name: str, **selection: Unpack[IntervalSelection]) -> Snapshot:
        """Create a snapshot of the selection, or of everything. After a retryable error, it may exist."""
        body = json.dumps(build_snapshot_request(name, selection)).encode()
        reply = self._transport.send_request("POST", "/v1/snapshots", body, "application/json", is_idempotent=False)
        return cast(Snapshot, json.loads(reply))

    def list_snapshots(self, *, measure: bool = False) -> list[Snapshot]:
        """Return all snapshots. `measure` adds the sizes of whole ones, which takes longer."""
        reply = self._transport.send_request("GET", f"/v1/snapshots?measure={json.dumps(measure)}")
        return cast(list[Snapshot], json.loads(reply)["snapshots"])

    def delete_snapshot(self, name: str) -> None:
        """Delete a snapshot. After a retryable error, it may be deleted."""
        created = next((snapshot["created"] for snapshot in self.list_snapshots() if snapshot["name"] == name), 0)
        # If the request arrives late, it must not delete a later snapshot of that name.
        path = f"/v1/snapshots/{urllib.parse.quote(name, safe='')}?created={created}"
        self._transport.send_request("DELETE", path, is_idempotent=False)

    def list_changes(self, since: str, **parameters: Unpack[Query]) -> list[ChangedInterval]:
        """Return intervals that cover every write and deletion after the snapshot `since`."""
        return cast(list[ChangedInterval], self.query_json("changes", since=since, **parameters)["changes"])

    def list_conflicts(self, **parameters: Unpack[Query]) -> list[Conflict]:
        """Return the intervals in which a stream has several values for a time. `read_frame(run=...)` reads each."""
        return cast(list[Conflict], self.query_json("conflicts", **parameters)["conflicts"])

    def prefer_run(self, run: str, **selection: Unpack[IntervalSelection]) -> int:
        """Make queries return the values of `run` in the selected conflicts, and return their number."""
        body = encode_form({**selection, "run": run})
        reply = self._transport.send_request("POST", "/v1/conflicts/prefer", body, is_idempotent=False)
        return int(json.loads(reply)["point_count"])

    def subscribe(self, *, cursor: str | None = None, **selection: Unpack[Selection]) -> Subscription:
        """Deliver, at least once, the writes and deletions that follow this call or `cursor`."""
        return Subscription(self._transport, selection, cursor)
