"""The probes of gateways and proxies, and the dashboard's queries on a real Prometheus.

These tests share the cluster of the conformance suite, because they need all its processes.
"""

import json
import os
import shutil
import signal
import subprocess
from contextlib import contextmanager, suppress
from urllib.error import HTTPError, URLError
from urllib.parse import urlencode
from urllib.request import urlopen

import grpc
import pytest
from conftest import (
    ENVIRONMENT,
    LAUNCHER,
    ROOT,
    TIMEOUT_SECONDS,
    find_free_ports,
    run_command,
    wait_until,
)

from intervalkv import Key

SERVING, NOT_SERVING = b"\x08\x01", b"\x08\x02"


@contextmanager
def run_process(*command):
    with subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture(scope="module")
def proxy_http_address(cluster):
    directory, port = cluster.directory / "proxy", find_free_ports(2)
    authority = cluster.directory / "tls" / "authority"
    run_command(
        "certificates",
        "issue",
        "--authority",
        authority,
        "--role",
        "proxy",
        "--directory",
        directory,
    )
    flags = [f"--listen=127.0.0.1:{port}", f"--http-listen=127.0.0.1:{port + 1}", "--loops=1"]
    flags += [f"--connect={cluster.connect_string}", f"--tls-directory={directory}"]
    with run_process(LAUNCHER, "proxy", *flags) as process:
        assert process.stdout.readline()
        yield f"127.0.0.1:{port + 1}"


def fetch_status(address, path):
    try:
        return urlopen(f"http://{address}{path}", timeout=TIMEOUT_SECONDS).status
    except HTTPError as error:
        return error.code


def test_is_ready_only_while_a_node_answers(cluster, gateway, proxy_http_address):
    addresses = (gateway.http_address, proxy_http_address)
    node_pids = [int(path.read_text()) for path in cluster.directory.glob("node*/pid")]
    with grpc.insecure_channel(gateway.address) as channel:
        check_health = channel.unary_unary("/grpc.health.v1.Health/Check")

        def wait_for_readiness(response, status):
            wait_until(lambda: check_health(b"") == response)
            wait_until(
                lambda: all(fetch_status(address, "/ready") == status for address in addresses)
            )
            assert [fetch_status(address, "/health") for address in addresses] == [200, 200]

        wait_for_readiness(SERVING, 200)
        with pytest.raises(grpc.RpcError, match="NOT_FOUND"):
            check_health(b"\x0a\x05other")
        try:
            for pid in node_pids:
                os.kill(pid, signal.SIGSTOP)
            wait_for_readiness(NOT_SERVING, 503)
        finally:
            for pid in node_pids:
                os.kill(pid, signal.SIGCONT)
        wait_for_readiness(SERVING, 200)


@pytest.mark.skipif(not shutil.which("prometheus"), reason="prometheus is not installed")
def test_answers_each_query_of_the_dashboard(
    open_form, cluster, tls_gateway, proxy_http_address, tmp_path
):
    cluster.issue_certificate(tmp_path / "planner")
    database = open_form("blocking", tls_gateway.address, tls_directory=tmp_path / "planner")
    node_ports = [
        int(address.split(":")[1])
        for address in cluster.connect_string.partition("?")[0].split(",")
    ]
    targets_by_job = {
        "intervalkv": [f"127.0.0.1:{port + 1000}" for port in node_ports],
        "gateway-intervalkv": [tls_gateway.http_address],
        "proxy-intervalkv": [proxy_http_address],
    }
    jobs = [
        {"job_name": job, "static_configs": [{"targets": targets}]}
        for job, targets in targets_by_job.items()
    ]
    (tmp_path / "config").write_text(
        json.dumps({"global": {"scrape_interval": "2s"}, "scrape_configs": jobs})
    )
    address = f"127.0.0.1:{find_free_ports(1)}"
    flags = [
        f"--config.file={tmp_path}/config",
        f"--storage.tsdb.path={tmp_path}/data",
        f"--web.listen-address={address}",
    ]
    dashboard = json.loads((ROOT / "packaging" / "prometheus" / "dashboard.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    # The load is attributed to the gateway's caller.
    queries += [
        f'rate(intervalkv_{label}_load_total{{{label}="{name}", kind="{kind}"}}[1m]) > 0'
        for label, name in (("principal", "planner"), ("namespace", "plans"))
        for kind in ("read", "write", "conflict")
    ]

    def run_conflict():
        key, runs = Key("plan", namespace="plans"), []

        def write(transaction):
            runs.append(transaction.get(key))
            if len(runs) == 1:
                database.run_transaction(lambda other: other.put(key, ""))
            transaction.put(key, "")

        database.run_transaction(write)

    def has_result(query):
        text = query.replace("$job", "intervalkv").replace("$__rate_interval", "1m")
        with suppress(URLError):
            response = json.load(
                urlopen(f"http://{address}/api/v1/query?{urlencode({'query': text})}")
            )
            return any(series["value"][1] != "NaN" for series in response["data"]["result"])

    def remove_answered_queries():
        run_conflict()
        queries[:] = [query for query in queries if not has_result(query)]
        return not queries

    with run_process("prometheus", *flags, "--log.level=error"), suppress(AssertionError):
        wait_until(remove_answered_queries)
    assert queries == []
