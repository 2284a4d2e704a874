"""Decides whether an idempotent call may continue after a fence, which a failed call commits."""

import threading
import time

from intervalkv import _gateway_pb2 as pb

_MAX_KEY_COUNT = 10_000
# A fence can expire after 10 minutes.
_MAX_CALL_AGE_SECONDS = 540
# A time service can accelerate the gateway's monotonic clock by up to 1/10.
_MIN_CLOCK_RATIO = 7 / 8


class KnownFences:
    """The versions of the fences that responses have reported, by scope and name. Thread-safe."""

    def __init__(self) -> None:
        self._versions: dict[tuple[str, str], int] = {}
        self._lock = threading.Lock()

    def get_version(self, key: tuple[str, str]) -> int:
        with self._lock:
            return self._versions.get(key, 0)

    def add_version(self, key: tuple[str, str], version: int) -> None:
        with self._lock:
            self._versions[key] = max(self._versions.pop(key, 0), version)
            if len(self._versions) > _MAX_KEY_COUNT:
                del self._versions[next(iter(self._versions))]


class FenceCheck:
    """Is shared by all streams of one call, because each is as old as the call."""

    def __init__(self, known_fences: KnownFences, scope: str, name: str):
        self._known_fences = known_fences
        self._key = (scope, name)
        self._preceding_version = known_fences.get_version(self._key)
        self._start_monotonic = time.monotonic()
        self._start_wall = time.time()

    def may_have_outlived_fence(self) -> bool:
        return self._measure_age() >= _MAX_CALL_AGE_SECONDS

    def record_fence(self, fence: pb.Fence) -> bool:
        """Returns whether `fence` precedes the call."""
        self._known_fences.add_version(self._key, fence.version)
        return (
            fence.version <= self._preceding_version
            or fence.known_ms / 1000 * _MIN_CLOCK_RATIO > self._measure_age()
        )

    def _measure_age(self) -> float:
        """The wall clock also counts a suspension of this machine."""
        return max(time.monotonic() - self._start_monotonic, time.time() - self._start_wall)
