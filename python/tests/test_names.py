"""Tests names with placement keys or IDs, and comparisons of tags."""

import uuid

import pyarrow as pa
import pytest

import phasordb


@pytest.mark.parametrize("template", ["{name}::pmu/V", "{name}@{id}"])
def test_unit_is_checked(client: phasordb.Client, name: str, template: str) -> None:
    column = template.format(name=name, id=uuid.uuid4())
    table = pa.table({"time": [1], column: [7200]})
    client.write_table(table, tags={column: {"unit": "V"}})
    assert [stream["name"] for stream in client.list_streams(prefix=name)] == [column]
    with pytest.raises(ValueError, match="the unit 'kV', but its stream has 'V'"):
        client.write_table(table, tags={column: {"unit": "kV"}})


def test_tags_are_compared(client: phasordb.Client, name: str) -> None:
    levels = {f"{name}/{level}": {"kv": str(level)} for level in (69, 230, 500)}
    client.write_table(pa.table({"time": [1]} | {column: [1] for column in levels}), tags=levels)
    streams = client.list_streams(prefix=name, tag=["kv>=230", "kv<500"])
    assert [stream["name"] for stream in streams] == [f"{name}/230"]
    client.create_snapshot(name, prefix=name, tag="kv>69")
    assert len(client.list_streams(snapshot=name)) == 2
    client.delete_snapshot(name)


def test_tags_are_updated(client: phasordb.Client, name: str) -> None:
    tags = {f"{name}/{channel}": {"unit": "V", "bay": "1"} for channel in "ab"}
    client.write_table(pa.table({"time": [1]} | {column: [1] for column in tags}), tags=tags)
    assert client.update_tags({"kv": "230"}, prefix=name) == 2
    assert client.update_tags({"unit": "kV", "bay": None}, stream=f"{name}/a") == 1
    expected = [{"unit": "kV", "kv": "230"}, {"unit": "V", "bay": "1", "kv": "230"}]
    assert [stream["tags"] for stream in client.list_streams(prefix=name)] == expected
    with pytest.raises(ValueError, match="the unit 'V', but its stream has 'kV'"):
        client.write_table(pa.table({"time": [2], f"{name}/a": [1]}), tags={f"{name}/a": {"unit": "V"}})
    with pytest.raises(phasordb.PhasorDBError, match="stream"):
        client.update_tags({"kv": "69"})


def test_devices_are_selected_by_state(client: phasordb.Client) -> None:
    assert client.list_devices(prefix="north/", state=["silent", "invalid"]) == []
    with pytest.raises(phasordb.PhasorDBError, match="never_connected"):
        client.list_devices(state="broken")
