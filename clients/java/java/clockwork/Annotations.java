package clockwork;

import java.util.Objects;
import java.util.OptionalLong;

/** What a client's requests carry to the ledger and the feed. The currency is 0 if there is none. */
record Annotations(long currency, String retrievalNumber, String merchant, String merchantName, OptionalLong category, boolean isCardBlocked) {
    static final Annotations NONE = new Annotations(0, "", "", "", OptionalLong.empty(), false);

    Annotations withCurrency(int code) {
        return new Annotations(Check.currency(code), retrievalNumber, merchant, merchantName, category, isCardBlocked);
    }

    Annotations withRetrievalNumber(String text) {
        return new Annotations(currency, Check.text("retrievalNumber", text, 12), merchant, merchantName, category, isCardBlocked);
    }

    Annotations withMerchant(String text) {
        return new Annotations(currency, retrievalNumber, Check.text("merchant", text, 15), merchantName, category, isCardBlocked);
    }

    Annotations withMerchantName(String text) {
        return new Annotations(currency, retrievalNumber, merchant, Objects.requireNonNull(text, "merchantName"), category, isCardBlocked);
    }

    Annotations withCategory(int code) {
        return new Annotations(currency, retrievalNumber, merchant, merchantName, OptionalLong.of(Check.range("category", code, 0, 9_999)), isCardBlocked);
    }

    Annotations withCardBlocked(boolean isBlocked) {
        return new Annotations(currency, retrievalNumber, merchant, merchantName, category, isBlocked);
    }

    Arguments writeTo(Arguments out) {
        if (this == NONE) {
            return out.flag(false);
        }
        return out.flag(true).number(currency).text(retrievalNumber).text(merchant).text(merchantName).optional(category).flag(isCardBlocked);
    }
}
