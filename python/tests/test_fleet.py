"""Queries of many streams, compared with pandas and NumPy."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import phasordb

START = pd.Timestamp("2024-01-31T12:00:00Z").as_unit("ns")
FRAME_COUNT = 200
TIMES = pd.date_range(START, periods=FRAME_COUNT, freq="10ms", name="time").as_unit("ns")


def write_fleet(client: phasordb.Client, prefix: str, device_count: int) -> pd.DataFrame:
    """Store voltages of which every other one has a placement key, and a tenth of the first five is absent."""
    generator = np.random.default_rng(device_count)
    names = [f"{prefix}/{device:05}{'::' if device % 2 else '/'}V" for device in range(device_count)]
    frame = pd.DataFrame(generator.normal(100, 0.5, (FRAME_COUNT, device_count)), TIMES, names)
    frame.iloc[:, :5] = frame.iloc[:, :5].mask(generator.random((FRAME_COUNT, 5)) < 0.1)
    client.write_frame(frame, tags={name: {"nominal": "100", "rate": "100"} for name in names})
    return frame


def test_frame_of_more_streams_than_a_join(client: phasordb.Client, name: str) -> None:
    expected = write_fleet(client, name, 4200)
    pd.testing.assert_frame_equal(client.read_frame(prefix=name), expected, check_freq=False, check_exact=True)

    reversed_names = list(expected.columns[::-1])
    actual = client.read_frame(stream=reversed_names, start=TIMES[3], end=TIMES[4])
    pd.testing.assert_frame_equal(actual, expected[reversed_names][3:4], check_freq=False, check_exact=True)
    with pytest.raises(phasordb.PhasorDBError, match="does not exist"):
        client.read_frame(stream=[*reversed_names, f"{name}/unknown"], end=TIMES[1])
    with pytest.raises(phasordb.PhasorDBError, match="no stream matches"):
        client.read_frame(prefix=f"{name}/unknown")

    for interval in ({}, {"end": START}):
        selection = {"prefix": f"{name}/0000", **interval}
        joined = client.query_arrow("join", **selection).to_pandas().set_index("time")
        pd.testing.assert_frame_equal(client.read_frame(**selection), joined)  # type: ignore[arg-type]

    latest = client.read_latest(prefix=name)
    assert latest["value"].to_dict() == expected.ffill().iloc[-1].to_dict()
    assert latest["flagged"].isna().all()


def pivot_points(table: pa.Table) -> pd.DataFrame:
    frame: pd.DataFrame = table.to_pandas().astype({"name": "str"})
    return frame.pivot(index="time", columns="name", values="value").rename_axis(columns=None)


def test_scan_reads_one_state(client: phasordb.Client, name: str) -> None:
    expected = write_fleet(client, name, 50)
    pd.testing.assert_frame_equal(pivot_points(client.read_points(prefix=name)), expected, check_freq=False)
    scan = client.create_scan(prefix=name, partition_rows=400)
    client.write_frame(expected + 1)
    assert scan["stream_count"] == 50
    assert len(scan["partitions"]) > 20
    table = pa.concat_tables(client.read_partition(partition) for partition in scan["partitions"])
    pd.testing.assert_frame_equal(pivot_points(table), expected, check_freq=False, check_exact=True)
    client.delete_scan(scan)
    with pytest.raises(phasordb.PhasorDBError, match="not_found"):
        client.read_partition(scan["partitions"][0])


@pytest.mark.filterwarnings("ignore:.*omitted the 20 samples")
def test_aggregates_equal_numpy(client: phasordb.Client, name: str) -> None:
    frame = write_fleet(client, name, 50)
    status = np.where(np.arange(FRAME_COUNT) < 20, 0x8000, 0)
    client.write_frame(pd.DataFrame({f"{name}/00007::status": status, f"{name}/00008/status": status}, TIMES))
    frame.iloc[:20, 7:9] = np.nan
    values = frame.to_numpy()

    actual = client.read_aggregate(prefix=name, tag={"nominal": "100"})
    assert actual.index.equals(TIMES)
    np.testing.assert_array_equal(actual["count"], np.isfinite(values).sum(axis=1))
    np.testing.assert_array_equal(actual["min"], np.nanmin(values, axis=1))
    np.testing.assert_array_equal(actual["max"], np.nanmax(values, axis=1))
    np.testing.assert_array_equal(actual["median"], np.nanmedian(values, axis=1))
    np.testing.assert_allclose(actual["mean"], np.nanmean(values, axis=1), rtol=1e-15 * 4)

    actual = client.read_aggregate(prefix=name, tag={"nominal": "100"}, start=START, width="500ms")
    windows = values.reshape(4, 50, 50)
    np.testing.assert_array_equal(actual["count"], np.isfinite(windows).sum(axis=(1, 2)))
    np.testing.assert_array_equal(actual["min"], np.nanmin(windows, axis=(1, 2)))
    np.testing.assert_allclose(actual["mean"], np.nanmean(windows, axis=(1, 2)), rtol=1e-13)
    np.testing.assert_allclose(actual["median"], np.median(np.nanmean(windows, axis=1), axis=1), rtol=1e-13)


def test_spread_of_rotating_angles(client: phasordb.Client, name: str) -> None:
    unwrapped = np.arange(FRAME_COUNT)[:, None] * 7.0 + np.random.default_rng(1).uniform(-40, 40, (FRAME_COUNT, 9))
    names = [f"{name}/{device}.angle" for device in range(9)]
    frame = pd.DataFrame((unwrapped + 180) % 360 - 180, TIMES, names)
    client.write_frame(frame, tags={name: {"unit": "deg"} for name in names})
    actual = client.read_aggregate(prefix=name)
    np.testing.assert_allclose(actual["spread"], np.ptp(unwrapped, axis=1), atol=1e-9)
    np.testing.assert_allclose(actual["median"], (np.median(unwrapped, axis=1) + 180) % 360 - 180, atol=1e-9)


def test_events_and_quality(client: phasordb.Client, name: str) -> None:
    frame = write_fleet(client, name, 10)
    sags = pd.DataFrame(np.nan, TIMES, frame.columns)
    sags.iloc[10:15, 6], sags.iloc[12:20, 7], sags.iloc[100, 8] = 80, 50, 70
    client.write_frame(sags)
    events = client.find_events(prefix=name, below=0.9, relative_to="nominal")
    assert events[["event", "name", "first", "depth"]].to_numpy().tolist() == [
        [0, frame.columns[7], TIMES[12], 0.5],
        [0, frame.columns[6], TIMES[10], 0.2],
        [1, frame.columns[8], TIMES[100], 0.3],
    ]
    assert client.find_events(prefix=name, below=0).empty

    client.write_frame(pd.DataFrame({f"{name}/stopped": [1.0]}, TIMES[:1] + pd.Timedelta(1)))
    quality = client.check_quality(
        prefix=name, start=START, end=START + pd.Timedelta("2s"), rate=100, stopped_after="1s"
    )
    assert quality["state"].tolist() == ["stopped", *["gaps"] * 5]
    assert quality["last"][0] == START + pd.Timedelta(1)
    assert quality["lost_fraction"][1:].tolist() == sorted(frame.iloc[:, :5].isna().mean(), reverse=True)
