package clockwork;

import java.util.UUID;

/** This call had no effect. That says nothing about earlier calls with the same ID. */
public final class RefusedException extends UndecidedException {
    private static final long serialVersionUID = 1;

    private final int code;

    RefusedException(String method, UUID id, int code) {
        super(method + " was refused as " + Outcome.nameOf(code) + ": " + adviceOn(Outcome.of(code)), id);
        this.code = code;
    }

    public Outcome outcome() {
        return Outcome.of(code);
    }

    /** The outcome's stable number. */
    public int code() {
        return code;
    }

    private static String adviceOn(Outcome outcome) {
        return switch (outcome) {
            case UNAVAILABLE -> "no node took it in time; try later";
            case OVERLOADED -> "there is no room for more requests just now; slow down";
            case TOO_OLD -> "the ledger has forgotten IDs this old; if the ID is new, check this machine's clock";
            case ID_CONFLICT -> "this ID was used for a different request; make a new one for each";
            case INVALID -> "the ledger cannot use it; check that this machine's clock is not ahead";
            case FORBIDDEN -> "the certificate's role does not allow it; connect with an issuer's";
            case NO_CURRENCY -> "the account has no currency; give it one with setCurrency";
            case UNKNOWN_CARD -> "the card is linked to no account";
            case WRONG_CARD_KEY -> "the file lacks a key under which the cluster's cards are linked; load its current copy";
            default -> "see docs/gateways/gateways.md";
        };
    }
}
