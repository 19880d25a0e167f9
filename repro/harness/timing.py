"""Slots, polling and threads."""
import threading
import time
from collections.abc import Callable, Iterable

Predicate = Callable[[], object]


def get_slot(clock_offset_s: float = 0) -> int:
    return int((time.time() + clock_offset_s) * 4)


def sleep_until_offset(offset_ms: float) -> int:
    """Sleep until offset_ms after the start of the next slot, and return that slot."""
    slot = get_slot() + 1
    time.sleep(max(0, slot / 4 + offset_ms / 1000 - time.time()))
    return slot


def poll_until(predicate: Predicate, timeout_s: float, interval_s: float = 0.05) -> bool:
    """Return whether predicate became true within timeout_s."""
    deadline = time.time() + timeout_s
    while not predicate():
        if time.time() > deadline:
            return False
        time.sleep(interval_s)
    return True


def wait_until(predicate: Predicate, timeout_s: float = 20, interval_s: float = 0.05) -> None:
    """Raise TimeoutError, which is a setup failure, unless predicate becomes true within timeout_s."""
    if not poll_until(predicate, timeout_s, interval_s):
        raise TimeoutError(f'setup condition is false after timeout_s={timeout_s}')


def measure_wait(predicate: Predicate, timeout_s: float) -> float | None:
    """Return the seconds until predicate is true, or None after timeout_s."""
    start = time.time()
    return round(time.time() - start, 2) if poll_until(predicate, timeout_s, 0.1) else None


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def join_threads(threads: Iterable[threading.Thread]) -> None:
    for thread in threads:
        thread.join()


def run_in_parallel(function: Callable[[int], object], ids: Iterable[int]) -> None:
    """Call function for each of ids in its own thread. An exception is printed, and not propagated."""
    join_threads([start_thread(function, i) for i in ids])
