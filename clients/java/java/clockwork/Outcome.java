package clockwork;

import java.util.Arrays;
import java.util.Locale;

/** Why a request was approved, declined or refused, as in docs/gateways/gateways.md. */
public enum Outcome {
    OK(1),
    INSUFFICIENT_FUNDS(2),
    UNKNOWN_ACCOUNT(3),
    ALREADY_REVERSED(4),
    NOTHING_TO_REVERSE(5),
    OVERFLOW(6),
    ACCOUNT_EXISTS(7),
    WRONG_PROFILE_SIZE(8),
    LEDGER_FULL(9),
    FROZEN(10),
    OVER_PAYMENT_CAP(11),
    OVER_DAILY_CAP(12),
    UNKNOWN_HOLD(13),
    EXCEEDS_HOLD(14),
    TOO_MANY_HOLDS(15),
    ALREADY_EXPIRED(16),
    BALANCE_BELOW_LIMIT(17),
    IN_ARREARS(18),
    WRONG_CURRENCY(19),
    ACCOUNT_CLOSED(20),
    UNKNOWN_CARD(21),
    CARD_EXISTS(22),
    CARD_BLOCKED(23),
    ALREADY_POSTED(24),
    POSTED_OTHERWISE(25),
    OVERTAKEN(26),
    ALREADY_RESOLVED(27),
    UNKNOWN_PAYEE(28),
    PAYEE_CLOSED(29),
    PAYEE_HAS_OTHER_CURRENCY(30),
    PAYEE_OVERFLOW(31),
    UNAVAILABLE(64),
    OVERLOADED(65),
    TOO_OLD(66),
    ID_CONFLICT(67),
    INVALID(68),
    FORBIDDEN(69),
    ARCHIVE_BEHIND(70),
    NO_CURRENCY(74),
    OTHER_CURRENCY(80),
    NO_ACCOUNT(81),
    AFTER_ROW(82),
    RECORD_FULL(83),
    BEFORE_UPGRADE(84),
    MAY_BE_CAPTURED(85),
    OUT_OF_RANGE(86),
    NO_PURCHASE_ID(87),
    UNREADABLE(88),
    RESOLVED(89),
    WRONG_CARD_KEY(90),
    ARCHIVE_DAMAGED(91),
    NO_SUCH_HOLD(92),
    /** A newer cluster's decline or refusal. The decision or the exception has its code. */
    UNRECOGNIZED(0);

    private static final Outcome[] BY_CODE = new Outcome[256];

    static {
        Arrays.fill(BY_CODE, UNRECOGNIZED);
        for (Outcome outcome : values()) {
            BY_CODE[outcome.code] = outcome;
        }
    }

    private final int code;

    Outcome(int code) {
        this.code = code;
    }

    static Outcome of(int code) {
        return BY_CODE[code];
    }

    static String nameOf(int code) {
        return of(code) == UNRECOGNIZED ? "outcome_" + code : of(code).toString();
    }

    /** Its name in the documents, in the feed and in HTTP. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
