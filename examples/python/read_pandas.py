"""Read PhasorDB streams into a pandas DataFrame. Requires pyarrow and pandas.

Usage: python read_pandas.py URL PREFIX [START [END]]

For a secured cluster, set PHASORDB_TLS_CA, and PHASORDB_TOKEN or PHASORDB_TOKEN_FILE.
"""

import pathlib
import sys
from typing import Literal

import pandas as pd

# In a checkout, the package need not be installed.
sys.path.append(str(pathlib.Path(__file__).parent / "../../python/src"))
import phasordb


def read_frame(url: str, query: Literal["join", "raw", "windows"] = "join", **parameters: object) -> pd.DataFrame:
    """Return the result of the query raw, windows or join, indexed by UTC time."""
    frame: pd.DataFrame = phasordb.Client(url).query_arrow(query, **parameters).to_pandas()
    return frame.set_index("time")


if __name__ == "__main__":
    url, *arguments = sys.argv[1:]
    frame = read_frame(url, "join", **dict(zip(["prefix", "start", "end"], arguments, strict=False)))
    print(frame.describe().T.to_string())
    print(f"{len(frame)} rows from {frame.index.min()} to {frame.index.max()}")
