package clockwork;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** The connections that a {@link Client} shares with its copies, the calls in flight, and the thread that completes them. */
final class Gateway {
    private static final int OVERLOADED = 65;

    private record Call(String method, UUID id, CompletableFuture<Decision> future) {}

    private final class ReplyThread extends Thread {
        ReplyThread() {
            super("clockwork-replies");
            setDaemon(true);
        }

        @Override
        public void run() {
            try {
                for (byte[] replies; (replies = Native.take(handle)).length > 0; ) {
                    deliver(ByteBuffer.wrap(replies).order(ByteOrder.LITTLE_ENDIAN));
                }
            } finally {
                // An error, such as a lack of memory, must leave nobody waiting for ever.
                Native.close(handle);
                calls.values().forEach(it -> it.future.completeExceptionally(new InDoubtException(it.method, it.id, null)));
            }
        }
    }

    private final long handle;
    private final AtomicLong tickets = new AtomicLong();
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    /** The Rust client has the same limit, but does not count the replies that wait behind a slow callback. */
    private final Semaphore room;
    private final Thread replies = new ReplyThread();
    private volatile boolean isClosed;

    Gateway(Endpoints endpoints, Options options) throws IOException {
        room = new Semaphore(options.maxOutstanding());
        handle = Native.connect(endpoints.writeTo(options.writeTo(new Arguments())).toArray());
        replies.start();
    }

    static boolean isOnReplyThread() {
        return Thread.currentThread() instanceof ReplyThread;
    }

    CompletableFuture<Decision> send(String method, UUID id, Arguments arguments) {
        if (isClosed) {
            throw new IllegalStateException("the client is closed");
        }
        if (!room.tryAcquire()) {
            return CompletableFuture.failedFuture(new RefusedException(method, id, OVERLOADED));
        }
        Long ticket = tickets.incrementAndGet();
        Call call = new Call(method, id, new ReplyFuture<>());
        try {
            calls.put(ticket, call);
            Native.send(handle, ticket, arguments.toArray());
        } catch (RuntimeException unsent) {
            end(ticket);
            throw unsent;
        }
        return call.future;
    }

    void close() {
        isClosed = true;
        Native.close(handle);
        if (!isOnReplyThread()) {
            try {
                replies.join();
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void deliver(ByteBuffer in) {
        while (in.hasRemaining()) {
            long ticket = in.getLong();
            Reply reply = new Reply(in);
            Call call = end(ticket);
            reply.complete(call.future, call.method, call.id);
        }
    }

    private Call end(long ticket) {
        Call call = calls.remove(ticket);
        room.release();
        return call;
    }
}
