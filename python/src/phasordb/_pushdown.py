"""The names and times that the filter of a query engine can match.

Arrow decides whether a filter can hold under a condition such as `time < t`, so no expression is parsed here.
It answers yes if it cannot tell, which only widens a query.
"""

from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs

MICROSECOND_SET_TYPE = pa.list_(pa.timestamp("us"))
# The distances from a truncated time to those that it can stand for, and the extremes of them.
ALL_OFFSETS = range(-999, 1000)
EXTREME_OFFSETS = (-999, 999)


def widen_time_sets(condition: ds.Expression, offsets: Sequence[int]) -> ds.Expression:
    """Return `condition` with the nanoseconds at `offsets` from each time of its `is_in` calls.

    DuckDB truncates the times of an IN list, and the keys of a small join, to microseconds. It repeats those filters
    on the scanned rows. An expression exposes the options of its calls only in its pickled form, which is a table.
    """
    deserialize, (serialized,) = condition.__reduce__()
    table = pa.ipc.open_file(serialized).read_all()
    for index, column in enumerate(table.columns):
        if pa.types.is_struct(column.type) and column.type[0].type == MICROSECOND_SET_TYPE:
            (times, *options), names = column.chunk(0).flatten(), column.type.names
            nanoseconds = np.add.outer(times.values.drop_null().cast(pa.int64()).to_numpy() * 1000, offsets)
            widened = pa.ListArray.from_arrays([0, nanoseconds.size], pa.array(nanoseconds.ravel(), pa.timestamp("ns")))
            table = table.set_column(index, "", pa.StructArray.from_arrays([widened, *options], names))
    sink = pa.BufferOutputStream()
    with pa.ipc.new_file(sink, table.schema) as writer:
        writer.write_table(table)
    return deserialize(sink.getvalue())


def list_possible(condition: ds.Expression, guarantees: Sequence[ds.Expression], schema: pa.Schema) -> list[int]:
    """Return the indexes of the guarantees under which `condition` may be true."""
    dataset = ds.FileSystemDataset.from_paths(  # No path is opened.
        [str(index) for index in range(len(guarantees))],
        schema=schema,
        format=ds.IpcFileFormat(),
        filesystem=pyarrow.fs.LocalFileSystem(),
        partitions=guarantees,
    )
    return [int(fragment.path) for fragment in dataset.get_fragments(condition)]


def select_names(condition: ds.Expression, names: Sequence[str], schema: pa.Schema) -> list[str]:
    return [names[index] for index in list_possible(condition, [ds.field("name") == name for name in names], schema)]


def narrow_interval(condition: ds.Expression, start: int, end: int, schema: pa.Schema) -> tuple[int, int]:
    """Return the part of [start, end) in which the column time may satisfy `condition`."""

    def is_possible(guarantee: ds.Expression) -> bool:
        return bool(list_possible(condition, [guarantee], schema))

    def convert(time: int) -> pa.Scalar:
        return pa.scalar(time, schema.field("time").type)

    def find_first(is_reached: Callable[[int], bool]) -> int:
        low, high = start, end
        while low < high:
            middle = (low + high) // 2
            low, high = (low, middle) if is_reached(middle) else (middle + 1, high)
        return low

    return (
        find_first(lambda time: is_possible(ds.field("time") <= convert(time))),
        find_first(lambda time: not is_possible(ds.field("time") >= convert(time))),
    )
