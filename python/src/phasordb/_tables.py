"""One state of the cluster as tables for DuckDB, Polars and Dask."""

from __future__ import annotations

import collections
import functools
import itertools
import re
import types
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent import futures
from typing import TYPE_CHECKING, Any, Literal, Self, cast

import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds

from . import _pushdown
from ._frames import expand_arrays
from ._parameters import Duration, TableQuery, format_parameters

if TYPE_CHECKING:
    import dask.dataframe
    import duckdb
    import polars

    from ._client import Client, Partition

TableName = Literal["points", "windows"]

TIME_TYPE = pa.timestamp("ns", "UTC")
POINT_SCHEMA = pa.schema({"name": pa.string(), "time": TIME_TYPE, "value": pa.float64()})
WINDOW_SCHEMA = pa.schema(
    {"name": pa.string(), "time": TIME_TYPE, "count": pa.int64()}
    | dict.fromkeys(["min", "mean", "max", "stddev"], pa.float64())
)
SELECTION_PARAMETERS = ("stream", "prefix", "contains", "tag")
# An engine in this process holds that many partitions, besides the one that it reads.
PREFETCHED_PARTITION_COUNT = 3
# A longer list of names is not pushed down, because the server selects by prefix or tag more cheaply.
MAX_PUSHED_NAMES = 10_000
MAX_LISTED_STREAMS = 100_000
MAX_PARTITION_ROWS = 2**31 - 1
# Earlier releases can truncate the times of a filter to microseconds. pyproject.toml has the same bound.
MIN_POLARS_VERSION = (1, 43, 2)


def list_float_columns(schema: pa.Schema) -> list[str]:
    """Return the columns whose filters an engine must evaluate itself, because it orders NaN last and Arrow does not.

    Each is multiplied by 1, which changes no value, and through which no filter is pushed down.
    """
    return [field.name for field in schema if pa.types.is_floating(field.type)]


def rename_similar_columns(table: pa.Table) -> pa.Table:
    """Give a suffix to the columns whose names differ only in letter case from another. One in lower case keeps it."""
    names: list[str] = table.column_names
    reserved = {name.lower() for name in names}
    used: set[str] = set()
    for index, name in sorted(enumerate(names), key=lambda item: item[1] != item[1].lower()):
        if name.lower() in used:
            candidates = (f"{name}_{number}" for number in itertools.count(2))
            names[index] = next(candidate for candidate in candidates if candidate.lower() not in reserved)
            reserved.add(names[index].lower())
            message = f"DuckDB ignores letter case, so the tag {name!r} is the column {names[index]!r}"
            warnings.warn(message, stacklevel=3)
        used.add(name.lower())
    return table.rename_columns(names)


def read_partition(client: Client, schema: pa.Schema, partition: Partition) -> pa.Table:
    if "value" in schema.names:  # Arrays have 8 bytes for each point, and rows 20.
        table = expand_arrays(client.read_partition({**partition, "path": partition["path"] + "&layout=arrays"}))
    else:
        table = client.read_partition(partition)
    return table.select(schema.names).cast(schema)


def read_partition_frame(client: Client, schema: pa.Schema, partition: Partition) -> pd.DataFrame:
    frame: pd.DataFrame = read_partition(client, schema, partition).to_pandas()
    return frame


def prefetch_batches(
    read_batches: Callable[[Partition], list[pa.RecordBatch]], partitions: Sequence[Partition]
) -> Iterator[pa.RecordBatch]:
    with futures.ThreadPoolExecutor(PREFETCHED_PARTITION_COUNT) as pool:
        pending: collections.deque[futures.Future[list[pa.RecordBatch]]] = collections.deque()
        for partition in partitions:
            pending.append(pool.submit(read_batches, partition))
            if len(pending) > PREFETCHED_PARTITION_COUNT:
                yield from pending.popleft().result()
        while pending:
            yield from pending.popleft().result()


class ScanDataset(ds.Dataset):  # type: ignore[misc]
    """A table that plans a scan for each query of an engine. A registered reader would be empty in the second."""

    def __init__(self, tables: Tables, name: TableName, schema: pa.Schema) -> None:
        self._tables, self._name, self._schema = tables, name, schema

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    def scanner(self, columns: list[str] | None = None, filter: ds.Expression | None = None, **_: Any) -> Any:
        """Return the part of a Scanner that DuckDB uses. A real one buffers all input that its consumer lags behind."""
        schema = self._schema if columns is None else pa.schema(map(self._schema.field, columns))
        reader = pa.RecordBatchReader.from_batches(schema, self.to_batches(columns, filter))
        return types.SimpleNamespace(to_reader=lambda: reader)

    def to_batches(
        self, columns: list[str] | None = None, filter: ds.Expression | None = None, **_: Any
    ) -> Iterator[pa.RecordBatch]:
        bounds = None
        if filter is not None:
            # This raises an error if the engine has pushed down a filter that Arrow could evaluate differently.
            self._schema.empty_table().drop_columns(list_float_columns(self._schema)).filter(filter)
            bounds = _pushdown.widen_time_sets(filter, _pushdown.EXTREME_OFFSETS)
            filter = _pushdown.widen_time_sets(filter, _pushdown.ALL_OFFSETS)

        def read_batches(partition: Partition) -> list[pa.RecordBatch]:
            table = read_partition(self._tables.client, self._schema, partition)
            table = table if filter is None else table.filter(filter)
            return cast(list[pa.RecordBatch], (table if columns is None else table.select(columns)).to_batches())

        return prefetch_batches(read_batches, self._tables.plan_partitions(self._name, bounds, self._schema))


class Tables:
    """The tables streams, points and windows of a selection, in one snapshot. Client.open_tables creates it."""

    def __init__(self, client: Client, width: Duration | None, parameters: TableQuery) -> None:
        if "id" in parameters:
            raise ValueError("id is not supported, because the tables are joined by name; pass stream")
        self.client = client
        self._width = None if width is None else pd.Timedelta(width).value
        self._parameters: dict[str, object] = {"exclude_status": "auto", **format_parameters(parameters)}
        if not self._parameters.keys() & set(SELECTION_PARAMETERS):
            self._parameters["prefix"] = ""
        names = cast(list[str], self._parameters.get("stream", []))
        if any("@" in name for name in names):  # Points have the name of the request, and streams the stored one.
            stored = client.query_arrow("streams", stream=names, snapshot=self._parameters.get("snapshot"))
            self._parameters["stream"] = list(dict.fromkeys(stored["name"].to_pylist()))
        # This scan resolves times such as now-1h, and the anchor of the windows, once for all queries.
        self._scan = client.query_json(
            "scans", **self._parameters | {"width": self._width, "partition_rows": MAX_PARTITION_ROWS}
        )
        self._start = min((partition["start"] for partition in self._scan["partitions"]), default=0)
        self._end = max((partition["end"] for partition in self._scan["partitions"]), default=0)
        self._parameters |= {"snapshot": self._scan["snapshot"], "time_unit": "ns", "expires_in": None}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the snapshot, unless it is the caller's. Later queries fail."""
        self.client.delete_scan(self._scan)

    @functools.cached_property
    def streams(self) -> pa.Table:
        """The name, the ID and the tags of each selected stream."""
        parameters = {name: self._parameters.get(name) for name in (*SELECTION_PARAMETERS, "snapshot")}
        streams = self.client.query_arrow("streams", **parameters)
        if len(streams) < self._scan["stream_count"]:
            raise ValueError(f"{self._scan['stream_count']} streams are selected, but their table holds {len(streams)}")
        return streams

    def register_in_duckdb(self, connection: duckdb.DuckDBPyConnection) -> None:
        """Create the views streams, points and, with a width, windows. Their times are in UTC, without a zone."""
        connection.register("streams", rename_similar_columns(self.streams))
        names: list[TableName] = ["points"] if self._width is None else ["points", "windows"]
        for name in names:
            # DuckDB would silently truncate a time with a zone to microseconds.
            schema = self._get_schema(name).set(1, pa.field("time", pa.timestamp("ns")))
            floats = ", ".join(f'"{column}" * 1.0::DOUBLE AS "{column}"' for column in list_float_columns(schema))
            connection.register(
                name, connection.from_arrow(ScanDataset(self, name, schema)).project(f"* REPLACE ({floats})")
            )

    def scan_with_polars(self, name: TableName = "points") -> polars.LazyFrame:
        """Return a table whose filters on name and time select what is read."""
        import polars

        if tuple(map(int, re.findall(r"\d+", polars.__version__))) < MIN_POLARS_VERSION:
            expected = ".".join(map(str, MIN_POLARS_VERSION))
            raise ImportError(f"polars {polars.__version__} can omit rows, expected at least {expected}")
        schema = self._get_schema(name)
        scan = polars.scan_pyarrow_dataset(ScanDataset(self, name, schema))
        return scan.with_columns(polars.col(column) * 1.0 for column in list_float_columns(schema))

    def read_with_dask(self, name: TableName = "points") -> dask.dataframe.DataFrame:
        """Return a frame whose partitions the workers read from the cluster. They receive the client's token."""
        import dask.dataframe

        schema = self._get_schema(name)
        partitions, empty = self.plan_partitions(name, None, schema), schema.empty_table().to_pandas()
        frame: dask.dataframe.DataFrame
        if partitions:
            read = functools.partial(read_partition_frame, self.client, schema)
            frame = dask.dataframe.from_map(read, partitions, meta=empty, label=f"phasordb-{name}")
        else:
            frame = dask.dataframe.from_pandas(empty)
        return frame

    def plan_partitions(self, name: TableName, condition: ds.Expression | None, schema: pa.Schema) -> list[Partition]:
        """Return partitions that include every row for which `condition` is true."""
        width = self._width if name == "windows" else None
        start, end = self._start, self._end
        selection: Mapping[str, object] = {}
        if condition is not None:
            start, end = _pushdown.narrow_interval(condition, start, end, schema)
        if condition is not None and self._scan["stream_count"] <= MAX_LISTED_STREAMS:
            all_names = cast(list[str], self._parameters.get("stream") or self.streams["name"].to_pylist())
            names = _pushdown.select_names(condition, all_names, schema)
            if not names:
                return []
            if len(names) < min(len(all_names), MAX_PUSHED_NAMES):
                selection = dict.fromkeys(SELECTION_PARAMETERS) | {"stream": names}
        if width:  # A window is selected by its start, and has all of its points.
            start, end = start + (self._start - start) % width, min(end + (self._start - end) % width, self._end)
        if start >= end:
            return []
        scan = self.client.query_json(
            "scans", **{**self._parameters, **selection} | {"start": start, "end": end, "width": width}
        )
        partitions: list[Partition] = scan["partitions"]
        return partitions

    def _get_schema(self, name: TableName) -> pa.Schema:
        if name not in ("points", "windows") or (name == "windows" and self._width is None):
            raise ValueError(f"name={name!r}, expected 'points', or 'windows' if open_tables had a width")
        return POINT_SCHEMA if name == "points" else WINDOW_SCHEMA
