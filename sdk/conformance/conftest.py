"""A real cluster with TLS, gateways in front of it, and each form of the packages.

bin/test-packages installs the packages into the directory INTERVALKV_APPLICATION.
"""

import asyncio
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
import uuid
from pathlib import Path

import pytest
from forms import NodeProcess, create_openers

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = os.environ.get("INTERVALKV_LAUNCHER", ROOT / "bin" / "intervalkv")
APPLICATION_DIRECTORY = Path(os.environ["INTERVALKV_APPLICATION"])
# The default range lies below that of the Java tests, which may run meanwhile.
BASE_PORT = int(os.environ.get("BASE_PORT", "8000"))
ENVIRONMENT = os.environ | {"INTERVALKV_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1"}
TIMEOUT_SECONDS = 90
FORMS = ("blocking", "asyncio", "node")


def run_command(*arguments):
    return subprocess.check_output([LAUNCHER, *map(str, arguments)], env=ENVIRONMENT, text=True)


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def read_value(database, key, **options):
    return database.run_transaction(lambda view: view.get_all([key])[0], **options)


def increment_counter(transaction, key):
    transaction.put_counter(key, (transaction.get_counter(key, for_update=True) or 0) + 1)
    return b"done"


def find_free_ports(count):
    while True:
        first_port = BASE_PORT + random.randrange(600)
        try:
            for port in range(first_port, first_port + count):
                with socket.create_server(("127.0.0.1", port)):
                    pass
            return first_port
        except OSError:
            continue


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.connect_string = self.start_nodes("--tls", "--base-port", find_free_ports(12))
        self.gateway_directory = directory / "gateway"
        self.issue_certificate(self.gateway_directory, "--host", "127.0.0.1")

    def start_nodes(self, *flags):
        arguments = ["--directory", self.directory, "--shards", 3, "--loops", 1, *flags]
        return run_command("cluster", "start", *arguments).splitlines()[-1]

    def run_command(self, *arguments):
        return run_command(
            *arguments, "--connect", self.connect_string, "--timeout", TIMEOUT_SECONDS
        )

    def issue_certificate(self, directory, *flags):
        authority = self.directory / "tls" / "authority"
        arguments = ["--authority", authority, "--role", "client", "--directory", directory]
        run_command("certificates", "issue", *arguments, *flags)

    def kill_node(self, node_id):
        os.kill(int((self.directory / f"node{node_id}" / "pid").read_text()), signal.SIGKILL)


class GatewayProcess:
    def __init__(self, cluster, *flags, tls_directory=None):
        port = find_free_ports(2)
        self.address, self.http_address = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
        nodes = cluster.connect_string.partition("?")[0]
        arguments = ["--connect", nodes, "--listen", self.address, "--loops", "1", *flags]
        arguments += [
            "--tls-directory",
            tls_directory or cluster.gateway_directory,
            "--http-listen",
            self.http_address,
        ]
        self.process = subprocess.Popen(
            [LAUNCHER, "gateway", *arguments, "--parent-pid", str(os.getpid())],
            env=ENVIRONMENT,
            stdout=subprocess.PIPE,
        )
        assert self.address in self.process.stdout.readline().decode()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: "(stopped)" in Path(f"/proc/{self.process.pid}/status").read_text())

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process.stdout.close()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    try:
        yield Cluster(directory)
    finally:
        run_command("cluster", "stop", "--directory", directory)
        shutil.rmtree(directory)


@pytest.fixture(scope="session")
def start_gateway(cluster):
    processes = []

    def start(*flags, **options):
        processes.append(GatewayProcess(cluster, *flags, **options))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()


@pytest.fixture(scope="session")
def gateway(start_gateway):
    return start_gateway("--plaintext-listener")


@pytest.fixture(scope="session")
def tls_gateway(start_gateway):
    return start_gateway()


@pytest.fixture(scope="session")
def openers():
    node = NodeProcess(shutil.copy(Path(__file__).with_name("driver.mjs"), APPLICATION_DIRECTORY))
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    yield create_openers(node, loop)
    node.process.stdin.close()
    assert node.process.wait(TIMEOUT_SECONDS) == 0


@pytest.fixture
def open_form(openers):
    """Returns a function that opens a database of any form, and closes it after the test."""
    databases = []

    def open_database(form, addresses, timeout=TIMEOUT_SECONDS, **options):
        databases.append(openers[form](addresses, timeout=timeout, **options))
        return databases[-1]

    yield open_database
    for database in databases:
        database.close()


@pytest.fixture(params=FORMS)
def open_database(request, open_form):
    return lambda *arguments, **options: open_form(request.param, *arguments, **options)


@pytest.fixture
def database(open_database, gateway):
    return open_database(gateway.address)


@pytest.fixture
def name():
    return uuid.uuid4().hex
