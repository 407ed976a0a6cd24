"""The parameters of the HTTP API as keyword arguments, and their encoding."""

import datetime
import math
import urllib.parse
from collections.abc import Iterable, Mapping
from fractions import Fraction
from typing import Literal, TypedDict

import pandas as pd

# An integer is in nanoseconds, a string has the syntax of the HTTP API, and a naive datetime is in UTC.
Time = int | str | datetime.datetime
Duration = int | str | datetime.timedelta
# The largest denominator of a rate that the HTTP API accepts.
MAX_RATE_DENOMINATOR = 1_000_000


class Selection(TypedDict, total=False):
    stream: str | Iterable[str]
    id: str | Iterable[str]
    prefix: str
    contains: str
    tag: Mapping[str, str] | str | Iterable[str]


class IntervalSelection(Selection, total=False):
    start: Time | None
    end: Time | None


class Query(IntervalSelection, total=False):
    snapshot: str | None
    time_unit: Literal["s", "ms", "us", "ns"]


class QuantityQuery(Query, total=False):
    quantity: str | Mapping[str, str]
    exclude_status: str | int
    tolerance: Duration


class PointQuery(QuantityQuery, total=False):
    run: str
    rate: float
    interpolation: Literal["auto", "mean", "lowpass", "linear", "previous"]
    max_gap: Duration


class WindowQuery(QuantityQuery, total=False):
    width: Duration
    max_windows: int
    mean: Literal["auto", "circular", "arithmetic"]
    count_flagged: Literal[True]


class ExcursionQuery(QuantityQuery, total=False):
    above: float
    below: float
    relative_to: Literal["nominal", "median"]
    max_gap: Duration


class EventQuery(ExcursionQuery, total=False):
    order: Literal["depth", "onset"]


class AggregateQuery(QuantityQuery, total=False):
    rate: float
    interpolation: Literal["auto", "mean", "lowpass", "linear", "previous"]
    max_gap: Duration
    width: Duration
    max_windows: int


class QualityQuery(Query, total=False):
    exclude_status: str | int
    rate: float
    stopped_after: Duration
    limit: int


class ScanQuery(Query, total=False):
    exclude_status: str | int
    count_flagged: Literal[True]
    run: str
    rate: float
    interpolation: Literal["auto", "mean", "lowpass", "linear", "previous"]
    max_gap: Duration
    width: Duration
    mean: Literal["auto", "circular", "arithmetic"]
    layout: Literal["rows", "arrays"]
    partition_rows: int
    expires_in: Duration


class TableQuery(Query, total=False):
    exclude_status: str | int
    partition_rows: int
    expires_in: Duration


def format_rate(rate: float) -> str:
    """Return the exact ratio that a float such as 1 / 60 stands for, or else the number, which the server rejects."""
    if 0 < rate < math.inf:
        ratio = Fraction(rate).limit_denominator(MAX_RATE_DENOMINATOR)
        if math.isclose(ratio, rate, rel_tol=1e-14):
            return str(ratio)
    return str(rate)


def format_values(name: str, value: object) -> list[str]:
    if name == "rate" and isinstance(value, float):
        return [format_rate(value)]
    if isinstance(value, bool):
        return [str(value).lower()]
    if isinstance(value, datetime.datetime):
        return [pd.to_datetime(value, utc=True).isoformat()]
    if isinstance(value, datetime.timedelta):
        return [str(pd.Timedelta(value).value)]
    if isinstance(value, str) or not isinstance(value, Iterable):
        return [str(value)]
    if isinstance(value, Mapping):
        texts = [f"{key}={element}" for key, element in value.items()]
    else:
        texts = [str(element) for element in value]
    if not texts:  # An omitted parameter could select every stream.
        raise ValueError(f"{name} is empty, expected at least one element")
    return texts


def format_parameters(parameters: Mapping[str, object]) -> dict[str, list[str]]:
    return {name: format_values(name, value) for name, value in parameters.items() if value is not None}


def encode_form(parameters: Mapping[str, object]) -> bytes:
    return urllib.parse.urlencode(format_parameters(parameters), doseq=True).encode()


def build_snapshot_request(name: str, selection: IntervalSelection) -> dict[str, object]:
    request: dict[str, object] = {"name": name}
    for parameter, texts in format_parameters(selection).items():
        if parameter == "tag" and isinstance(selection["tag"], Mapping):
            request["tags"] = dict(selection["tag"])
        elif parameter == "tag":
            request["tag_conditions"] = texts
        elif parameter in ("stream", "id"):
            request[parameter + "s"] = texts
        else:
            (request[parameter],) = texts
    return request
