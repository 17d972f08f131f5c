import clockwork.Client;
import clockwork.Decision;
import clockwork.Endpoints;
import clockwork.Ids;
import clockwork.Options;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Authorizations a second from one process. Each thread pays from accounts of its own, with one call in flight for each, and checks every
 * balance. The first two seconds, in which the JVM compiles, are not counted.
 *
 * <pre>java -cp target/java/clockwork.jar clients/java/examples/Speed.java CLUSTER_FILE CLIENTS ACCOUNTS_OF_EACH SECONDS</pre>
 */
public final class Speed {
    private static final long FUNDS = 1_000_000_000_000L;
    private static final long PRICE = 450;
    private static final int WARM_UP_SECONDS = 2;

    private final LongAdder paid = new LongAdder();
    private volatile boolean isOver;

    private Speed() {}

    public static void main(String[] words) throws Exception {
        Endpoints endpoints = Endpoints.fromClusterFile(Path.of(words[0]), "issuer");
        int[] numbers = Arrays.stream(words, 1, 4).mapToInt(Integer::parseInt).toArray();
        new Speed().measure(endpoints, numbers[0], numbers[1], numbers[2]);
    }

    private void measure(Endpoints endpoints, int clients, int accounts, int seconds) throws Exception {
        List<CompletableFuture<Void>> payers = IntStream.range(0, clients)
                .mapToObj(number -> CompletableFuture.runAsync(() -> pay(endpoints, number, accounts), work -> new Thread(work).start()))
                .toList();
        while (paid.sum() == 0 && payers.stream().noneMatch(CompletableFuture::isDone)) {
            Thread.sleep(10);
        }
        Thread.sleep(WARM_UP_SECONDS * 1000L);
        long before = paid.sum();
        long began = System.nanoTime();
        long cpuBefore = cpuNanos();
        Thread.sleep(seconds * 1000L);
        double count = paid.sum() - before;
        double rate = count * 1e9 / (System.nanoTime() - began);
        double cpu = (cpuNanos() - cpuBefore) / count / 1e3;
        isOver = true;
        payers.forEach(CompletableFuture::join);
        System.out.printf("%,.0f a second from %d x %d in flight; each takes %.2f us of CPU%n", rate, clients, accounts, cpu);
    }

    private void pay(Endpoints endpoints, int number, int accounts) {
        try (Client client = Client.connect(endpoints, Options.DEFAULT.withNumber(number).withTimeout(Duration.ofSeconds(60)))) {
            long first = ThreadLocalRandom.current().nextLong(1L << 62);
            List<CompletableFuture<Decision>> last = new ArrayList<>();
            LongStream.range(first, first + accounts).forEach(it -> last.add(client.open(it, Ids.next(), FUNDS)));
            for (long balance = FUNDS; !isOver; balance -= PRICE) {
                for (int index = 0; index < accounts; index++) {
                    Decision decision = last.get(index).join();
                    if (!decision.isOk() || decision.balance() != balance) {
                        throw new AssertionError(decision + " should have a balance of " + balance);
                    }
                    last.set(index, client.authorize(first + index, Ids.next(), PRICE));
                    paid.add(balance == FUNDS ? 0 : 1);
                }
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
