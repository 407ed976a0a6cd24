"""Tests against a server with scripted replies."""

import copy
import http.server
import json
import socket
import threading
import urllib.parse
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import phasordb
from phasordb._attempts import ProducerPool
from phasordb._transport import ARROW_TYPE, Transport

TABLE = pa.table({"time": [1], "a": [1.0]})


class ScriptedServer(http.server.HTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.replies: list[str] = []
        self.request_bodies: list[bytes] = []
        self.attempts: list[dict[str, str]] = []


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    server: ScriptedServer

    def do_POST(self) -> None:
        self.server.request_bodies.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        self.server.attempts.append(dict(urllib.parse.parse_qsl(self.headers.get("Phasordb-Attempt", ""))))
        self.wfile.write(self.server.replies.pop(0).encode())

    def do_DELETE(self) -> None:
        self.do_POST()


@pytest.fixture
def server() -> Iterator[ScriptedServer]:
    with ScriptedServer() as server:
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.01}).start()
        yield server
        server.shutdown()


def format_reply(status: int, body: str, is_complete: bool = True) -> str:
    last_chunk = "0\r\n\r\n" if is_complete else ""
    return f"HTTP/1.1 {status} Status\r\nTransfer-Encoding: chunked\r\n\r\n{len(body):x}\r\n{body}\r\n{last_chunk}"


def format_error(code: str, retryable: bool) -> str:
    return json.dumps({"code": code, "message": "scripted", "retryable": retryable, "may_be_stored": False})


def test_write_is_repeated_on_the_next_node(server: ScriptedServer) -> None:
    server.replies = [
        "",
        format_reply(429, format_error("journal_full", retryable=True)),
        format_reply(502, "<html>"),
        format_reply(200, '{"point_count": 1}'),
    ]
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        client = phasordb.Client([f"http://127.0.0.1:{refusing_socket.getsockname()[1]}", server.url])
        assert client.write_table(TABLE) == 1
    assert server.request_bodies == server.request_bodies[:1] * 4


def test_unit_that_was_written_needs_no_further_query(server: ScriptedServer) -> None:
    success = format_reply(200, '{"point_count": 1}')
    query_failure = format_reply(500, format_error("data_loss", retryable=False))
    server.replies = [format_reply(200, '{"streams": []}'), success, success, query_failure]
    client = phasordb.Client(server.url)
    for _ in range(2):
        assert client.write_table(TABLE, tags={"a": {"unit": "V"}}) == 1
    with pytest.raises(phasordb.PhasorDBError, match="data_loss"):
        client.write_table(TABLE, tags={"a": {"unit": "kV"}})


@pytest.mark.parametrize("lost_reply_count", [0, 1])
def test_write_may_be_stored_after_any_lost_reply(server: ScriptedServer, lost_reply_count: int) -> None:
    server.replies = [""] * lost_reply_count + [format_reply(403, format_error("forbidden", retryable=False))]
    with pytest.raises(phasordb.PhasorDBError, match="forbidden") as failure:
        phasordb.Client(server.url).write_table(TABLE)
    assert failure.value.may_be_stored == (lost_reply_count > 0)


def test_attempts_of_a_write_have_one_number(server: ScriptedServer) -> None:
    success = format_reply(200, '{"point_count": 1}')
    overload = format_reply(429, format_error("overloaded", retryable=True))
    server.replies = [overload, "", overload, success, success]
    client = phasordb.Client(server.url)
    assert [client.write_table(TABLE), client.write_table(TABLE)] == [1, 1]
    refused, abandoned, *retries, next_write = server.attempts
    assert retries == [{"producer": abandoned["producer"], "number": abandoned["number"]}] * 2
    assert [attempt["first"] for attempt in (refused, abandoned, next_write)] == ["1"] * 3
    assert refused["producer"] == abandoned["producer"] == next_write["producer"]
    assert int(refused["number"]) < int(abandoned["number"]) < int(next_write["number"])


def test_producer_is_not_shared(monkeypatch: pytest.MonkeyPatch) -> None:
    pool = ProducerPool()
    with pool.acquire_producer() as first, pool.acquire_producer() as concurrent:
        assert first is not concurrent
    monkeypatch.setattr("os.getpid", lambda: -1)
    with pool.acquire_producer() as forked:
        assert forked not in (first, concurrent)


def test_copy_of_a_client_has_its_own_producers(server: ScriptedServer) -> None:
    server.replies = [format_reply(200, '{"point_count": 1}')] * 2
    client = phasordb.Client(server.url)
    client.write_table(TABLE)
    copy.deepcopy(client).write_table(TABLE)
    assert server.attempts[0]["producer"] != server.attempts[1]["producer"]


def test_refusal_by_an_old_node_is_retryable(server: ScriptedServer) -> None:
    message = 'parameter "producer" is not one of request, number, retry, stamp, ranges, start_time'
    document = {"code": "invalid", "message": message, "retryable": False, "may_be_stored": False}
    server.replies = [format_reply(400, json.dumps(document))]
    with pytest.raises(phasordb.PhasorDBError, match="upgrade and finalize") as failure:
        phasordb.Client(server.url, retry_seconds=0).write_table(TABLE)
    assert (failure.value.retryable, failure.value.may_be_stored) == (True, False)


def test_write_whose_upload_is_interrupted_is_not_stored() -> None:
    body = bytes(1 << 28)  # It exceeds the socket buffers.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=lambda: listener.accept()[0].close()).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(phasordb.PhasorDBError, match="unavailable") as failure:
            Transport([url], None, None, timeout_seconds=60, retry_seconds=0).send_write("/v1/write", body, ARROW_TYPE)
    assert not failure.value.may_be_stored


def test_number_follows_the_clock_of_the_cluster(server: ScriptedServer) -> None:
    refusal = format_reply(503, format_error("unavailable", retryable=True))
    server.replies = [
        refusal.replace("\r\n", "\r\nPhasordb-Time: 5000\r\n", 1),
        format_reply(200, '{"point_count": 1}'),
    ]
    phasordb.Client(server.url, retry_seconds=0).write_table(TABLE)
    refused, stored = server.attempts
    assert 5000 <= int(stored["number"]) < int(refused["number"]) // 2
    assert stored["producer"] != refused["producer"]
    assert "first" not in stored, "a proxy that buffers a slow upload would make every attempt too old"


def test_retryable_error_is_raised_after_retry_seconds(server: ScriptedServer) -> None:
    server.replies = [format_reply(429, format_error("overloaded", retryable=True))]
    with pytest.raises(phasordb.PhasorDBError, match="overloaded") as failure:
        phasordb.Client(server.url, retry_seconds=0).list_streams()
    assert failure.value.retryable


def test_silent_node_leaves_retry_seconds_for_the_next_one(server: ScriptedServer) -> None:
    server.replies = ["", format_reply(200, '{"point_count": 1}')]
    with socket.create_server(("127.0.0.1", 0)) as silent_listener:
        urls = [server.url, f"http://127.0.0.1:{silent_listener.getsockname()[1]}"]
        assert phasordb.Client(urls, timeout_seconds=10, retry_seconds=5).write_table(TABLE) == 1


def test_partitions_avoid_a_silent_owner(server: ScriptedServer) -> None:
    server.replies = [format_reply(200, "{}")]
    with socket.create_server(("127.0.0.1", 0)) as silent_socket:
        owner = f"127.0.0.1:{silent_socket.getsockname()[1]}"
        transport = Transport([f"http://{owner}", server.url], None, None, 3, 30)
        transport.prefer_node(owner).send_request("POST", "/", b"")
        for address in (owner, None):
            assert transport.prefer_node(address).run_with_retries(lambda url: url) == server.url


def test_timeouts_end_after_retry_seconds() -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_listener:
        url = f"http://127.0.0.1:{silent_listener.getsockname()[1]}"
        with pytest.raises(phasordb.PhasorDBError, match="timed out"):
            phasordb.Client(url, timeout_seconds=0.1, retry_seconds=0.05).write_table(TABLE)


def test_write_leaves_a_silent_node_within_10_seconds(server: ScriptedServer) -> None:
    server.replies = [format_reply(200, '{"point_count": 1}')]
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as silent_listener:
        client = phasordb.Client([f"http://127.0.0.1:{silent_listener.getsockname()[1]}", server.url])
        assert executor.submit(client.write_table, TABLE).result(timeout=10) == 1


def test_call_leaves_a_node_that_pauses_within_its_reply(
    server: ScriptedServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("phasordb._transport.PROBE_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr("phasordb._transport.PROBE_TIMEOUT_SECONDS", 1)
    server.replies = [format_reply(200, '{"point_count": 1}')]
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as listener:
        client = phasordb.Client([f"http://127.0.0.1:{listener.getsockname()[1]}", server.url])
        result = executor.submit(client.write_table, TABLE)
        with listener.accept()[0] as connection:
            connection.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            assert result.result(timeout=4) == 1


def test_write_waits_for_a_busy_node(server: ScriptedServer, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("phasordb._transport.PROBE_INTERVAL_SECONDS", 0.01)
    probes = threading.Semaphore(0)

    class BusyHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            probes.release()
            self.wfile.write(format_reply(200, "ok").encode())

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            assert all(probes.acquire(timeout=10) for _ in range(3))
            self.wfile.write(format_reply(200, '{"point_count": 1}').encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), BusyHandler) as busy:
        threading.Thread(target=busy.serve_forever, kwargs={"poll_interval": 0.01}, daemon=True).start()
        assert phasordb.Client([f"http://127.0.0.1:{busy.server_port}", server.url]).write_table(TABLE) == 1
        busy.shutdown()
    assert not server.attempts


def test_slow_reply_of_a_responsive_node_is_read_whole(server: ScriptedServer, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("phasordb._transport.PROBE_INTERVAL_SECONDS", 0.01)
    probes = threading.Semaphore(0)

    class SlowHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            probes.release()
            self.wfile.write(format_reply(200, "ok").encode())

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            reply = format_reply(200, '{"point_count": 1}').encode()
            self.wfile.write(reply[:-5])
            assert all(probes.acquire(timeout=10) for _ in range(10))
            self.wfile.write(reply[-5:])

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as slow:
        threading.Thread(target=slow.serve_forever, kwargs={"poll_interval": 0.01}, daemon=True).start()
        assert phasordb.Client([f"http://127.0.0.1:{slow.server_port}", server.url]).write_table(TABLE) == 1
        slow.shutdown()
    assert not server.attempts


def test_snapshot_creation_is_not_repeated(server: ScriptedServer) -> None:
    server.replies = ["", format_reply(409, format_error("exists", retryable=False))]
    with pytest.raises(phasordb.PhasorDBError, match="unavailable"):
        phasordb.Client(server.url).create_snapshot("a")


def test_scan_deletion_is_repeated(server: ScriptedServer) -> None:
    server.replies = ["", format_reply(404, format_error("not_found", retryable=False))]
    phasordb.Client(server.url).delete_scan({"snapshot": "scan", "expires": 1, "stream_count": 0, "partitions": []})
    assert len(server.request_bodies) == 2


def test_aborted_query_raises_the_error_of_the_server(server: ScriptedServer) -> None:
    trailer = f"\nERROR: the result is incomplete: {format_error('data_loss', retryable=False)}\n"
    server.replies = [format_reply(200, body, is_complete=False) for body in ("rows", "rows" + trailer)]
    with pytest.raises(phasordb.PhasorDBError, match="data_loss"):
        phasordb.Client(server.url).read_frame(stream="a")


def test_subscription_resumes_from_the_last_complete_event(server: ScriptedServer) -> None:
    server.replies = [
        format_reply(200, 'id: A\n\nid: B\ndata: {"str', is_complete=False),
        format_reply(200, f"id: C\n\nevent: error\ndata: {format_error('unavailable', retryable=True)}\n\n"),
        format_reply(200, f"event: error\ndata: {format_error('not_found', retryable=False)}\n\n"),
    ]
    with phasordb.Client(server.url).subscribe(prefix="") as subscription:
        assert next(subscription) == phasordb.Batch([], "C")
        with pytest.raises(phasordb.PhasorDBError, match="not_found"):
            next(subscription)
    assert server.request_bodies == [b"prefix=", b"prefix=&cursor=A", b"prefix=&cursor=C"]


def test_list_of_urls_can_have_spaces(server: ScriptedServer) -> None:
    server.replies = ["", format_reply(200, '{"point_count": 1}')]
    assert phasordb.Client(f"{server.url}, {server.url}").write_table(TABLE) == 1


def test_token_needs_tls(server: ScriptedServer) -> None:
    with pytest.raises(ValueError, match="https"):
        phasordb.Client(server.url, token="secret")


def test_streams_of_equal_names_continue_after_the_last_id(server: ScriptedServer) -> None:
    page = [{"name": "a", "id": str(index), "tags": {}} for index in range(1000)]
    server.replies = [format_reply(200, json.dumps({"streams": streams})) for streams in (page, [])]
    assert phasordb.Client(server.url).list_streams() == page
    assert b"after=a&after_id=999" in server.request_bodies[1]


def test_arrow_reply_without_its_end_marker_is_retried(server: ScriptedServer) -> None:
    truncated_reply = "HTTP/1.0 200 OK\r\nContent-Type: application/vnd.apache.arrow.stream\r\n\r\nrows"
    server.replies = [truncated_reply, format_reply(403, format_error("forbidden", retryable=False))]
    with pytest.raises(phasordb.PhasorDBError, match="forbidden"):
        phasordb.Client(server.url).read_frame(stream="a")


@pytest.mark.parametrize(
    ("trailers", "expected"),
    [
        ("Phasordb-Warning: late\r\nPhasordb-Warning-Count: 1\r\n", ["1 of 1 warnings of the query: late"]),
        ("Phasordb-Warning-Count: 0\r\n", []),
        ("", ["1 of 1 warnings of the query: pending"]),  # A proxy has discarded the trailers.
    ],
)
def test_trailers_replace_the_warnings_of_the_header(
    server: ScriptedServer, recwarn: pytest.WarningsRecorder, trailers: str, expected: list[str]
) -> None:
    header = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nPhasordb-Warning: pending\r\nPhasordb-Warning-Count: 1"
    server.replies = [f"{header}\r\n\r\n1\r\n[\r\n2;name=value\r\n7]\r\n0\r\n{trailers}\r\n"]
    assert phasordb.Client(server.url).query_json("raw") == [7]
    assert [str(warning.message) for warning in recwarn] == expected
