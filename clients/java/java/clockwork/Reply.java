package clockwork;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** One reply, as reply.rs has written it. */
final class Reply {
    private static final int UNKNOWN = 0;

    private enum Tag { END, DECISION, CARD, AMOUNT, POSTING, APPLIED, STATEMENT, PROFILE }

    private static final Tag[] TAGS = Tag.values();

    private final ByteBuffer in;
    private final int code;
    private long balance;
    private Position position;
    private int node;
    private Decision.Card card;
    private Long amount;
    private Decision.Posting posting;
    private Decision.Applied applied;
    private Statement statement;
    private ByteBuffer profile;

    /** Takes it from {@code in}. */
    Reply(ByteBuffer in) {
        this.in = in;
        code = Byte.toUnsignedInt(in.get());
        while (takePart(TAGS[in.get()])) {}
    }

    void complete(CompletableFuture<Decision> future, String method, UUID id) {
        if (position != null) {
            future.complete(new Decision(code, balance, position, node, new Decision.Details(amount, posting, applied, statement, profile, card)));
        } else if (code == UNKNOWN) {
            future.completeExceptionally(new InDoubtException(method, id, card == null ? null : card.account()));
        } else {
            future.completeExceptionally(new RefusedException(method, id, code));
        }
    }

    private boolean takePart(Tag tag) {
        switch (tag) {
            case END -> {}
            case DECISION -> {
                balance = word();
                position = new Position(word(), word());
                node = (int) word();
            }
            case CARD -> card = new Decision.Card(word(), flag());
            case AMOUNT -> amount = word();
            case POSTING -> posting = new Decision.Posting(word(), word());
            case APPLIED -> applied = new Decision.Applied(word(), word(), word());
            case STATEMENT -> statement = new Statement(
                    balance, word(), word(), cap(), cap(), word(), Duration.ofSeconds(word()), flag(), (int) word(), holds(), word(), word(), currency(), flag());
            case PROFILE -> {
                profile = ByteBuffer.allocate((int) word());
                in.get(profile.array());
            }
        }
        return tag != Tag.END;
    }

    private long word() {
        return in.getLong();
    }

    private boolean flag() {
        return word() != 0;
    }

    private OptionalLong cap() {
        boolean isSet = flag();
        long cap = word();
        return isSet ? OptionalLong.of(cap) : OptionalLong.empty();
    }

    private OptionalInt currency() {
        int currency = (int) word();
        return currency == 0 ? OptionalInt.empty() : OptionalInt.of(currency);
    }

    private List<Statement.Hold> holds() {
        Statement.Hold[] holds = new Statement.Hold[(int) word()];
        for (int index = 0; index < holds.length; index++) {
            holds[index] = new Statement.Hold(new UUID(word(), word()), word(), word(), Instant.ofEpochMilli(word()));
        }
        return List.of(holds);
    }
}
