package clockwork;

import java.util.OptionalLong;

/** What a client's requests carry to the ledger and the feed. The currency is 0 if there is none. */
record Annotations(long currency, String retrievalNumber, String merchant, OptionalLong category, boolean isCardBlocked) {
    static final Annotations NONE = new Annotations(0, "", "", OptionalLong.empty(), false);

    Annotations withCurrency(int code) {
        return new Annotations(Check.currency(code), retrievalNumber, merchant, category, isCardBlocked);
    }

    Annotations withRetrievalNumber(String text) {
        return new Annotations(currency, Check.text("retrievalNumber", text, 12), merchant, category, isCardBlocked);
    }

    Annotations withMerchant(String text) {
        return new Annotations(currency, retrievalNumber, Check.text("merchant", text, 15), category, isCardBlocked);
    }

    Annotations withCategory(int code) {
        return new Annotations(currency, retrievalNumber, merchant, OptionalLong.of(Check.range("category", code, 0, 9_999)), isCardBlocked);
    }

    Annotations withCardBlocked(boolean isBlocked) {
        return new Annotations(currency, retrievalNumber, merchant, category, isBlocked);
    }

    Arguments writeTo(Arguments out) {
        if (this == NONE) {
            return out.flag(false);
        }
        return out.flag(true).number(currency).text(retrievalNumber).text(merchant).optional(category).flag(isCardBlocked);
    }
}
