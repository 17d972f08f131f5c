package clockwork;

import java.util.UUID;

/** Request IDs. Any UUID that begins with its time in milliseconds will do. */
public final class Ids {
    private static final int BITS_AFTER_TIME = 16;
    private static final long VERSION = 0x7000;
    private static final long VARIANT = 1L << 63;

    private Ids() {}

    /** A fresh UUIDv7. Keep it for as long as the request may have to be retried or reversed. */
    public static UUID next() {
        long time = System.currentTimeMillis() << BITS_AFTER_TIME;
        return new UUID(time | VERSION | Native.random() & 0xfff, VARIANT | Native.random() >>> 2);
    }

    static long millisOf(UUID id) {
        return id.getMostSignificantBits() >>> BITS_AFTER_TIME;
    }
}
