"""A scripted gateway on grpcio, and relays to a real one that lose a message or are slow."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc

from intervalkv import _gateway_pb2 as pb


class MockGateway:
    """By default, it answers a read with its name, or with UNAVAILABLE while `is_cut_off`."""

    def __init__(self, name="", is_cut_off=False, credentials=None, port=0):
        self.name, self.is_cut_off = name, is_cut_off
        self.stream_count = 0
        self.before_response = lambda: None
        self.answer_request = self.answer_read
        handler = grpc.stream_stream_rpc_method_handler(
            self.run_stream, pb.TransactRequest.FromString, pb.TransactResponse.SerializeToString
        )
        service = grpc.method_handlers_generic_handler(
            "intervalkv.v1.Gateway", {"Transact": handler}
        )
        self.server = grpc.server(ThreadPoolExecutor(8), [service])
        address = f"127.0.0.1:{port}"
        self.port = (
            self.server.add_secure_port(address, credentials)
            if credentials
            else self.server.add_insecure_port(address)
        )
        self.address = f"127.0.0.1:{self.port}"
        self.server.start()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.server.stop(None).wait()

    def run_stream(self, requests, context):
        self.stream_count += 1
        for request in requests:
            self.before_response()
            if (response := self.answer_request(request, context)) is None:
                return
            yield pb.TransactResponse(**response)

    def answer_read(self, request, context):
        if self.is_cut_off:
            return {"error": {"code": "UNAVAILABLE"}}
        return {"rows": {"rows": [{"data": self.name.encode()}]}}


class LossyRelay:
    """Relays one connection until a request contains `marker`, and then refuses further ones.

    It delivers that request only if `wait_for_commit` is set, and never its response.
    """

    def __init__(self, target_address, marker, wait_for_commit=None):
        host, port = target_address.split(":")
        self.target = (host, int(port))
        self.marker, self.wait_for_commit = marker, wait_for_commit
        self.has_lost_message = False
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.copy_requests, daemon=True).start()

    def copy_requests(self):
        with self.listener:
            caller = self.listener.accept()[0]
        with caller, socket.create_connection(self.target) as gateway:
            threading.Thread(
                target=self.copy_responses, args=(gateway, caller), daemon=True
            ).start()
            while (data := caller.recv(65536)) and self.marker not in data:
                gateway.sendall(data)
            self.has_lost_message = True
            if self.wait_for_commit:
                gateway.sendall(data)
                self.wait_for_commit()
            gateway.shutdown(socket.SHUT_RDWR)

    def copy_responses(self, gateway, caller):
        with suppress(OSError):
            while (data := gateway.recv(65536)) and not self.has_lost_message:
                caller.sendall(data)


class SlowRelay:
    """Relays one connection, whose requests pass at `bytes_per_second`."""

    def __init__(self, target_address, bytes_per_second):
        host, port = target_address.split(":")
        self.target, self.bytes_per_second = (host, int(port)), bytes_per_second
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.copy_requests, daemon=True).start()

    def copy_requests(self):
        with self.listener:
            caller = self.listener.accept()[0]
        with caller, socket.create_connection(self.target) as gateway, suppress(OSError):
            threading.Thread(
                target=self.copy_responses, args=(gateway, caller), daemon=True
            ).start()
            while data := caller.recv(8192):
                gateway.sendall(data)
                time.sleep(len(data) / self.bytes_per_second)
            gateway.shutdown(socket.SHUT_RDWR)

    def copy_responses(self, gateway, caller):
        with suppress(OSError):
            while data := gateway.recv(65536):
                caller.sendall(data)
