"""Store recordings of one voltage sag, and print its depth, duration and unbalance, and the change of load.

Usage: python analyze_fault.py EVENT_NAME SITE=FILE...

PHASORDB_URL selects the cluster. Each file is a *_raw_data.csv of https://github.com/LBNL-ETA/pmu_event_library.
Credit for that data: Lawrence Berkeley National Laboratory; Swenson, Vrettos, Mueller and Gehbauer,
"Open PMU Event Dataset: Detection and Characterization at LBNL Campus", IEEE PES 2019.
"""

import sys

import pandas as pd

import phasordb

PHASES = (1, 2, 3)
SAG_THRESHOLD = 0.9
SAMPLE_PERIOD = pd.Timedelta(seconds=1) / 120
# This many samples at each end of a recording represent the state before and after the sag.
STEADY_SAMPLE_COUNT = 12


def store_recording(client: phasordb.Client, prefix: str, path: str) -> None:
    """Store a column such as "L1-Mag [Vrms]" as the stream PREFIX/L1-Mag, with the tag unit=Vrms."""
    frame = pd.read_csv(path, index_col=0, float_precision="round_trip")
    frame.index = pd.to_datetime(frame.index, unit="ns", utc=True)
    headers = [header.removesuffix("]").split(" [") for header in frame.columns]
    tags = {f"{prefix}/{channel}": {"unit": unit} for channel, unit in headers}
    client.write_frame(frame.set_axis(list(tags), axis="columns"), tags=tags)


def build_quantities(prefix: str) -> dict[str, str]:
    """Return expressions for the sequence voltages and the three-phase real power, which the server computes."""
    voltages, currents = (
        [f'phasor("{prefix}/{kind}{phase}-Mag", deg("{prefix}/{kind}{phase}-Ang"))' for phase in PHASES]
        for kind in "LC"
    )
    return {
        "positive": f"magnitude(positive_sequence({', '.join(voltages)}))",
        "negative": f"magnitude(negative_sequence({', '.join(voltages)}))",
        "power": " + ".join(
            f"real_power({voltage}, {current})" for voltage, current in zip(voltages, currents, strict=True)
        ),
    }


def analyze_site(client: phasordb.Client, snapshot: str, prefix: str) -> dict[str, str]:
    sags = client.find_excursions(
        snapshot=snapshot, prefix=f"{prefix}/", tag={"unit": "Vrms"}, relative_to="median", below=SAG_THRESHOLD
    )
    if sags.empty:
        return {"phases in the sag": "0"}
    deepest = sags.sort_values("extreme_per_unit").iloc[0]
    duration = sags["last"].max() - sags["first"].min() + SAMPLE_PERIOD
    frame = client.read_frame(snapshot=snapshot, quantity=build_quantities(prefix))
    before, after = frame.head(STEADY_SAMPLE_COUNT).mean(), frame.tail(STEADY_SAMPLE_COUNT).mean()
    return {
        "phases in the sag": str(sags["name"].nunique()),
        "start, UTC": f"{sags['first'].min():%H:%M:%S.%f}",
        "duration, ms": f"{duration.total_seconds() * 1e3:.0f}",
        "deepest channel": deepest["name"].removeprefix(f"{prefix}/"),
        "its minimum, per unit": f"{deepest['extreme_per_unit']:.3f}",
        "minimum positive sequence, per unit": f"{frame['positive'].min() / before['positive']:.3f}",
        "maximum negative sequence, per unit": f"{frame['negative'].max() / before['positive']:.3f}",
        "load before, kW": f"{before['power'] / 1e3:.1f}",
        "load after, kW": f"{after['power'] / 1e3:.1f}",
    }


def analyze_event(client: phasordb.Client, event_name: str, paths: dict[str, str]) -> pd.DataFrame:
    # The text before "::" is a placement key, which keeps the streams of a site on one node.
    prefixes = {site: f"{event_name}/{site}::pmu" for site in paths}
    for site, path in paths.items():
        store_recording(client, prefixes[site], path)
    # The snapshot keeps the report reproducible after corrections, and beyond the retention.
    client.create_snapshot(event_name, prefix=f"{event_name}/")
    return pd.DataFrame({site: analyze_site(client, event_name, prefixes[site]) for site in paths})


if __name__ == "__main__":
    if len(sys.argv) < 3 or not all("=" in argument for argument in sys.argv[2:]):
        sys.exit(__doc__)
    paths = dict(argument.split("=", 1) for argument in sys.argv[2:])
    print(analyze_event(phasordb.Client(), sys.argv[1], paths).to_string())
