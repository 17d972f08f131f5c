package clockwork;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * An account's balances and controls. A summary counts the open holds, but leaves {@code holds} empty.
 *
 * @param posted the available balance and all that is held, less any arrears
 * @param spentToday what counts against the daily cap, or zero if there is none
 * @param dayStarts how long after midnight UTC the account's day starts
 * @param arrears what has been posted or held beyond the limit; nothing is approved until credits have repaid it
 * @param pendingRefunds refunds that have not cleared, which are in neither balance
 */
public record Statement(
        long available,
        long posted,
        long limit,
        OptionalLong paymentCap,
        OptionalLong dailyCap,
        long spentToday,
        Duration dayStarts,
        boolean frozen,
        int openHolds,
        List<Hold> holds,
        long arrears,
        long pendingRefunds,
        OptionalInt currency,
        boolean closed) {
    /** An open hold, named by the ID of the request that placed it. */
    public record Hold(UUID id, long remaining, long captured, Instant expires) {}
}
