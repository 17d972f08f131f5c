package clockwork;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The Rust client, in clients/java/src. Gateways and card keys are known by numbers. */
final class Native {
    static {
        load(System.getProperty("os.name") + "-" + System.getProperty("os.arch"));
    }

    private Native() {}

    /** A library can be loaded only from a file, so the jar's is copied to one. */
    private static void load(String platform) {
        try (InputStream library = Native.class.getResourceAsStream(platform + ".so")) {
            if (library == null) {
                throw new UnsatisfiedLinkError("this jar was not built for " + platform + "; run clients/java/build there");
            }
            Path copy = Files.createTempFile("clockwork", ".so").toAbsolutePath();
            try {
                try (OutputStream out = Files.newOutputStream(copy)) {
                    library.transferTo(out);
                }
                System.load(copy.toString());
            } finally {
                Files.delete(copy);
            }
        } catch (IOException error) {
            throw new UnsatisfiedLinkError("cannot unpack Clockwork's library; check java.io.tmpdir: " + error);
        }
    }

    static native long connect(byte[] arguments) throws IOException;

    /** Unless it throws, {@link #take} will give exactly one reply with this ticket. */
    static native void send(long gateway, long ticket, byte[] call);

    /** Waits for replies. It gives none only once the gateway is closed and all its replies have been taken. */
    static native byte[] take(long gateway);

    static native void close(long gateway);

    static native long loadCardKey(byte[] arguments) throws IOException;

    static native void dropCardKey(long key);

    /** From a cryptographic generator that each thread has to itself, unlike {@code SecureRandom}. */
    static native long random();
}
