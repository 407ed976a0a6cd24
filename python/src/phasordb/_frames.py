"""The conversion of replies to DataFrames."""

from concurrent import futures
from typing import Any

import numpy as np
import numpy.typing as npt
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

TIME_TYPE = "datetime64[ns, UTC]"
ID_SUFFIX_LENGTH = 37  # "@" and a UUID.
# The kernel clears the new pages of a large frame, which takes as long as filling them.
BYTES_PER_THREAD = 16 << 20
MAX_THREAD_COUNT = 8

Times = npt.NDArray[np.int64]


def index_by_time(table: pa.Table) -> pd.DataFrame:
    frame: pd.DataFrame = table.to_pandas()
    return frame.set_index("time")


def convert_records(records: list[dict[str, Any]], types: dict[str, str]) -> pd.DataFrame:
    """Return a frame of JSON objects. A time can be null, which would otherwise round all times to float64."""
    columns = {}
    for name, column_type in types.items():
        values = [record[name] for record in records]
        columns[name] = pa.array(values, pa.timestamp("ns", "UTC")).to_pandas() if column_type == TIME_TYPE else values
    return pd.DataFrame(columns).astype(types)


def get_sort_key(name: str) -> tuple[str, str]:
    """Return the position of a listed name, which ignores a suffix @UUID."""
    if name[-ID_SUFFIX_LENGTH:].startswith("@") and len(name) > ID_SUFFIX_LENGTH:
        return name[:-ID_SUFFIX_LENGTH], name[-ID_SUFFIX_LENGTH:]
    return name, ""


def sort_names(names: pa.Array) -> pa.Array:
    """Return `names` in the order of a list of streams."""
    if pc.any(pc.match_substring(names, "@")).as_py():
        return pa.array(sorted(names.to_pylist(), key=get_sort_key), pa.string())
    return names.sort()


def list_blocks(table: pa.Table) -> list[tuple[int, Times, npt.NDArray[np.float64]]]:
    """Return the first row, the times and a matrix of values for each run of rows with equal times.

    `table` has the layout "arrays". The results share its memory.
    """
    blocks = []
    batch_start = 0
    for batch in table.to_batches():
        times, values = batch["time"], batch["value"]
        time_offsets, value_offsets = times.offsets.to_numpy(), values.offsets.to_numpy()
        all_times, all_values = times.values.to_numpy().view(np.int64), values.values.to_numpy()
        starts = np.flatnonzero(times.is_valid().to_numpy(zero_copy_only=False)).tolist()
        for start, end in zip(starts, [*starts[1:], batch.num_rows], strict=True):
            block_times = all_times[time_offsets[start] : time_offsets[start + 1]]
            matrix = all_values[value_offsets[start] : value_offsets[end]].reshape(end - start, len(block_times))
            blocks.append((batch_start + start, block_times, matrix))
        batch_start += batch.num_rows
    return blocks


def expand_arrays(table: pa.Table) -> pa.Table:
    """Return the rows name, time and value of `table`, which has the layout "arrays"."""
    names, times = [], []
    for start, block_times, matrix in list_blocks(table):
        names += table["name"].slice(start, len(matrix)).take(np.arange(len(matrix)).repeat(len(block_times))).chunks
        times.append(np.tile(block_times, len(matrix)))
    return pa.table(
        {
            "name": pa.chunked_array(names, pa.string()),
            "time": pa.chunked_array(times, pa.int64()).cast(table["time"].type.value_type),
            "value": pc.list_flatten(table["value"]),
        }
    )


def merge_times(parts: list[Times]) -> Times:
    """Return the sorted union of `parts`, most of which are usually equal."""
    distinct = {part.tobytes(): part for part in parts}
    return np.unique(np.concatenate([np.empty(0, np.int64), *distinct.values()]))


def join_arrays(table: pa.Table, names: list[str] | None) -> pd.DataFrame:
    """Return the frame that the query "join" gives for `table`, which has the layout "arrays".

    The columns have the order of `names`, or else that of a list of streams.
    """
    columns = sort_names(table["name"].unique()) if names is None else pa.array(names, pa.string())
    column_indexes = pc.index_in(table["name"], columns).to_numpy()
    blocks = list_blocks(table)
    times = merge_times([block_times for _, block_times, _ in blocks])
    values = np.empty((len(columns), len(times)))
    is_complete = np.zeros(len(columns), dtype=bool)
    for start, block_times, matrix in blocks:
        is_complete[column_indexes[start : start + len(matrix)]] = len(block_times) == len(times)
    values[~is_complete] = np.nan

    def copy_blocks(first_index: int) -> None:
        for start, block_times, matrix in blocks[first_index::thread_count]:
            indexes = column_indexes[start : start + len(matrix)]
            if len(block_times) == len(times):
                values[indexes] = matrix
            else:
                values[np.ix_(indexes, np.searchsorted(times, block_times))] = matrix

    thread_count = min(1 + values.nbytes // BYTES_PER_THREAD, pa.cpu_count(), MAX_THREAD_COUNT)
    with futures.ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(copy_blocks, range(thread_count)))
    index = pd.DatetimeIndex(times.view("datetime64[ns]"), name="time").tz_localize("UTC")
    return pd.DataFrame(values.T, index=index, columns=pd.Index(columns.to_pandas()), copy=False)
