package clockwork;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;

/** Checks of arguments, which throw before anything is sent. No message shows an account or a card's number. */
final class Check {
    private static final int MOST_PROFILE_BYTES = 4096;
    private static final Duration MILLISECOND = Duration.ofMillis(1);
    private static final Duration DAY = Duration.ofDays(1);
    private static final Duration LONGEST_HOLD = Duration.ofDays(49);

    private Check() {}

    static void that(boolean isTrue, String advice) {
        if (!isTrue) {
            throw new IllegalArgumentException(advice);
        }
    }

    static long range(String name, long value, long least, long most) {
        if (value < least || value > most) {
            throw new IllegalArgumentException(name + " must be from " + least + " to " + most + ", not " + value);
        }
        return value;
    }

    static long money(String name, long value, long least) {
        return range(name, value, least, Long.MAX_VALUE);
    }

    static long amount(long value) {
        return money("amount", value, 1);
    }

    static OptionalLong cap(OptionalLong cap) {
        cap.ifPresent(value -> money("cap", value, 0));
        return cap;
    }

    static long currency(int code) {
        return range("currency", code, 1, 999);
    }

    /** Clocks that merely disagree are for the ledger to judge. */
    static UUID id(String name, UUID id) {
        if (Ids.millisOf(Objects.requireNonNull(id, name)) > System.currentTimeMillis() + DAY.toMillis()) {
            throw new IllegalArgumentException(
                    name + " must begin with the time at which it was made, unlike UUID.randomUUID(); use Ids.next()");
        }
        return id;
    }

    static String text(String name, String value, int most) {
        if (value.length() > most || !value.chars().allMatch(it -> it >= ' ' && it <= '~')) {
            throw new IllegalArgumentException(name + " must be at most " + most + " printable ASCII characters");
        }
        return value;
    }

    static String cardNumber(String number) {
        that(!number.isEmpty() && number.chars().allMatch(it -> it >= '0' && it <= '9'), "a card's number must be digits alone");
        return number;
    }

    static byte[] profile(byte[] profile) {
        range("a profile's length", profile.length, 0, MOST_PROFILE_BYTES);
        return profile;
    }

    static Duration waiting(String name, Duration value) {
        return duration(name, value, DAY, "a day");
    }

    static Duration lifetime(Duration value) {
        return duration("lifetime", value, LONGEST_HOLD, "49 days");
    }

    private static Duration duration(String name, Duration value, Duration most, String inWords) {
        if (value.compareTo(MILLISECOND) < 0 || value.compareTo(most) > 0) {
            throw new IllegalArgumentException(name + " must be from 1 ms to " + inWords + ", not " + value);
        }
        return value;
    }

    static long dayStarts(Duration value) {
        that(!value.isNegative() && value.compareTo(DAY) < 0 && value.getNano() == 0, "dayStarts must be whole seconds, under a day");
        return value.toSeconds();
    }
}
