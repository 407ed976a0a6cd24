"""Measure writes from pandas and reads into pandas, and check every value. It leaves its streams in the cluster.

Usage: python benchmark.py URL STREAM_COUNT ROW_COUNT
"""

import sys
import time
import uuid

import numpy as np
import pandas as pd

import phasordb

RUN_COUNT = 3


def generate_frame(prefix: str, stream_count: int, row_count: int) -> pd.DataFrame:
    """Return noisy voltages at 120 Hz, as float64 values with the float32 precision of a PMU."""
    values = np.random.default_rng().normal(7200, 5, (stream_count, row_count)).astype(np.float32).astype(np.float64)
    times = pd.date_range("2024-01-31", periods=row_count, freq="8333333ns", tz="UTC")
    return pd.DataFrame(values.T, times, [f"{prefix}{index:06}" for index in range(stream_count)])


def measure_round_trip(client: phasordb.Client, stream_count: int, row_count: int) -> None:
    prefix = f"benchmark/{uuid.uuid4()}/"
    expected = generate_frame(prefix, stream_count, row_count)
    started_at = time.perf_counter()
    client.write_frame(expected)
    written_at = time.perf_counter()
    actual = client.read_frame(prefix=prefix)
    read_at = time.perf_counter()
    if not actual.equals(expected):
        sys.exit(f"the streams under {prefix} differ from the written frame")
    for operation, seconds in {"write": written_at - started_at, "read": read_at - written_at}.items():
        print(f"{operation}: {seconds * 1e3:.1f} ms, {expected.size / seconds / 1e6:.1f} M points/s")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    for _ in range(RUN_COUNT):
        measure_round_trip(phasordb.Client(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
