package clockwork;

import java.util.OptionalLong;
import java.util.UUID;

/**
 * The request may have been applied, or may still be. Retry with the same ID, or reverse.
 *
 * <p>It is no {@code TimeoutException}, whose handlers tend to assume that nothing happened.
 */
public final class InDoubtException extends UndecidedException {
    private static final long serialVersionUID = 1;

    private final Long account;

    InDoubtException(String method, UUID id, Long account) {
        super(method + " had no answer in time" + (id == null ? "; try again" : ", and may yet be applied; retry with the same ID, " + id), id);
        this.account = account;
    }

    /** For a payment by card: the account on which to reverse it. */
    public OptionalLong account() {
        return account == null ? OptionalLong.empty() : OptionalLong.of(account);
    }
}
