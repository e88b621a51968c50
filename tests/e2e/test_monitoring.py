"""The HTTP listeners of a coordinator: the web page's API, the metrics and the health checks."""

import http.client
import json
import random
import socket
import ssl
import tomllib
from contextlib import closing, suppress

import pytest

from harness import wait_until


class Listeners:
    """Those of one organization's coordinator in a `tercet dev` federation."""

    def __init__(self, tercet, organization):
        directory = tercet.directory / ".tercet" / organization
        config = tomllib.loads((directory / "coordinator.toml").read_text())
        self.web_address = config["web_listen_address"]
        self.metrics_address = config["metrics_listen_address"]
        self.tls_context = ssl.create_default_context(cafile=directory / "state/coordinator/web.crt")
        self.token = tercet.run("token", f"--as={organization}").stdout.strip()

    def request_page(self, path, token=None):
        connection = http.client.HTTPSConnection(self.web_address, context=self.tls_context)
        return send_request(connection, path, {"Authorization": f"Bearer {token or self.token}"})

    def fetch_json(self, path):
        status, body = self.request_page(path)
        assert status == 200, body
        return json.loads(body)

    def request_probe(self, path):
        return send_request(http.client.HTTPConnection(self.metrics_address), path, {})

    def fetch_metrics(self):
        lines = self.request_probe("/metrics")[1].splitlines()
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line[0] != "#"}


def send_request(connection, path, headers):
    with closing(connection):
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode(errors="replace")


def send_bytes(address, tls_context, payload):
    """Return the start of the response; empty if the server closed the connection first."""
    host, port = address.split(":")
    raw_socket = socket.create_connection((host, port))
    stream = tls_context.wrap_socket(raw_socket, server_hostname=host) if tls_context else raw_socket
    with stream, suppress(ConnectionError, ssl.SSLError):
        stream.sendall(payload)
        return stream.recv(12)
    return b""


@pytest.mark.smoke
def test_api_and_metrics_describe_a_batch(tercet, running_federation):
    tercet.run("run", "--batch-id=night", running_federation.customers_query)
    north = Listeners(tercet, "north")
    wait_until(lambda: north.fetch_json("/api/organization")["batches"][0]["query_counts"] == {"released": 1})

    nodes = north.fetch_json("/api/plan?batch=night")["queries"]["customers"]["nodes"]
    assert [node["kind"] for node in nodes[:3]] == ["cleartext", "hybrid", "secret"]
    assert nodes[0]["details"] == ["at north and south"] and nodes[-1]["details"] == ["opened at office"]

    audit = json.loads(tercet.run("audit", "--as=north", "--format=json", "night").stdout)["egress"]
    rows = north.fetch_json("/api/egress?batch=night")["rows"]
    for egress_class in ["annotated_column", "shares"]:
        expected_bytes = sum(row["byte_count"] for row in audit if row["egress_class"] == egress_class)
        assert sum(row["bytes"] for row in rows if row["class"] == egress_class) == expected_bytes > 0

    metrics = north.fetch_metrics()
    assert metrics['tercet_queries_total{outcome="released"}'] == 1
    assert metrics['tercet_worker_up{worker="worker2"}'] == metrics["tercet_ready"] == 1
    assert metrics['tercet_egress_bytes_total{class="control",recipient="office"}'] > 0
    assert north.request_probe("/readyz") == (200, "ready\n")

    # A coordinator that starts while a computing party is down is alive, and not ready.
    tercet.run("dev", "kill", "south/coordinator")
    tercet.run("dev", "restart", "north/coordinator")
    wait_until(lambda: "web page" in tercet.run("doctor", "--as=north", expected_exit_code=1).stdout)
    assert north.request_probe("/healthz")[0] == 200
    wait_until(lambda: "south" in north.request_probe("/readyz")[1])
    assert north.request_probe("/readyz")[0] == 503


@pytest.mark.parametrize(("name", "offset"), [("web.crt", 300), ("web.key", 90), ("web.key", 0)])
def test_corrupt_self_signed_certificate_is_replaced(tercet, running_federation, name, offset):
    path = tercet.directory / ".tercet/office/state/coordinator" / name
    content = bytearray(path.read_bytes())
    content[offset] = ord("B") if content[offset] == ord("A") else ord("A")
    path.write_bytes(content)
    tercet.run("dev", "restart", "office/coordinator")
    tercet.run("status", "--timeout=60")
    assert Listeners(tercet, "office").fetch_json("/api/organization")["organization"] == "office"


def test_only_the_recipient_sees_a_data_dependent_error(tercet, running_federation):
    query = running_federation.write_query("overflow", "SELECT sum(amount)::TINYINT AS total FROM sales")
    for owner in ["north", "south"]:
        tercet.run("approve", f"--as={owner}", query)
    tercet.run("run", "--batch-id=night", query, expected_exit_code=1)
    office, north = Listeners(tercet, "office"), Listeners(tercet, "north")
    assert office.fetch_json("/api/batch?batch=night")["queries"][0]["state"] == "failed"
    wait_until(lambda: north.fetch_json("/api/batch?batch=night")["queries"][0]["state"] == "released")
    assert north.fetch_json("/api/batch?batch=night")["queries"][0]["error"] is None
    assert office.fetch_metrics()['tercet_queries_total{outcome="failed"}'] == 0


@pytest.mark.smoke
def test_listeners_refuse_bad_requests_and_keep_serving(tercet, running_federation):
    office = Listeners(tercet, "office")
    for token in ["none", office.token[:-2], Listeners(tercet, "north").token]:
        assert office.request_page("/api/organization", token)[0] == 401
    for path, status in [("/api/batch", 400), ("/api/plan?batch=%ff%00", 400), ("/../web.key", 404)]:
        assert office.request_page(path)[0] == status

    generator = random.Random(1)
    payloads = [
        b"GET /" + b"a" * 100_000 + b" HTTP/1.1\r\n\r\n",
        b"GET / HTTP/1.1\r\nName: " + b"a" * 10_000_000,
        b"GET / HTTP/1.1\r\n" + b"Name: value\r\n" * 10_000 + b"\r\n",
        b"GET / HTTP/1.1\r\nContent-Length: 99999999999999\r\n\r\n",
        b"GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nffffffffffffffff\r\n",
        b"GET / HTTP/1.1\r\nRange: bytes=0-,0-\r\n\r\n",
        b"POST /metrics HTTP/1.1\r\nContent-Length: 2\r\n\r\nab",
        *(generator.randbytes(200) + b"\r\n\r\n" for _ in range(20)),
    ]
    for payload in payloads:
        for address, tls_context in [
            (office.web_address, office.tls_context),
            (office.metrics_address, None),
        ]:
            response = send_bytes(address, tls_context, payload)
            assert response == b"" or response.startswith(b"HTTP/1.1 4"), payload[:60]
    assert not send_bytes(office.web_address, None, b"GET / HTTP/1.1\r\n\r\n").startswith(b"HTTP")

    assert office.fetch_json("/api/organization")["organization"] == "office"
    assert office.request_probe("/healthz")[0] == 200
    assert tercet.get_nodes()["office/coordinator"]["restarts"] == 0


def test_dates_pages_and_dead_workers_are_shown(tercet, running_federation):
    path = running_federation.get_sales_path("north")
    tercet.run("snapshot", "add", "--as=north", "--as-of=1970-01-02", "sales", path)
    for batch_id in ["first", "second"]:
        tercet.run("run", f"--batch-id={batch_id}", running_federation.totals_query)
    tercet.run("audit", "--as=north")
    tercet.run("dev", "kill", "north/worker1")
    tercet.run("dev", "restart", "north/coordinator")
    tercet.run("status", "--as=north", "--timeout=600")
    north = Listeners(tercet, "north")
    wait_until(lambda: north.fetch_metrics().get('tercet_worker_up{worker="worker1"}') == 0)
    assert north.fetch_metrics()['tercet_input_business_date_seconds{owner="north",table="sales"}'] == 86_400
    batch = north.fetch_json("/api/batch?batch=second")
    assert batch["input_dates"] == {"sales": {"north": "1970-01-02"}}
    page = north.fetch_json(f"/api/organization?before={batch['log_index']}")["batches"]
    assert [entry["batch_id"] for entry in page] == ["first"]


def test_an_outage_of_the_sequencer_is_charged_to_it_alone(tercet, running_federation):
    tercet.run("dev", "kill", "south/worker1", "south/worker2")
    tercet.run("submit", "--batch-id=night", running_federation.totals_query)
    north = Listeners(tercet, "north")

    def get_wait_end_times():
        timeline = north.fetch_json("/api/batch?batch=night")["timeline"] or {"lanes": []}
        return {
            lane["name"]: lane["intervals"][-1][1] for lane in timeline["lanes"] if lane["kind"] == "wait"
        }

    tercet.run("status", "night", "--as=north")
    wait_until(get_wait_end_times)
    tercet.run("dev", "kill", "office/coordinator")
    wait_until(lambda: "sequencer at office" in str(get_wait_end_times()))
    end_times = get_wait_end_times()
    (current_wait,) = [name for name, end_time in end_times.items() if end_time == max(end_times.values())]
    assert "sequencer at office" in current_wait
