package clockwork;

/** A place in the one total order of requests. Positions compare in that order. */
public record Position(long slot, long place) implements Comparable<Position> {
    @Override
    public int compareTo(Position other) {
        return slot == other.slot ? Long.compareUnsigned(place, other.place) : Long.compareUnsigned(slot, other.slot);
    }
}
