"""A secured local cluster. The program phasordb must be on PATH."""

import json
import pathlib
import subprocess
import time
import uuid
from collections.abc import Iterator

import pytest

import phasordb

START_TIMEOUT_SECONDS = 120


@pytest.fixture(scope="session")
def cluster_directory(tmp_path_factory: pytest.TempPathFactory) -> pathlib.Path:
    return tmp_path_factory.mktemp("cluster")


@pytest.fixture(scope="session")
def cluster_variables(cluster_directory: pathlib.Path) -> Iterator[dict[str, str]]:
    directory = cluster_directory
    description = directory / "cluster.json"
    command = ["phasordb", "dev", "--secure", "--nodes=2", "--ranges=16", "--http-port=0", f"--data-dir={directory}"]
    with subprocess.Popen(command) as process:
        try:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not (description.exists() and (url := json.loads(description.read_text()).get("url"))):
                assert process.poll() is None
                assert time.monotonic() < deadline
                time.sleep(0.05)
            yield {
                "PHASORDB_URL": url,
                "PHASORDB_TLS_CA": str(directory / "credentials/ca.crt"),
                "PHASORDB_TOKEN_FILE": str(directory / "credentials/admin.token"),
            }
        finally:
            process.terminate()


@pytest.fixture
def client(cluster_variables: dict[str, str], monkeypatch: pytest.MonkeyPatch) -> phasordb.Client:
    for name, value in cluster_variables.items():
        monkeypatch.setenv(name, value)
    return phasordb.Client()


@pytest.fixture
def name() -> str:
    """Return an unused name for a stream, a prefix or a snapshot."""
    return f"test-{uuid.uuid4()}"
