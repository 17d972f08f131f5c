package clockwork;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.UUID;

/** The bytes that arguments.rs reads. */
final class Arguments {
    private static final int USUAL_BYTES = 80;

    private ByteBuffer out = buffer(USUAL_BYTES);

    Arguments number(long value) {
        room(Long.BYTES).putLong(value);
        return this;
    }

    Arguments optional(OptionalLong value) {
        return value.isPresent() ? flag(true).number(value.getAsLong()) : flag(false);
    }

    Arguments flag(boolean value) {
        room(1).put((byte) (value ? 1 : 0));
        return this;
    }

    Arguments id(UUID id) {
        return number(id.getLeastSignificantBits()).number(id.getMostSignificantBits());
    }

    Arguments idUnlessNull(UUID id) {
        return id == null ? flag(false) : flag(true).id(id);
    }

    Arguments duration(Duration value) {
        return number(value.toNanos());
    }

    Arguments bytes(byte[] value) {
        room(Integer.BYTES + value.length).putInt(value.length).put(value);
        return this;
    }

    Arguments text(String value) {
        return bytes(value.getBytes(StandardCharsets.UTF_8));
    }

    byte[] toArray() {
        return Arrays.copyOf(out.array(), out.position());
    }

    private ByteBuffer room(int bytes) {
        if (out.remaining() < bytes) {
            out = buffer(2 * out.capacity() + bytes).put(out.flip());
        }
        return out;
    }

    private static ByteBuffer buffer(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
