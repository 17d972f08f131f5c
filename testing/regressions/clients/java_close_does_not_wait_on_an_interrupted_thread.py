"""JAVA-3: `close` waits for the requests in flight.

A worker sends payments within try-with-resources, and its executor is shut down, which interrupts it. The nodes are paused for 300 ms meanwhile,
so that the payments are in flight. The program counts its answers after `close`, and ends. The control does not interrupt the worker.
"""

import signal
import time

from _java import java
from small_ledger import CALM, CONTROL, Ledger, give_up, verdict

SOURCE = """
import clockwork.*;
import java.nio.file.Path;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;

class Main {
    public static void main(String[] words) throws Exception {
        var ended = new AtomicInteger();
        var sent = new CountDownLatch(1);
        var pool = Executors.newSingleThreadExecutor();
        pool.submit(() -> {
            try (var client = Client.connect(Endpoints.fromClusterFile(Path.of(words[0], "cluster.toml"), "gateway"))) {
                client.balance(1).join();
                System.out.println("connected");
                System.in.read();
                for (int n = 0; n < 100; n++) client.authorize(1, Ids.next(), 1).whenComplete((answer, error) -> ended.incrementAndGet());
                sent.countDown();
                while (!Thread.currentThread().isInterrupted() && !pool.isShutdown()) Thread.onSpinWait();
                for (long until = System.nanoTime() + 50_000_000; System.nanoTime() < until; ) Thread.onSpinWait();
            }
            return null;
        });
        sent.await();
        if (words[1].equals("interrupt")) pool.shutdownNow(); else pool.shutdown();
        pool.awaitTermination(30, TimeUnit.SECONDS);
        System.out.println(ended.get());
    }
}
"""
c = Ledger(**CALM).up(0).whole()
c.open(1, 1000)
program = java(c, SOURCE, "wait" if CONTROL else "interrupt")
if program.stdout.readline() != "connected\n":
    give_up("the Java program did not connect")
for node in c.nodes:
    c.sig(node, signal.SIGSTOP)
program.stdin.close()
time.sleep(0.3)
for node in c.nodes:
    c.sig(node, signal.SIGCONT)
ended = int(program.stdout.readline())
program.wait()
time.sleep(1)
verdict(ended == 100, f"{ended} of 100 calls had ended when `close` returned, and the ledger applied {1000 - c.balance(1)}")
