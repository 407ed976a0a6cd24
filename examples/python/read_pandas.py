"""Read PhasorDB streams into a pandas DataFrame. Requires pyarrow and pandas.

Usage: python read_pandas.py URL PREFIX [START [END]]
"""

import sys
import urllib.error
import urllib.parse
import urllib.request

import pyarrow.ipc


def read_frame(url, query="join", **parameters):
    """Return the result of the query raw, windows or join, indexed by UTC time."""
    form = urllib.parse.urlencode({**parameters, "format": "arrow"}, doseq=True)
    try:
        with urllib.request.urlopen(f"{url}/v1/{query}", form.encode()) as response:
            table = pyarrow.ipc.open_stream(response).read_all()
    except urllib.error.HTTPError as error:
        raise RuntimeError(error.read().decode()) from None
    return table.to_pandas().set_index("time")


if __name__ == "__main__":
    url, *arguments = sys.argv[1:]
    frame = read_frame(url, **dict(zip(["prefix", "start", "end"], arguments)))
    print(frame.describe().T.to_string())
    print(f"{len(frame)} rows from {frame.index.min()} to {frame.index.max()}")
