import pyarrow as pa
import pytest

import phasordb


def test_search_of_an_unknown_stream_warns(client: phasordb.Client, name: str) -> None:
    with pytest.warns(UserWarning, match="was not searched"):
        assert client.find_excursions(stream=name, below=1).empty


def test_flagged_samples_are_omitted_or_reported(client: phasordb.Client, name: str) -> None:
    client.write_table(pa.table({"t": [1, 2], f"{name}/frequency": [60.0, 0.0], f"{name}/status": [0, 0x8000]}))
    with pytest.warns(UserWarning, match="omitted the 1 samples"):
        windows = client.read_windows(stream=f"{name}/frequency", width="1s", count_flagged=True)
    assert windows[["count", "mean", "flagged"]].to_numpy().tolist() == [[1, 60, 1]]
    with pytest.warns(UserWarning, match="include the 1 samples"):
        assert len(client.read_frame(stream=f"{name}/frequency")) == 2
