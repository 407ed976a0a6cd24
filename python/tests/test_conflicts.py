"""Conflicting values, from a capture of a device whose clock steps back."""

import binascii
import struct
import subprocess

import pytest

import phasordb

FIRST_SECOND = 1_700_000_000


def encode_frame(frame_type: int, second: int, body: bytes) -> bytes:
    frame = struct.pack(">BBHHII", 0xAA, frame_type << 4 | 1, len(body) + 16, 1, second, 0) + body
    return frame + struct.pack(">H", binascii.crc_hqx(frame, 0xFFFF))


def encode_capture(frequencies_by_second: list[tuple[int, float]]) -> bytes:
    """Return the frames of a station without phasors, at one frame each second."""
    configuration = struct.pack(">IH16sHHHHHHHh", 1_000_000, 1, b"PMU".ljust(16), 1, 0xF, 0, 0, 0, 0, 0, 1)
    data = [
        encode_frame(0, FIRST_SECOND + second, struct.pack(">Hff", 0, value, 0))
        for second, value in frequencies_by_second
    ]
    return encode_frame(3, FIRST_SECOND, configuration) + b"".join(data)


def test_list_read_and_prefer(client: phasordb.Client, name: str) -> None:
    capture = encode_capture([(0, 60), (1, 61), (1, 59), (2, 58)])
    subprocess.run(["phasordb", "import", "-", "--prefix", name], input=capture, check=True)
    stream = f"{name}/PMU/frequency"
    with pytest.warns(UserWarning, match="conflicting values"):
        assert client.read_frame(stream=stream)[stream].tolist() == [60, 61, 58]

    [conflict] = client.list_conflicts(prefix=f"{name}/")
    assert (conflict["name"], conflict["start"], conflict["count"]) == (stream, (FIRST_SECOND + 1) * 10**9, 1)
    other = conflict["runs"][1]["id"]
    assert client.read_frame(stream=stream, run=other)[stream].tolist()[0] == 59

    assert client.prefer_run(other, prefix=f"{name}/") > 0
    with pytest.warns(UserWarning, match="conflicting values"):
        assert client.read_frame(stream=stream)[stream].tolist() == [60, 59, 58]
