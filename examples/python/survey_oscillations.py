"""Find the strongest oscillation of each frequency stream in a day, with Dask.

Usage: python survey_oscillations.py DAY [SCHEDULER_ADDRESS]
"""

import sys

import distributed
import numpy as np
import pandas as pd

import phasordb

SEGMENT = pd.Timedelta("1min")
# The band of electromechanical oscillations.
MIN_HZ, MAX_HZ = 0.1, 2.0
COLUMN_TYPES = {"name": "str", "start": "datetime64[ns, UTC]", "mode_hz": "float64", "amplitude_mhz": "float64"}


def find_mode(times: pd.Series, values: pd.Series) -> tuple[float, float] | None:
    """Return the frequency and the amplitude of the highest peak, or None unless the segment is complete."""
    steps = times.diff().dt.total_seconds().dropna()
    period = steps.median()
    if not (len(times) * period > 0.99 * SEGMENT.total_seconds() and steps.max() < 1.5 * period):
        return None
    if not np.isfinite(values).all():
        return None
    window = np.hanning(len(values))
    amplitudes = 2 * np.abs(np.fft.rfft((values - values.mean()).to_numpy() * window)) / window.sum()
    frequencies = np.fft.rfftfreq(len(values), period)
    peak = np.where((frequencies >= MIN_HZ) & (frequencies <= MAX_HZ), amplitudes, 0).argmax()
    return float(frequencies[peak]), float(amplitudes[peak])


def analyze_partition(points: pd.DataFrame) -> pd.DataFrame:
    """Return one row for each complete segment. One that two partitions share is incomplete in both."""
    rows = []
    for (name, start), segment in points.groupby([points["name"], points["time"].dt.floor(SEGMENT)]):
        if mode := find_mode(segment["time"], segment["value"]):
            rows.append((name, start, mode[0], 1000 * mode[1]))
    return pd.DataFrame(rows, columns=list(COLUMN_TYPES)).astype(COLUMN_TYPES)


def survey_day(client: phasordb.Client, day: pd.Timestamp, prefix: str = "") -> pd.DataFrame:
    """Return the strongest segment of each stream, the strongest first."""
    with client.open_tables(prefix=prefix, tag={"unit": "Hz"}, start=day, end=day + pd.Timedelta(days=1)) as tables:
        points = tables.read_with_dask()
        segments: pd.DataFrame = points.map_partitions(analyze_partition, meta=COLUMN_TYPES).compute()
    return segments.sort_values("amplitude_mhz", ascending=False).drop_duplicates("name").set_index("name")


if __name__ == "__main__":
    with distributed.Client(*sys.argv[2:]):
        print(survey_day(phasordb.Client(), pd.Timestamp(sys.argv[1])).head(20).to_string())
