"""Tests against a cluster with TLS and tokens."""

import datetime
import decimal
import itertools
import pickle
import subprocess
import urllib.parse

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import phasordb

START = pd.Timestamp("2024-01-31T12:00:00.000000001Z")
# A subscription sends a batch at least every 200 ms.
MAX_EMPTY_BATCH_COUNT = 600


def build_frame(columns: dict[str, list[float]]) -> pd.DataFrame:
    frame = pd.DataFrame(columns, dtype=float)
    return frame.set_axis(pd.date_range(START, periods=len(frame), freq="1s", name="time"))


def wait_for_change(subscription: phasordb.Subscription) -> phasordb.Points | phasordb.Deletion:
    return next(batch.changes[-1] for batch in itertools.islice(subscription, MAX_EMPTY_BATCH_COUNT) if batch.changes)


@pytest.mark.parametrize(("stream_count", "row_count"), [(1, 1), (3, 200_000), (1100, 2)])
def test_frame_round_trips(client: phasordb.Client, name: str, stream_count: int, row_count: int) -> None:
    generator = np.random.default_rng(1)
    expected = build_frame(
        {f"{name}/{index:04}": generator.random(row_count).tolist() for index in range(stream_count)}
    )
    assert client.write_frame(expected) == expected.size
    pd.testing.assert_frame_equal(client.read_frame(prefix=name), expected, check_exact=True, check_freq=False)
    assert [stream["name"] for stream in client.list_streams(prefix=name)] == list(expected.columns)


def test_table_keeps_the_bits_of_its_values_and_its_unit(client: phasordb.Client, name: str) -> None:
    expected = np.array([0x7FF8000000000123, 1 << 63, 0x7FF0000000000000, 1], np.uint64)
    client.write_table(pa.table({"t": range(4), name: expected.view(np.float64)}), tags={name: {"unit": "°"}})
    actual = client.query_arrow("join", stream=name)
    assert actual[name].to_numpy().tobytes() == expected.tobytes()
    assert actual.field(name).metadata[b"unit"] == "°".encode()


@pytest.mark.parametrize(("keep_nan", "expected"), [(False, [1]), (True, [1, "NaN"])])
def test_nan_is_absent_unless_kept(client: phasordb.Client, name: str, keep_nan: bool, expected: list[object]) -> None:
    client.write_frame(build_frame({name: [1, np.nan], f"{name}/empty": [np.nan, np.nan]}), keep_nan=keep_nan)
    assert client.query_json("raw", stream=name)["values"] == expected


@pytest.mark.parametrize("time", ["2024-01-31 12:00", "2024-01-31 04:00-08:00"])
def test_times_and_values_are_converted(client: phasordb.Client, name: str, time: str) -> None:
    columns = {f"{name}/a": [7], f"{name}/b": [True], f"{name}/c": np.array([1.5], np.float32)}
    client.write_frame(pd.DataFrame(columns, pd.DatetimeIndex([time]).as_unit("s")))
    actual = client.read_frame(prefix=name, start=datetime.datetime.fromisoformat(time), end=START)
    assert list(actual.itertuples(name=None)) == [(START.floor("s"), 7, 1, 1.5)]


@pytest.mark.parametrize("value_type", [np.float16, np.float32, np.float64])
def test_nan_of_an_arrow_column_is_absent(client: phasordb.Client, name: str, value_type: type) -> None:
    table = pa.table({name: np.array([1, np.nan], value_type)})
    client.write_frame(table.to_pandas(types_mapper=pd.ArrowDtype).set_index(pd.date_range(START, periods=2)))
    assert client.query_json("raw", stream=name)["values"] == [1]


def test_decimal_becomes_the_nearest_float(client: phasordb.Client, name: str) -> None:
    numbers = [decimal.Decimal(49500 + index).scaleb(-3) for index in range(100)]
    client.write_frame(pd.DataFrame({name: numbers}, pd.date_range(START, periods=len(numbers))))
    assert client.query_json("raw", stream=name)["values"] == [float(number) for number in numbers]


@pytest.mark.parametrize("number", [2**53 + 1, -(2**53) - 1])
def test_decimal_beyond_the_exact_integers_is_refused(client: phasordb.Client, name: str, number: int) -> None:
    values = pa.array([None, 1, number], pa.decimal128(20, 0))
    with pytest.raises(ValueError, match=r"beyond 2\^53"):
        client.write_table(pa.table({"time": [1, 2, 3], name: values}))


def test_unit_other_than_that_of_the_stream_is_refused(client: phasordb.Client, name: str) -> None:
    for time in (1, 2):
        client.write_table(pa.table({"time": [time], name: [7200]}), tags={name: {"unit": "V"}})
    new_name = name + "/new"
    table = pa.table({"time": [1], new_name: [1], name: [7.2]})
    with pytest.raises(ValueError, match="the unit 'kV', but its stream has 'V'"):
        client.write_table(table, tags={new_name: {"unit": "A"}, name: {"unit": "kV"}})
    assert client.query_json("raw", stream=name)["values"] == [7200, 7200]


def test_unit_of_a_stream_without_points_is_checked(client: phasordb.Client, name: str) -> None:
    client.write_table(pa.table({"time": [1], name: [7200]}), tags={name: {"unit": "V"}})
    client._transport.send_request("DELETE", f"/v1/points?stream={urllib.parse.quote(name)}&start=0&end=2&time_unit=ns")
    with pytest.raises(ValueError, match="the unit 'kV', but its stream has 'V'"):
        client.write_table(pa.table({"time": [1], name: [7.2]}), tags={name: {"unit": "kV"}})


def test_index_of_arrow_timestamps_is_accepted(client: phasordb.Client, name: str) -> None:
    times = pa.chunked_array([[1], [2]], pa.timestamp("s", "UTC"))
    client.write_frame(pa.table({"time": times, name: [3, 4]}).to_pandas(types_mapper=pd.ArrowDtype).set_index("time"))
    assert client.query_json("raw", stream=name) == {"times": [10**9, 2 * 10**9], "values": [3, 4]}


@pytest.mark.parametrize(("rate", "expected"), [(1 / 60, [0, 60]), (2 / 60, [0, 30, 60]), (1 / 43200, [0])])
def test_fractional_rate_is_exact(client: phasordb.Client, name: str, rate: float, expected: list[int]) -> None:
    times = pd.date_range(START.floor("s"), periods=61, freq="1s")
    client.write_frame(pd.DataFrame({name: 1.0}, times))
    assert list(client.read_frame(stream=name, rate=rate).index) == list(times[expected])


def test_last_of_equal_times_wins_across_requests(client: phasordb.Client, name: str) -> None:
    row_count = phasordb._write.POINTS_PER_REQUEST + 1
    client.write_table(pa.table({"time": np.zeros(row_count, np.int64), name: np.arange(row_count)}))
    assert client.read_frame(stream=name)[name].tolist() == [row_count - 1]


def test_invalid_arguments_store_nothing(client: phasordb.Client, name: str) -> None:
    with pytest.raises(ValueError, match="9007199254740993"):
        client.write_table(pa.table({"time": [1, 2], name: [1, 2**53 + 1]}))
    with pytest.raises(ValueError, match="1 nulls"):
        client.write_table(pa.table({"time": [1, None], name: [1, 2]}))
    with pytest.raises(TypeError, match="DatetimeIndex"):
        client.write_frame(pd.DataFrame({name: [1.0]}))
    for text_type in ("str", "object", "category"):
        with pytest.raises(TypeError, match="expected numbers"):
            client.write_frame(pd.DataFrame({name: ["21e0"]}, [START], dtype=text_type))
    with pytest.raises(ValueError, match="stream is empty"):
        client.create_snapshot(name, stream=[])
    assert client.list_streams(prefix=name) == []


def test_windows_and_excursions(client: phasordb.Client, name: str) -> None:
    frame = build_frame({name: [10, 2, 4, 10]})
    client.write_frame(frame)
    windows = client.read_windows(stream=name, start=START, width=datetime.timedelta(seconds=2))
    assert windows["mean"].tolist() == [6, 7]
    actual = client.find_excursions(stream=name, below=5).to_dict("records")
    assert actual == [{"name": name, "first": frame.index[1], "last": frame.index[2], "count": 2, "extreme": 2}]
    assert client.find_excursions(stream=name, below=0).empty


def test_snapshot_keeps_its_points_and_changes_cover_a_correction(client: phasordb.Client, name: str) -> None:
    client.write_frame(build_frame({name: [1, 2]}), tags={name: {"test": name}})
    snapshot = client.create_snapshot(name, tag={"test": name}, end=START + pd.Timedelta(1))
    client.write_frame(build_frame({name: [3]}))
    assert client.read_frame(stream=name, snapshot=name)[name].tolist() == [1]
    (change,) = client.list_changes(name, stream=[name])
    assert change["start"] <= START.value < change["end"]
    assert snapshot in client.list_snapshots()
    client.delete_snapshot(name)
    assert snapshot not in client.list_snapshots()


def test_subscription_delivers_points_and_resumes_from_a_cursor(client: phasordb.Client, name: str) -> None:
    expected = np.array([0.1, -0.0, np.inf, np.nan])
    with client.subscribe(prefix=name) as subscription:
        client.write_table(pa.table({"time": START.value + np.arange(4), name: expected}))
        actual = wait_for_change(subscription)
    assert isinstance(actual, phasordb.Points)
    assert (actual.name, actual.times[0], actual.values.tobytes()) == (name, START.value, expected.tobytes())
    assert list(subscription) == []

    subprocess.run(["phasordb", "delete", name, "--all"], check=True)
    with client.subscribe(prefix=name, cursor=subscription.cursor) as resumed:
        change = wait_for_change(resumed)
        while isinstance(change, phasordb.Points):  # Delivery is at least once.
            change = wait_for_change(resumed)
    assert (change.name, change.whole_stream) == (name, True)


@pytest.mark.usefixtures("client")
def test_large_write_with_an_unknown_token_is_unauthorized(name: str) -> None:
    table = pa.table({"time": range(500_000), name: [1.0] * 500_000})
    with pytest.raises(phasordb.PhasorDBError, match="unauthorized"):
        phasordb.Client(token="unknown", retry_seconds=2).write_table(table)


def test_wrong_credentials_are_not_retryable(client: phasordb.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(phasordb.PhasorDBError) as failure:
        phasordb.Client(token="unknown").list_streams()
    actual = pickle.loads(pickle.dumps(failure.value))  # A process pool does this.
    assert (actual.code, actual.retryable) == ("unauthorized", False)

    monkeypatch.delenv("PHASORDB_TLS_CA")
    with pytest.raises(phasordb.PhasorDBError, match="tls_ca") as failure:
        phasordb.Client().list_streams()
    assert (failure.value.code, failure.value.retryable) == ("tls", False)
