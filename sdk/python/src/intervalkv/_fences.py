"""Decides whether an idempotent call may continue after a fence, which a failed call commits."""

import threading
import time
from typing import NamedTuple

from intervalkv import _gateway_pb2 as pb

# A longer session token ends with the receipt of a fence.
TOKEN_LENGTH = 33
_MAX_KEY_COUNT = 10_000
# A fence can expire after 10 minutes.
_MAX_CALL_AGE_SECONDS = 540
# A time service can accelerate the gateway's monotonic clock by up to 1/10.
_MIN_CLOCK_RATIO = 7 / 8


class KnownFence(NamedTuple):
    version: int = 0
    receipt: str = ""


class KnownFences:
    """The latest fences that responses have reported, by scope and name. Thread-safe."""

    def __init__(self) -> None:
        self._fences: dict[tuple[str, str], KnownFence] = {}
        self._lock = threading.Lock()

    def get_fence(self, key: tuple[str, str]) -> KnownFence:
        with self._lock:
            return self._fences.get(key, KnownFence())

    def add_fence(self, key: tuple[str, str], version: int = 0, receipt: str = "") -> None:
        with self._lock:
            known = self._fences.pop(key, KnownFence())
            self._fences[key] = KnownFence(max(known.version, version), receipt or known.receipt)
            if len(self._fences) > _MAX_KEY_COUNT:
                del self._fences[next(iter(self._fences))]


class FenceCheck:
    """Is shared by all streams of one call, because each is as old as the call."""

    def __init__(self, known_fences: KnownFences, scope: str, name: str):
        self._known_fences = known_fences
        self._key = (scope, name)
        self._preceding_fence = known_fences.get_fence(self._key)
        self._start_monotonic = time.monotonic()
        self._start_wall = time.time()

    def may_have_outlived_fence(self) -> bool:
        return self._measure_age() >= _MAX_CALL_AGE_SECONDS

    def check_response(self, response: pb.TransactResponse, retry_count: int) -> bool:
        """Records the fence in `response`. Returns false if that may be later than the call."""
        if response.HasField("fence"):
            fence = response.fence
            self._known_fences.add_fence(self._key, version=fence.version)
            return (
                fence.version <= self._preceding_fence.version
                or fence.known_ms / 1000 * _MIN_CLOCK_RATIO > self._measure_age()
            )
        # A gateway of 0.3.0 names the fence only by its receipt, which later retries repeat.
        receipt = response.session_token[TOKEN_LENGTH:]
        if not receipt or retry_count > 0:
            return True
        self._known_fences.add_fence(self._key, receipt=receipt)
        return receipt == self._preceding_fence.receipt

    def _measure_age(self) -> float:
        """The wall clock also counts a suspension of this machine."""
        return max(time.monotonic() - self._start_monotonic, time.time() - self._start_wall)
