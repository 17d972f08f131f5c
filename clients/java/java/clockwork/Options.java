package clockwork;

import java.time.Duration;

/**
 * What a gateway's owner may choose.
 *
 * @param timeout for how long each request is tried
 * @param number chooses the home router and the standby; gateways numbered from 0 spread evenly over all routers
 * @param maxOutstanding with this many calls unfinished, more are refused as {@link Outcome#OVERLOADED}
 * @param patience for how long a node may be silent before its requests are repeated elsewhere
 */
public record Options(Duration timeout, int number, int maxOutstanding, Duration patience) {
    public static final Options DEFAULT = new Options(Duration.ofSeconds(2), 0, 65_536, Duration.ofMillis(60));

    public Options {
        Check.waiting("timeout", timeout);
        Check.range("number", number, 0, Integer.MAX_VALUE);
        Check.range("maxOutstanding", maxOutstanding, 1, 1 << 20);
        Check.waiting("patience", patience);
    }

    public Options withTimeout(Duration timeout) {
        return new Options(timeout, number, maxOutstanding, patience);
    }

    public Options withNumber(int number) {
        return new Options(timeout, number, maxOutstanding, patience);
    }

    public Options withMaxOutstanding(int maxOutstanding) {
        return new Options(timeout, number, maxOutstanding, patience);
    }

    public Options withPatience(Duration patience) {
        return new Options(timeout, number, maxOutstanding, patience);
    }

    Arguments writeTo(Arguments out) {
        return out.number(number).number(maxOutstanding).duration(patience);
    }
}
