package clockwork;

import java.util.Optional;
import java.util.UUID;

/** A call has ended without a decision. It has no stack trace, which would show only the client's own thread. */
public abstract sealed class UndecidedException extends RuntimeException permits RefusedException, InDoubtException {
    private static final long serialVersionUID = 1;

    private final UUID id;

    UndecidedException(String message, UUID id) {
        super(message, null, true, false);
        this.id = id;
    }

    /** The request's ID. A read has none. */
    public Optional<UUID> id() {
        return Optional.ofNullable(id);
    }
}
