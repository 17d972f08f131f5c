package clockwork;

import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.Path;

/** The secret that turns a card's number into the ID by which the ledger knows it. Load it again after the key has been changed. */
public final class CardKey {
    private static final Cleaner CLEANER = Cleaner.create();

    final long handle;

    private CardKey(long handle) {
        this.handle = handle;
    }

    /** Reads a file that {@code clockwork card new-key} wrote. */
    public static CardKey load(Path file) throws IOException {
        long handle = Native.loadCardKey(new Arguments().text(file.toString()).toArray());
        CardKey key = new CardKey(handle);
        CLEANER.register(key, () -> Native.dropCardKey(handle));
        return key;
    }
}
