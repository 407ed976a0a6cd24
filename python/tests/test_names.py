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
