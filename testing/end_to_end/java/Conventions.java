import clockwork.Client;
import clockwork.Decision;
import clockwork.Endpoints;
import clockwork.Ids;
import clockwork.Options;
import clockwork.Outcome;
import clockwork.RefusedException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What only Java's callers can see. It runs each method that it is given, on a client of its own, and needs assertions on. */
public final class Conventions {
    private static final long FUNDS = 1_000_000_000;
    private static final int MOST_OUTSTANDING = 200;

    private final Client client;
    private final long account = Ids.next().getLeastSignificantBits();

    private Conventions(Path cluster) throws IOException {
        Options options = Options.DEFAULT.withTimeout(Duration.ofMinutes(2)).withMaxOutstanding(MOST_OUTSTANDING);
        client = Client.connect(Endpoints.fromClusterFile(cluster, "issuer"), options);
        client.open(account, Ids.next(), FUNDS).join();
    }

    public static void main(String[] words) throws Exception {
        // Some clients are left open, and must not keep the JVM from ending.
        for (String name : List.of(words).subList(1, words.length)) {
            Conventions.class.getMethod(name).invoke(new Conventions(Path.of(words[0])));
            System.out.println(name);
        }
    }

    public void idsAreDistinctUuidsOfVersionSeven() {
        long before = System.currentTimeMillis();
        List<UUID> ids = Stream.generate(Ids::next).limit(10_000).toList();
        assert ids.stream().distinct().count() == ids.size();
        assert ids.stream().allMatch(it -> it.version() == 7 && it.variant() == 2 && it.getMostSignificantBits() >>> 16 >= before);
    }

    public void decisionsAreValuesAndRefusalsCanBeSerialized() throws Exception {
        UUID id = Ids.next();
        Decision first = client.authorize(account, id, 1).get();
        Decision retry = client.authorize(account, id, 1).get();
        Decision later = pay().get();
        assert first.equals(retry) && first.hashCode() == retry.hashCode() && !first.equals(later);
        assert first.position().compareTo(later.position()) < 0;

        var bytes = new java.io.ByteArrayOutputStream();
        try (var out = new ObjectOutputStream(bytes)) {
            out.writeObject(failureOf(client.authorize(account, id, 2)));
        }
        var copy = (RefusedException) new ObjectInputStream(new java.io.ByteArrayInputStream(bytes.toByteArray())).readObject();
        assert copy.outcome() == Outcome.ID_CONFLICT && copy.id().orElseThrow().equals(id);
        assert copy.getMessage().startsWith("authorize was refused as id_conflict: this ID");
    }

    public void aCallbackThatWaitsFailsInsteadOfHanging() {
        assert failureOf(onReplyThread(() -> pay().thenApply(Decision::balance).join())) instanceof IllegalStateException;
        assert pay().thenCompose(first -> pay()).thenApplyAsync(second -> pay().join()).join().isOk();
    }

    public void repliesBehindASlowCallbackAreBoundedAndCancellingTakesNothingBack() {
        List<CompletableFuture<Decision>> sent = onReplyThread(() -> {
            List<CompletableFuture<Decision>> payments = Stream.generate(this::pay).limit(MOST_OUTSTANDING).toList();
            assert failureOf(pay()) instanceof RefusedException it && it.outcome() == Outcome.OVERLOADED;
            assert payments.get(0).cancel(true);
            return payments;
        }).join();
        assert sent.stream().skip(1).allMatch(it -> it.join().isOk());
        while (client.balance(account).join().balance() != FUNDS - MOST_OUTSTANDING) {
            Thread.onSpinWait();
        }
    }

    public void closingEndsEveryCallThatRacesWithIt() {
        List<CompletableFuture<Decision>> sent = java.util.Collections.synchronizedList(new ArrayList<>());
        CompletableFuture<Void> hasBegun = new CompletableFuture<>();
        Runnable payUntilClosed = () -> {
            while (true) {
                CompletableFuture<Decision> payment = pay();
                sent.add(payment);
                payment.join();
                hasBegun.complete(null);
            }
        };
        var payers = IntStream.range(0, 4).mapToObj(it -> CompletableFuture.runAsync(payUntilClosed, work -> new Thread(work).start())).toList();
        hasBegun.join();
        Thread replies = onReplyThread(Thread::currentThread).join();
        List<CompletableFuture<Decision>> own = Stream.generate(this::pay).limit(100).toList();
        client.withCurrency(978).close();
        assert own.stream().allMatch(it -> it.isDone() && it.join().isOk());
        assert payers.stream().allMatch(it -> failureOf(it) instanceof IllegalStateException);
        assert sent.stream().allMatch(it -> it.join().isOk());
        assert !replies.isAlive();
        client.close();
    }

    public void aCallbackMayCloseTheClient() {
        CompletableFuture<Decision> last = onReplyThread(() -> {
            CompletableFuture<Decision> payment = pay();
            client.close();
            return payment;
        }).join();
        assert last.join().isOk();
    }

    private CompletableFuture<Decision> pay() {
        return client.authorize(account, Ids.next(), 1);
    }

    /** A callback runs on the caller's thread if the reply has already come, so it may take several tries. */
    private <T> CompletableFuture<T> onReplyThread(Supplier<T> work) {
        Thread caller = Thread.currentThread();
        return client.balance(account).thenCompose(read ->
                Thread.currentThread() == caller ? onReplyThread(work) : CompletableFuture.completedFuture(work.get()));
    }

    private static Throwable failureOf(CompletableFuture<?> future) {
        try {
            throw new AssertionError("it gave " + future.join());
        } catch (CompletionException failed) {
            return failed.getCause();
        }
    }
}
