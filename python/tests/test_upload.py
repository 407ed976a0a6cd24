"""Tests of the concurrency of a table's requests."""

import subprocess
import sys
import threading
import time

import pyarrow as pa
import pytest

import phasordb
from phasordb import _upload, _write

LATE_WRITER_PROGRAM = """
import sys, threading
import pyarrow as pa
import phasordb

def write_table():
    threading.main_thread().join()
    columns = {f"{sys.argv[1]}/{index}": [1.0] for index in range(1100)}
    print(phasordb.Client().write_table(pa.table({"time": [1], **columns})))

threading.Thread(target=write_table).start()
"""


def test_thread_writes_after_the_main_thread_has_returned(client: phasordb.Client, name: str) -> None:
    assert subprocess.check_output([sys.executable, "-c", LATE_WRITER_PROGRAM, name], text=True) == "1100\n"
    assert len(client.list_streams(prefix=name)) == 1100


def test_requests_share_no_slow_link(monkeypatch: pytest.MonkeyPatch) -> None:
    link = threading.Lock()

    def send_part(_client: phasordb.Client, part: pa.Table) -> int:
        assert link.acquire(blocking=False), "another request is using the link"
        time.sleep(0.05)
        link.release()
        return int(part.num_rows)

    monkeypatch.setattr(_upload, "SLOW_REQUEST_SECONDS", 0.01)
    monkeypatch.setattr(_write, "POINTS_PER_REQUEST", 1)
    monkeypatch.setattr(phasordb.Client, "_write_part", send_part)
    assert phasordb.Client().write_table(pa.table({"time": range(5), "a": [1.0] * 5})) == 5


def test_requests_after_a_fast_one_are_concurrent() -> None:
    barrier = threading.Barrier(4, timeout=60)
    parts = [pa.table({"time": [index]}) for index in range(5)]

    def send_part(part: pa.Table) -> int:
        if part is not parts[0]:
            barrier.wait()
        return 1

    assert _upload.send_parts(send_part, parts, max_thread_count=4) == 5
