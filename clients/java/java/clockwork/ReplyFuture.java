package clockwork;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future that refuses to be waited for by a thread which completes such futures, as that would hang every later call. */
class ReplyFuture<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new ReplyFuture<>();
    }

    @Override
    public T join() {
        expectOtherThread();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        expectOtherThread();
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        expectOtherThread();
        return super.get(timeout, unit);
    }

    private void expectOtherThread() {
        if (Gateway.isOnReplyThread() && !isDone()) {
            throw new IllegalStateException("a callback must not wait for a reply; use thenCompose, or one of the Async methods");
        }
    }
}
