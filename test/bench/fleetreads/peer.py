"""Answers the queries of one history with PyArrow on Parquet.

The input is a JSON object with the history, its queries, the directory for the files, and the S3 endpoint that serves it.
Each line of the output has the name and the duration of one query. The values are distributed like those of history.go.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.fs as fs
import pyarrow.parquet as pq

RATE_HZ = 120
SECOND = 10**9
# A file has all streams for a period. Its row groups have one channel each, so that their statistics can exclude sags.
FILE_ROW_COUNT = 48_000_000
CHANNEL_COUNT = 20
SAG_FRAME_COUNT = 12
SAG_THRESHOLD = 6480

request: dict[str, Any] = json.load(sys.stdin)
stream_count: int = request["Streams"]
frame_count: int = request["FrameCount"]
frames_per_file = max(FILE_ROW_COUNT // stream_count, 1)


def get_time(frame: Any) -> Any:
    return frame // RATE_HZ * SECOND + frame % RATE_HZ * SECOND // RATE_HZ


def write_file(file_index: int) -> None:
    frames = np.arange(file_index * frames_per_file, min((file_index + 1) * frames_per_file, frame_count))
    random = np.random.default_rng(file_index)
    schema = pa.schema([("stream", pa.int32()), ("channel", pa.int32()), ("time", pa.int64()), ("value", pa.float32())])
    encodings = {"stream": "DELTA_BINARY_PACKED", "time": "DELTA_BINARY_PACKED", "value": "BYTE_STREAM_SPLIT"}
    path = Path(request["Directory"]) / f"{file_index}.parquet"
    with pq.ParquetWriter(path, schema, compression="zstd", use_dictionary=["channel"], column_encoding=encodings) as writer:
        for channel in range(min(CHANNEL_COUNT, stream_count)):
            streams = np.arange(channel, stream_count, CHANNEL_COUNT, dtype=np.int32)
            is_voltage, is_angle = channel < 8 and channel % 2 == 0, channel < 16 and channel % 2 == 1
            level, amplitude = (7200, 4) if is_voltage else (0, 0) if channel == CHANNEL_COUNT - 1 else (60, 0.03)
            values = np.full((len(streams), len(frames)), level, np.float32)
            if not request["Noiseless"]:
                if is_angle:
                    values[:] = (frames + channel * 300) % 12_000 * 0.03 - 179.98
                values += amplitude * (random.random(values.shape, np.float32) - 0.5)
            for sag in request["Sags"] or []:
                if sag["Stream"] % CHANNEL_COUNT == channel and frames[0] - SAG_FRAME_COUNT < sag["Frame"] <= frames[-1]:
                    values[sag["Stream"] // CHANNEL_COUNT, (frames >= sag["Frame"]) & (frames < sag["Frame"] + SAG_FRAME_COUNT)] /= 2
            columns = [streams.repeat(len(frames)), np.full(values.size, channel, np.int32), np.tile(get_time(frames), len(streams)), values.ravel()]
            writer.write_table(pa.table(columns, schema=schema), row_group_size=1 << 21)


def run_query(query: dict[str, Any]) -> int:
    """Return the number of points that the answer describes."""
    kind, first, end = query["Kind"], query["FirstFrame"], query["EndFrame"]
    store = fs.S3FileSystem(endpoint_override=request["Endpoint"], anonymous=True, region="us-east-1")
    paths = [f"parquet/{index}.parquet" for index in range(first // frames_per_file, (end - 1) // frames_per_file + 1)]
    dataset = ds.dataset(paths, filesystem=store, format="parquet")
    selection = (pc.field("time") >= get_time(first)) & (pc.field("time") < get_time(end))
    if query["Streams"]:
        selection &= pc.field("stream") < query["Streams"]
    if kind == "sags":
        voltages = [pc.field("channel") == channel for channel in (0, 2, 4, 6)]
        selection &= (voltages[0] | voltages[1] | voltages[2] | voltages[3]) & (pc.field("value") < SAG_THRESHOLD)
    if kind in ("raw", "sags", "latest"):
        return int(dataset.to_table(columns=["stream", "time", "value"], filter=selection, fragment_readahead=64).num_rows)
    if kind == "scan":
        return sum(map(len, dataset.to_batches(columns=["stream", "time", "value"], filter=selection, batch_size=1 << 21)))
    # The counts of a completeness report are those of one window. The peer omits its search for gaps.
    columns = {"stream": pc.field("stream"), "window": pc.divide(pc.field("time") - get_time(first), query["Width"] or 1 << 62)}
    aggregates: list[tuple[Any, str]] = [([], "count_all")]
    if kind in ("windows", "resampled"):
        columns["value"] = pc.field("value")
        aggregates += [("value", name) for name in (["min", "max", "sum"] if kind == "windows" else ["mean"])]

    def count_points(batch: pa.RecordBatch) -> int:
        return int(pc.sum(pa.table(batch).group_by(["stream", "window"]).aggregate(aggregates)["count_all"]).as_py() or 0)

    return sum(map(count_points, dataset.to_batches(columns=columns, filter=selection, batch_size=1 << 21)))


with ThreadPoolExecutor(pa.cpu_count()) as pool:
    list(pool.map(write_file, range((frame_count - 1) // frames_per_file + 1)))
pa.set_io_thread_count(128)
for query in request["Queries"]:
    started_at = time.perf_counter()
    point_count = run_query(query)
    duration_ms = (time.perf_counter() - started_at) * 1000
    if point_count != query["PointCount"]:
        sys.exit(f"query {query['Name']} has point_count={point_count}, expected {query['PointCount']}")
    print(json.dumps({"Name": query["Name"], "DurationMs": duration_ms}), flush=True)
