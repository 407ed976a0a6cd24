"""Read PhasorDB streams into a pandas DataFrame. Requires pyarrow and pandas.

Usage: python read_pandas.py URL PREFIX [START [END]]

For a secured cluster, set PHASORDB_TLS_CA, and PHASORDB_TOKEN or PHASORDB_TOKEN_FILE.
"""

import os
import pathlib
import ssl
import sys
import urllib.error
import urllib.parse
import urllib.request

import pyarrow.ipc


def load_token():
    """Return the token that the environment selects, or None."""
    if path := os.environ.get("PHASORDB_TOKEN_FILE"):
        return pathlib.Path(path).read_text().strip()
    return os.environ.get("PHASORDB_TOKEN")


def read_frame(url, query="join", **parameters):
    """Return the result of the query raw, windows or join, indexed by UTC time."""
    form = urllib.parse.urlencode({**parameters, "format": "arrow"}, doseq=True)
    request = urllib.request.Request(f"{url}/v1/{query}", form.encode())
    if token := load_token():
        request.add_unredirected_header("Authorization", f"Bearer {token}")
    context = ssl.create_default_context(cafile=os.environ.get("PHASORDB_TLS_CA"))
    try:
        with urllib.request.urlopen(request, context=context) as response:
            table = pyarrow.ipc.open_stream(response).read_all()
    except urllib.error.HTTPError as error:
        raise RuntimeError(error.read().decode()) from None
    return table.to_pandas().set_index("time")


if __name__ == "__main__":
    url, *arguments = sys.argv[1:]
    frame = read_frame(url, **dict(zip(["prefix", "start", "end"], arguments)))
    print(frame.describe().T.to_string())
    print(f"{len(frame)} rows from {frame.index.min()} to {frame.index.max()}")
