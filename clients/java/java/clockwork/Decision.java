package clockwork;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/** What the ledger decided, for good. A decline is a decision too, so ask {@link #isOk}. A retry gets an equal one. */
public final class Decision {
    /** Where the money for a request that cannot be declined came from. {@code fromHold} is zero if no hold was found. */
    public record Posting(long fromHold, long toArrears) {}

    /** What an event added to the posted balance, to the money that is held, and to the arrears. */
    public record Applied(long postedChange, long heldChange, long arrearsChange) {}

    /** What the ledger has about a card. */
    public record Card(long account, boolean blocked) {}

    /** What only some decisions have. The others are null. */
    record Details(Long amount, Posting posting, Applied applied, Statement statement, ByteBuffer profile, Card card) {}

    private final int code;
    private final long balance;
    private final Position position;
    private final int node;
    private final Details details;

    Decision(int code, long balance, Position position, int node, Details details) {
        this.code = code;
        this.balance = balance;
        this.position = position;
        this.node = node;
        this.details = details;
    }

    /** Whether it was carried out, rather than declined. */
    public boolean isOk() {
        return outcome() == Outcome.OK;
    }

    public Outcome outcome() {
        return Outcome.of(code);
    }

    /** The outcome's stable number. */
    public int code() {
        return code;
    }

    /** The available balance just after the request. */
    public long balance() {
        return balance;
    }

    public Position position() {
        return position;
    }

    /** The node that answered, counting by replica and then by shard, or 1,024 more than the number of the router. It is no part of equality. */
    public int node() {
        return node;
    }

    /** What a partial approval, an event's request, a request about a hold, or the reversal of either has moved. */
    public OptionalLong amount() {
        return details.amount == null ? OptionalLong.empty() : OptionalLong.of(details.amount);
    }

    /** What {@code post}, {@code postPart} or {@code forceHold} did. */
    public Optional<Posting> posting() {
        return Optional.ofNullable(details.posting);
    }

    /** What {@code event} did. */
    public Optional<Applied> applied() {
        return Optional.ofNullable(details.applied);
    }

    /** What {@code readSummary} or {@code readStatement} found. */
    public Optional<Statement> statement() {
        return Optional.ofNullable(details.statement);
    }

    /** A copy of what {@code readProfile} found. */
    public Optional<byte[]> profile() {
        return Optional.ofNullable(details.profile).map(it -> it.array().clone());
    }

    /** What {@code findCard} found. For a payment by card, its account and whether a block declined it. */
    public Optional<Card> card() {
        return Optional.ofNullable(details.card);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Decision it
                && code == it.code
                && balance == it.balance
                && position.equals(it.position)
                && details.equals(it.details);
    }

    @Override
    public int hashCode() {
        return Objects.hash(code, balance, position);
    }

    @Override
    public String toString() {
        return "Decision[outcome=" + Outcome.nameOf(code) + ", balance=" + balance + ", position=" + position + "]";
    }
}
