"""The tables of open_tables in the real engines, compared with pandas."""

import json
import os
import pathlib
import runpy
import signal
import uuid
from collections.abc import Iterator
from typing import Any

import distributed
import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import phasordb
from phasordb import _tables

pytestmark = pytest.mark.filterwarnings("ignore:.*warnings of the query")

START = pd.Timestamp("2024-01-31T12:00:00.000000007Z")
TIMES = pd.date_range(START, periods=500, freq="10000001ns", name="time")


@pytest.fixture
def expected(client: phasordb.Client, name: str) -> pd.DataFrame:
    """Store ten voltages, and return their points without the first 20 of one, which are flagged."""
    names = [f"{name}/{device}{'::' if device % 2 else '/'}V" for device in range(10)]
    frame = pd.DataFrame(np.random.default_rng(1).normal(100, 1, (len(TIMES), len(names))), TIMES, names)
    client.write_frame(frame, tags={stream: {"unit": "V", "kv": str(index % 3)} for index, stream in enumerate(names)})
    client.write_frame(pd.DataFrame({f"{name}/3::status": np.where(np.arange(len(TIMES)) < 20, 0x8000, 0)}, TIMES))
    frame.iloc[:20, 3] = np.nan
    return sort_rows(frame.reset_index().melt("time", var_name="name").dropna()[["name", "time", "value"]])


@pytest.fixture
def tables(client: phasordb.Client, name: str, expected: pd.DataFrame) -> Iterator[phasordb.Tables]:
    with client.open_tables(prefix=name, tag={"unit": "V"}, start=START, width="1s", partition_rows=400) as opened:
        client.write_frame(pd.DataFrame({expected["name"][0]: -1.0}, TIMES))  # It is not in their snapshot.
        yield opened


@pytest.fixture
def row_counts(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """Record the size of each partition that this process reads."""
    counts: list[int] = []
    read_partition = phasordb.Client.read_partition

    def count_rows(self: phasordb.Client, partition: phasordb.Partition) -> pa.Table:
        table = read_partition(self, partition)
        counts.append(len(pc.list_flatten(table["value"]) if "layout=arrays" in partition["path"] else table))
        return table

    monkeypatch.setattr(phasordb.Client, "read_partition", count_rows)
    return counts


def sort_rows(frame: pd.DataFrame) -> pd.DataFrame:
    frame = frame.assign(time=pd.to_datetime(frame["time"], utc=True)).astype({"name": "str"})
    return frame.sort_values(["name", "time"], ignore_index=True)


def compute_windows(points: pd.DataFrame) -> pd.DataFrame:
    starts = START + (points["time"] - START).dt.floor("1s")
    return points.groupby([points["name"], starts])["value"].agg(["count", "min", "mean", "max"]).reset_index()


def require_equal(actual: pd.DataFrame, expected: pd.DataFrame) -> None:
    assert len(expected) > 0
    pd.testing.assert_frame_equal(sort_rows(actual[expected.columns]), sort_rows(expected), rtol=1e-12)


def format_time(time: pd.Timestamp) -> str:
    return f"'{time.tz_localize(None)}'::TIMESTAMP_NS"


def test_duckdb(tables: phasordb.Tables, expected: pd.DataFrame, row_counts: list[int]) -> None:
    connection = duckdb.connect()
    tables.register_in_duckdb(connection)
    for _ in range(2):
        require_equal(connection.sql("FROM points").df(), expected)
    names, times = expected["name"], expected["time"]
    for condition, is_selected, is_pushed_down in [
        (f"name = '{names[0]}' AND time > {format_time(TIMES[7])}", (names == names[0]) & (times > TIMES[7]), True),
        (f"time BETWEEN {format_time(TIMES[3])} AND {format_time(TIMES[4])}", times.between(TIMES[3], TIMES[4]), True),
        (f"time IN ({format_time(TIMES[3])}, {format_time(TIMES[4])})", times.isin(TIMES[3:5]), True),
        (f"name LIKE '{names[0][:-1]}%'", names == names[0], True),
        (f"name = '{names[0]}' OR value > 102", (names == names[0]) | (expected["value"] > 102), False),
    ]:
        row_counts.clear()
        require_equal(connection.sql(f"FROM points WHERE {condition}").df(), expected[is_selected])
        assert sum(row_counts) == (is_selected.sum() if is_pushed_down else len(expected)), condition
    peaks = connection.sql("FROM points WHERE time IN (SELECT time FROM points WHERE value > 103)").df()
    require_equal(peaks, expected[times.isin(times[expected["value"] > 103])])
    assert connection.sql("SELECT count(*) FROM points WHERE name = 'unknown'").fetchall() == [(0,)]
    assert connection.sql("SELECT count(*) FROM points JOIN streams USING (name) WHERE kv = '1'").fetchall() == [
        (1500,)
    ]

    windows = compute_windows(expected)
    actual = connection.sql(f"FROM windows WHERE time BETWEEN {format_time(TIMES[50])} AND {format_time(TIMES[250])}")
    require_equal(actual.df(), windows[windows["time"].between(TIMES[50], TIMES[250])])


def test_scanner_waits_for_its_consumer(tables: phasordb.Tables, row_counts: list[int]) -> None:
    reader = _tables.ScanDataset(tables, "points", _tables.POINT_SCHEMA).scanner().to_reader()
    reader.read_next_batch()
    tables.read_with_dask("windows").compute(scheduler="synchronous")  # An eager scanner reads on meanwhile.
    row_counts.clear()
    reader.read_all()
    assert len(row_counts) > _tables.PREFETCHED_PARTITION_COUNT + 1


def test_polars(tables: phasordb.Tables, expected: pd.DataFrame, row_counts: list[int]) -> None:
    points = tables.scan_with_polars()
    require_equal(points.collect().to_pandas(), expected)
    row_counts.clear()
    name = expected["name"][0]
    start = pl.lit(TIMES[7].value).cast(pl.Datetime("ns", "UTC"))
    selected = expected[(expected["name"] == name) & (expected["time"] > TIMES[7])]
    require_equal(points.filter(pl.col("name") == name, pl.col("time") > start).collect().to_pandas(), selected)
    assert sum(row_counts) <= len(TIMES)

    row_counts.clear()
    second = pd.Timestamp("2024-01-31T12:00:04Z")
    selected = expected[expected["time"] >= second]
    require_equal(points.filter(pl.col("time") >= second.to_pydatetime()).collect().to_pandas(), selected)
    assert sum(row_counts) == len(selected)
    require_equal(tables.scan_with_polars("windows").collect().to_pandas(), compute_windows(expected))


def test_filters_on_values_follow_the_rules_of_the_engine(client: phasordb.Client, name: str) -> None:
    client.write_frame(pd.DataFrame({name: [1, 200, np.nan, np.inf, -0.0]}, TIMES[:5]), keep_nan=True)
    with client.open_tables(stream=[name], width="10ms") as opened:
        connection = duckdb.connect()
        opened.register_in_duckdb(connection)
        connection.sql("CREATE TABLE copied AS FROM points")
        assert connection.sql("SELECT count(*) FROM points WHERE value > 100").fetchall() == [(3,)]
        for condition in ["value >= 100", "value <= 'inf'", "value = 'nan'", "value IN (0, 1)", "NOT value < 5"]:
            actual, expected = (
                connection.sql(f"SELECT count(*) FROM {table} WHERE {condition}").fetchall()
                for table in ("points", "copied")
            )
            assert actual == expected, condition
        assert connection.sql("SELECT count(*) FROM points JOIN copied USING (value)").fetchall() == [(5,)]
        assert len(opened.scan_with_polars().filter((pl.col("value") > 100) & (pl.col("name") == name)).collect()) == 3
        windows, is_high = opened.scan_with_polars("windows"), pl.col("mean") > 100
        assert len(windows.filter(is_high).collect()) == len(windows.collect().filter(is_high))


def test_duckdb_separates_tags_that_differ_in_letter_case(client: phasordb.Client, name: str) -> None:
    client.write_frame(pd.DataFrame({name: 50.0}, TIMES[:1]), tags={name: {"Unit": "G2", "unit": "Hz", "unit_2": "x"}})
    connection = duckdb.connect()
    with client.open_tables(stream=[name]) as opened, pytest.warns(UserWarning, match="'Unit' is the column 'Unit_3'"):
        opened.register_in_duckdb(connection)
    assert connection.sql("SELECT unit, unit_2, Unit_3 FROM streams").fetchall() == [("Hz", "x", "G2")]


def test_old_polars_is_refused(tables: phasordb.Tables, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pl, "__version__", "1.40.0")
    with pytest.raises(ImportError, match="at least"):
        tables.scan_with_polars()


def test_pushdown_among_many_streams(client: phasordb.Client, name: str, row_counts: list[int]) -> None:
    names = [f"{name}/{index:04}" for index in range(2500)]
    client.write_frame(pd.DataFrame([range(len(names))], TIMES[:1], names))
    selections: list[dict[str, Any]] = [{"prefix": name}, {"stream": names}]
    for selection in selections:
        with client.open_tables(**selection) as opened:
            assert opened.streams["name"].to_pylist() == names
            assert opened.scan_with_polars().filter(name=names[-1]).collect()["value"].to_list() == [len(names) - 1]
    assert sum(row_counts) == len(selections)


def test_tables_have_one_name_for_each_spelling(client: phasordb.Client, name: str) -> None:
    stored = f"{name}/f@{uuid.uuid4()}"
    spelled = stored[:-36] + stored[-36:].upper()
    client.write_frame(pd.DataFrame({spelled: [59.1]}, TIMES[:1]))
    connection = duckdb.connect()
    for names in [spelled], [spelled, stored]:
        with client.open_tables(stream=names, width="1min") as opened:
            opened.register_in_duckdb(connection)
            for query in "name, value FROM points", "name, min FROM windows":
                assert connection.sql(f"SELECT {query} JOIN streams USING (name)").fetchall() == [(stored, 59.1)]


def test_wide_frame_refuses_two_spellings(client: phasordb.Client, name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("phasordb._client.MAX_JOINED_STREAMS", 1)
    stream_id = uuid.uuid4()
    client.write_frame(pd.DataFrame({f"{name}@{stream_id}": [1.0]}, TIMES[:1]))
    with pytest.raises(ValueError, match="another name of a selected stream"):
        client.read_frame(stream=[f"{name}@{stream_id}", f"{name}@{str(stream_id).upper()}"])


def test_queries_fail_after_the_release(client: phasordb.Client, name: str, expected: pd.DataFrame) -> None:
    connection = duckdb.connect()
    with client.open_tables(prefix=name) as opened:
        opened.register_in_duckdb(connection)
        points = opened.scan_with_polars()
        with pytest.raises(ValueError, match="width"):
            opened.scan_with_polars("windows")
    with pytest.raises(Exception, match="not_found"):
        connection.sql("FROM points").df()
    with pytest.raises(Exception, match="not_found"):
        points.collect()


def test_dask_survives_a_node_and_a_worker(
    tables: phasordb.Tables, expected: pd.DataFrame, cluster_directory: pathlib.Path, tmp_path: pathlib.Path
) -> None:
    processes = json.loads((cluster_directory / "cluster.json").read_text())["processes"]
    node_pid = next(process["pid"] for process in processes if process["role"] == "node")
    marker = tmp_path / "killed"

    def kill_once(partition: pd.DataFrame) -> pd.DataFrame:
        try:
            marker.touch(exist_ok=False)
        except FileExistsError:
            return partition
        os.kill(node_pid, signal.SIGKILL)
        os._exit(1)

    points = tables.read_with_dask()
    assert points.npartitions > 8
    with distributed.Client(n_workers=2, threads_per_worker=1, host="127.0.0.1", dashboard_address=None):
        require_equal(points.map_partitions(kill_once, meta=points._meta).compute(), expected)
        require_equal(tables.read_with_dask("windows").compute(), compute_windows(expected))
    assert marker.exists()


def test_oscillation_survey(client: phasordb.Client, name: str) -> None:
    day = pd.Timestamp("2024-01-31T00:00:00Z")
    times = pd.date_range(day, periods=24 * 3600 * 5, freq="200ms").as_unit("ns")
    seconds = np.arange(len(times)) / 5
    frame = pd.DataFrame(np.random.default_rng(2).normal(50, 0.001, (len(times), 2)), times, [f"{name}/a", f"{name}/b"])
    frame[f"{name}/b"] += np.where(seconds // 60 == 13 * 60 + 5, 0.03 * np.sin(2 * np.pi * 0.7 * seconds), 0)
    client.write_frame(frame, tags={stream: {"unit": "Hz"} for stream in frame.columns})
    example = runpy.run_path(str(pathlib.Path(__file__).parents[2] / "examples/python/survey_oscillations.py"))
    report = example["survey_day"](client, day, name)
    assert list(report.index) == [f"{name}/b", f"{name}/a"]
    assert report["start"].iloc[0] == day + pd.Timedelta("13h5min")
    assert report["mode_hz"].iloc[0] == pytest.approx(0.7)
    assert report["amplitude_mhz"].tolist() == pytest.approx([30, 0], abs=1)
