"""Compare the worked analysis with the power that the PMU recorded, and with a computation in NumPy."""

import os
import pathlib
import runpy

import numpy as np
import pandas as pd
import pytest

import phasordb

REPOSITORY = pathlib.Path(__file__).parents[2]


@pytest.mark.skipif("PHASORDB_TEST_DATA" not in os.environ, reason="PHASORDB_TEST_DATA is not set")
def test_report_agrees_with_the_recordings_and_the_manual(client: phasordb.Client, name: str) -> None:
    directory = pathlib.Path(os.environ["PHASORDB_TEST_DATA"], "lbnl-events")
    paths = {site: directory / f"2019-01-21T093453_{site}_No_PV.csv" for site in ("B90", "FG")}
    example = runpy.run_path(str(REPOSITORY / "examples/python/analyze_fault.py"))
    report = example["analyze_event"](client, name, paths)
    for site, path in paths.items():
        recording = pd.read_csv(path)
        magnitudes = recording.filter(regex=r"L\d-Mag").to_numpy()
        voltages = magnitudes * np.exp(1j * np.radians(recording.filter(regex=r"L\d-Ang").to_numpy()))
        _, positive, negative = np.abs(np.fft.ifft(voltages)).T
        expected = {
            "its minimum, per unit": (magnitudes / magnitudes[0]).min(),
            "minimum positive sequence, per unit": positive.min() / positive[0],
            "maximum negative sequence, per unit": negative.max() / positive[0],
            "load after, kW": round(recording.filter(regex="^Active-Power").tail(12).mean().sum() / 1e3, 1),
        }
        actual = {row: float(report[site][row]) for row in expected}
        assert actual == pytest.approx(expected, abs=0.005)
        per_unit = magnitudes / np.median(magnitudes, axis=0)
        sag_times = recording.iloc[:, 0][(per_unit < 0.9).any(axis=1)]
        assert report[site]["its minimum, per unit"] == f"{per_unit.min():.3f}"
        assert report[site]["duration, ms"] == f"{(sag_times.max() - sag_times.min()) / 1e6 + 1e3 / 120:.0f}"
    assert report.to_string() in (REPOSITORY / "docs/python.md").read_text(encoding="utf-8")
