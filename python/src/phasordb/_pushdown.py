"""The names and times that the filter of a query engine can match.

Arrow decides whether a filter can hold under a condition such as `time < t`, so no expression is parsed here.
It answers yes if it cannot tell, which only widens a query.
"""

from collections.abc import Callable, Sequence

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs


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
