package clockwork;

import java.util.Locale;

/**
 * One message or clearing row about a step of a purchase, such as {@code Event.of("A01", Kind.REQUEST, 1_500)}.
 * docs/gateways/http.md explains the fields.
 */
public record Event(String step, Kind kind, long amount, long fee, boolean refund, boolean partial, String digest, boolean keepHold) {
    /** What the network says about the step. */
    public enum Kind { REQUEST, ADVICE, REVERSAL, ROW }

    public static Event of(String step, Kind kind, long amount) {
        return new Event(step, kind, amount, 0, false, false, "", false);
    }

    public Event withFee(long fee) {
        return new Event(step, kind, amount, fee, refund, partial, digest, keepHold);
    }

    public Event withRefund(boolean refund) {
        return new Event(step, kind, amount, fee, refund, partial, digest, keepHold);
    }

    public Event withPartial(boolean partial) {
        return new Event(step, kind, amount, fee, refund, partial, digest, keepHold);
    }

    public Event withDigest(String digest) {
        return new Event(step, kind, amount, fee, refund, partial, digest, keepHold);
    }

    public Event withKeepHold(boolean keepHold) {
        return new Event(step, kind, amount, fee, refund, partial, digest, keepHold);
    }

    Arguments writeTo(Arguments out) {
        out.text(step).text(kind.name().toLowerCase(Locale.ROOT)).number(amount).number(fee);
        return out.flag(refund).flag(partial).text(digest).flag(keepHold);
    }
}
