"""A client of the PhasorDB HTTP API, on pyarrow and pandas."""

from ._client import ChangedInterval, Client, Conflict, ConflictingRun, Device, Partition, Scan, Snapshot, Stream
from ._errors import PhasorDBError
from ._subscription import Batch, Deletion, Points, Subscription
from ._tables import Tables

__all__ = [
    "Batch",
    "ChangedInterval",
    "Client",
    "Conflict",
    "ConflictingRun",
    "Deletion",
    "Device",
    "Partition",
    "PhasorDBError",
    "Points",
    "Scan",
    "Snapshot",
    "Stream",
    "Subscription",
    "Tables",
]
