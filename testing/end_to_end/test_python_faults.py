"""The Python package, while its replies are held up and replicas die."""

import asyncio
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

import pytest
from clockwork import AsyncClient, Outcome, Refused, new_id
from processes import TIMEOUT, Cluster, eventually, wait_until_stopped
from python_calls import PATIENT, card, client, connect, endpoints_of, open_card

OPENING = 10**9


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """It waits for a paused replica, rather than going on without it."""
    with Cluster(tmp_path_factory.mktemp("paused"), crash_after=30_000) as cluster:
        yield cluster


@contextmanager
def replies_held_up(cluster):
    """The clients' home takes requests, and no shard can commit them without its other replica."""
    pids = [node["pid"] for node in cluster.nodes_once_serving() if node["name"].startswith("r1")]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        for pid in pids:
            wait_until_stopped(pid)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def count_threads():
    return len(os.listdir("/proc/self/task"))


def test_other_threads_run_during_a_wait_and_ctrl_c_ends_it(cluster, client, card):
    payment, timeout, began = new_id(), 25, time.monotonic()
    ctrl_c = threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT))
    # A shell starts its background jobs with this signal ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with replies_held_up(cluster), pytest.raises(KeyboardInterrupt):
        ctrl_c.start()
        client.with_timeout(timeout).authorize(card, payment, 1)
    assert time.monotonic() - began < timeout, "the deadline ended the wait"
    assert client.authorize(card, payment, 1).balance == client.balance(card).balance == 9_999


def test_waiting_tasks_take_no_threads_and_cancelling_some_leaves_the_rest(cluster, client, card):
    payments, complaints = [new_id() for _ in range(200)], []

    async def pay():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: complaints.append(context))
        options = replace(PATIENT, max_outstanding=len(payments))
        async with await AsyncClient.connect(endpoints_of(cluster), options) as tasks_client:
            with replies_held_up(cluster):
                threads = count_threads()
                tasks = [asyncio.create_task(tasks_client.authorize(card, id, 1)) for id in payments]
                await asyncio.sleep(0)
                assert count_threads() <= threads
                for task in tasks[::2]:
                    task.cancel()
                with pytest.raises(Refused) as raised:
                    await tasks_client.authorize(card, new_id(), 1)
                assert raised.value.outcome is Outcome.OVERLOADED
        return tasks

    tasks = asyncio.run(pay())
    assert all(task.cancelled() for task in tasks[::2]) and all(task.result() for task in tasks[1::2])
    assert client.balance(card).balance == 10_000 - len(payments)
    assert not complaints


def test_every_payment_applies_once_across_a_killed_replica(tmp_path):
    approved, is_over = {}, threading.Event()

    def pay_from_a_thread():
        while not is_over.is_set():
            payment = new_id()
            approved[payment] = client.authorize(card, payment, 1)

    async def pay_from_a_task(tasks_client):
        while not is_over.is_set():
            payment = new_id()
            approved[payment] = await tasks_client.authorize(card, payment, 1)

    async def pay_from_tasks():
        async with await AsyncClient.connect(endpoints_of(cluster), PATIENT) as tasks_client:
            await tasks_client.balance(card)
            tasks_have_begun.set()
            await asyncio.gather(*(pay_from_a_task(tasks_client) for _ in range(16)))

    def let_payments_pass():
        before = len(approved)
        eventually("more payments", lambda: len(approved) > before + 300 or any(payer.done() for payer in payers))

    with Cluster(tmp_path, crash_after=300) as cluster, connect(cluster) as client:
        card, tasks_have_begun = open_card(client, OPENING), threading.Event()
        with ThreadPoolExecutor(5) as pool:
            payers = [pool.submit(asyncio.run, pay_from_tasks()), *(pool.submit(pay_from_a_thread) for _ in range(4))]
            try:
                assert tasks_have_begun.wait(TIMEOUT)
                let_payments_pass()
                nodes = cluster.nodes_once_serving()
                home = client.balance(card).node
                os.kill(nodes[home]["pid"], signal.SIGKILL)
                let_payments_pass()
            finally:
                is_over.set()
        for payer in payers:
            payer.result()

        in_order = sorted(approved.values(), key=lambda decision: decision.position)
        assert [decision.balance for decision in in_order] == list(range(OPENING - 1, OPENING - 1 - len(approved), -1))
        assert in_order[-1].node != home
        for payment, decision in list(approved.items())[:: len(approved) // 40]:
            assert client.authorize(card, payment, 1) == decision
        assert client.balance(card).balance == OPENING - len(approved)
