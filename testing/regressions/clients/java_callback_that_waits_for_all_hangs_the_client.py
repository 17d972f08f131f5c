"""A Java callback that waits for replies with `allOf(...).join()` hangs the whole client for ever (JAVA-3, JAVA-2).

Steps: the callback of one payment sends two more requests, and waits for both with `CompletableFuture.allOf`. Then the main thread pays.
Expected: the callback gets an `IllegalStateException`, as java.md says, and every other future ends within its timeout.
--control: the callback joins the two futures one by one, and so gets the exception.
"""

from _java import java_lines
from small_ledger import CALM, CONTROL, Ledger, say, verdict

JAVA = """
import clockwork.*;
import java.nio.file.Path;
import java.util.concurrent.*;

class Main {
    static String end(CompletableFuture<?> call) throws InterruptedException {
        try {
            call.get(10, TimeUnit.SECONDS);
            return "ended";
        } catch (ExecutionException error) {
            return "ended with " + error.getCause().getClass().getSimpleName();
        } catch (TimeoutException error) {
            return "hung";
        }
    }

    public static void main(String[] words) throws Exception {
        var client = Client.connect(Endpoints.fromClusterFile(Path.of(words[0], "cluster.toml"), "gateway"));
        var main = Thread.currentThread();
        String first;
        do {
            first = end(client.authorize(1, Ids.next(), 1).thenApply(paid -> {
                if (Thread.currentThread() == main) {
                    return null;
                }
                CompletableFuture<Decision> one = client.balance(1), other = client.balance(2);
                if (!Boolean.parseBoolean(words[1])) {
                    CompletableFuture.allOf(one, other).join();
                }
                return one.join().balance() + other.join().balance();
            }).thenApply(sum -> sum == null ? CompletableFuture.failedFuture(new Error()).join() : sum));
            // The callback has not run on the client's thread if the payment had ended already, or a busy host left it undecided.
        } while (first.matches("ended with (Error|InDoubtException|RefusedException)"));
        System.out.println(first);
        System.out.println(end(client.authorize(2, Ids.next(), 100)));
        System.out.println(end(CompletableFuture.runAsync(client::close, task -> new Thread(task).start())));
        System.exit(0);
    }
}
"""

c = Ledger(**CALM).up(0)
c.open(1, 1000)
c.open(2, 1000)
callback, payment, closing = java_lines(c, JAVA, str(CONTROL).lower())
say(f"the callback {callback}, a later payment {payment}, close {closing}")
verdict(
    "hung" not in (callback, payment, closing),
    f"with a timeout of 2 s and 10 s to wait, the callback {callback}, a later payment {payment} and debited {1000 - c.balance(2)}, and `close` {closing}",
)
