"""Runs queries through the package phasordb.

The first line of the input has the arguments of the client, and each further one a query. The output has an empty line
when the client is ready. For each query, it has an empty line when the answer has arrived, and then a description of that.
"""

import json
import sys
import warnings
import zlib
from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd

import phasordb

Description = dict[str, Any]


def hash_points(times: Any, values: Any) -> Any:
    return pd.DatetimeIndex(times).asi8.view(np.uint64) ^ np.asarray(values).view(np.uint64)


def combine_hashes(names: Any, hashes: Any) -> int:
    return sum((zlib.crc32(name.encode()) | 1) * int(value) for name, value in zip(names, hashes, strict=True)) % 2**64


def read_raw(parameters: dict[str, Any]) -> Callable[[], Description]:
    frame = client.read_frame(**parameters)
    return lambda: {
        "PointCount": frame.size,
        "Checksum": combine_hashes(frame.columns, hash_points(frame.index, frame.to_numpy().T).sum(axis=1)),
    }


def read_resampled(parameters: dict[str, Any]) -> Callable[[], Description]:
    frame = client.read_frame(**parameters)
    return lambda: {"Times": frame.index.asi8.tolist(), "Values": frame.iloc[:, 0].tolist()}


def read_latest(parameters: dict[str, Any]) -> Callable[[], Description]:
    frame = client.read_latest(**parameters)
    return lambda: {
        "PointCount": len(frame),
        "Checksum": combine_hashes(frame.index, hash_points(frame["time"], frame["value"])),
    }


def read_scan(parameters: dict[str, Any]) -> Callable[[], Description]:
    def describe_partition(frame: pd.DataFrame) -> pd.DataFrame:
        return pd.DataFrame([[len(frame), hash_points(frame["time"], frame["value"]).sum()]], dtype=np.uint64)

    with client.open_tables(**parameters) as tables:
        totals = tables.read_with_dask().map_partitions(describe_partition).compute().to_numpy().sum(axis=0)
    return lambda: {"PointCount": int(totals[0]), "Checksum": int(totals[1])}


warnings.simplefilter("ignore", UserWarning)
client = phasordb.Client(**json.loads(sys.stdin.readline()))
print(flush=True)
for line in sys.stdin:
    query = json.loads(line)
    read = {"raw": read_raw, "resampled": read_resampled, "latest": read_latest, "scan": read_scan}[query["Kind"]]
    describe_answer = read(query["Parameters"])
    print(flush=True)
    description = describe_answer()
    del describe_answer  # Freeing the answer must not delay the next query.
    print(json.dumps(description), flush=True)
