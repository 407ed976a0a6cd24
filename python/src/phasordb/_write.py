"""The conversion of tables to the bodies of Arrow writes."""

import io
from collections.abc import Iterator, Mapping

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

# Four such requests need about two thirds of a node's memory for HTTP writes.
POINTS_PER_REQUEST = 1 << 19
CONCURRENT_REQUEST_COUNT = 4
# This many streams are within the limits of a write even if each has the largest possible tags.
STREAMS_PER_REQUEST = 512
MAX_EXACT_INTEGER = 1 << 53


def replace_nan_by_null(column: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    column = decode_dictionary(column)
    return pc.if_else(pc.is_nan(column), None, column) if pa.types.is_floating(column.type) else column


def decode_dictionary(column: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    return column.cast(column.type.value_type) if pa.types.is_dictionary(column.type) else column


def convert_decimals(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return the nearest float64 of each decimal, which Arrow's direct cast misses. Other values are unchanged."""
    column = decode_dictionary(column)
    if not pa.types.is_decimal(column.type):
        return column
    for extreme in pc.min_max(column).as_py().values():
        if extreme is not None and not -MAX_EXACT_INTEGER <= extreme <= MAX_EXACT_INTEGER:
            raise ValueError(f"the decimal {extreme} is beyond 2^53, so its integer part could be rounded")
    return column.cast(pa.string()).cast(pa.float64())


def convert_frame(frame: pd.DataFrame, keep_nan: bool) -> pa.Table:
    index_type = frame.index.dtype
    has_arrow_times = isinstance(index_type, pd.ArrowDtype) and pa.types.is_timestamp(index_type.pyarrow_dtype)
    if not (isinstance(frame.index, pd.DatetimeIndex) or has_arrow_times):
        raise TypeError(f"the index has the type {index_type}, expected a DatetimeIndex or Arrow timestamps")
    if not all(isinstance(name, str) for name in frame.columns):
        raise TypeError(f"the columns are {frame.columns!r}, expected stream names")
    # A Series for each column would take most of the time of a wide write.
    is_uniform = all(dtype == np.float64 for dtype in frame.dtypes)
    columns = list(frame.to_numpy().T) if is_uniform else [column for _, column in frame.items()]
    values = [pa.array(column, from_pandas=not keep_nan) for column in columns]
    if not (keep_nan or is_uniform):  # from_pandas has no effect on an extension array.
        values = [replace_nan_by_null(column) for column in values]
    return pa.table([pa.array(frame.index), *values], names=["time", *frame.columns])


def cast_table(table: pa.Table, tags: Mapping[str, Mapping[str, str]]) -> pa.Table:
    """Return `table` with the types of a write and with `tags` as metadata. A cast that would round fails."""
    times, *columns = table.columns
    names = table.column_names[1:]
    if not (pa.types.is_timestamp(times.type) or pa.types.is_int64(times.type)) or times.null_count:
        raise ValueError(
            f"the times are {times.type} with {times.null_count} nulls, expected timestamps or int64 without nulls"
        )
    if len(set(names)) < len(names):
        raise ValueError("two columns have the same name, expected one column for each stream")
    if unknown_names := tags.keys() - names:
        raise ValueError(f"tags has the keys {sorted(unknown_names)}, expected names of columns")
    fields = [pa.field("time", pa.int64()), *(convert_field(field, tags) for field in list(table.schema)[1:])]
    nanoseconds = times.cast(pa.timestamp("ns", "UTC")).cast(pa.int64())
    return pa.Table.from_arrays([nanoseconds, *map(convert_decimals, columns)], schema=pa.schema(fields))


def is_numeric(value_type: pa.DataType) -> bool:
    if pa.types.is_dictionary(value_type):
        return is_numeric(value_type.value_type)
    predicates = (pa.types.is_floating, pa.types.is_integer, pa.types.is_boolean, pa.types.is_decimal, pa.types.is_null)
    return any(predicate(value_type) for predicate in predicates)


def convert_field(field: pa.Field, tags: Mapping[str, Mapping[str, str]]) -> pa.Field:
    if not is_numeric(field.type):  # A cast would read the hexadecimal word "21e0" as 21.
        raise TypeError(f"the column {field.name!r} has the type {field.type}, expected numbers or Booleans")
    metadata = {key.decode(): value.decode() for key, value in (field.metadata or {}).items()}
    metadata.update(tags.get(field.name, {}))
    value_type = field.type if field.type == pa.float32() else pa.float64()
    return pa.field(field.name, value_type, metadata=metadata)


def list_stated_units(table: pa.Table) -> dict[str, str]:
    """Return the units of those columns of a result of cast_table that have points, by their names."""
    columns = list(zip(table.schema, table.columns, strict=True))[1:]
    fields = [field for field, column in columns if column.null_count < len(column)]
    units = {field.name: (field.metadata or {}).get(b"unit") for field in fields}
    return {name: unit.decode() for name, unit in units.items() if unit}


def has_increasing_times(table: pa.Table) -> bool:
    times = table.column(0).to_numpy()
    return bool((times[1:] > times[:-1]).all())


def split_table(table: pa.Table) -> Iterator[pa.Table]:
    """Yield parts of at most POINTS_PER_REQUEST cells, with the rows of each stream in order."""
    for first_column in range(1, table.num_columns, STREAMS_PER_REQUEST):
        indexes = range(first_column, min(first_column + STREAMS_PER_REQUEST, table.num_columns))
        columns = table.select([0, *indexes])
        row_count = POINTS_PER_REQUEST // len(indexes)
        for first_row in range(0, table.num_rows, row_count):
            yield columns.slice(first_row, row_count)


def encode_table(table: pa.Table) -> bytes:
    body = io.BytesIO()
    with pa.ipc.new_stream(body, table.schema) as writer:
        writer.write_table(table.combine_chunks())
    return body.getvalue()
