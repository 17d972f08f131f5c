package clockwork;

import java.io.IOException;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * A gateway that any number of threads can share. It batches, retries and fails over by itself.
 *
 * <p>Money is in minor units, and an account is an unsigned {@code long}. The same ID on the same account is a retry, and is applied at
 * most once. No request blocks. Its future completes with a {@link Decision} or an {@link UndecidedException}, within the timeout
 * for each round trip. Cancelling the future does not take the request back. A wrong argument is thrown at once, and then
 * nothing is sent.
 *
 * <p>One thread completes all futures, so a callback that may block belongs in one of their {@code Async} methods.
 */
public final class Client implements AutoCloseable {
    private final Gateway gateway;
    private final Duration timeout;
    private final Annotations annotations;

    private Client(Gateway gateway, Duration timeout, Annotations annotations) {
        this.gateway = gateway;
        this.timeout = timeout;
        this.annotations = annotations;
    }

    /** Connects with {@link Options#DEFAULT}. */
    public static Client connect(Endpoints endpoints) throws IOException {
        return connect(endpoints, Options.DEFAULT);
    }

    /** Waits up to ten seconds for a node that serves. Later the client reconnects by itself. */
    public static Client connect(Endpoints endpoints, Options options) throws IOException {
        return new Client(new Gateway(endpoints, options), options.timeout(), Annotations.NONE);
    }

    /** Takes no more requests, here or in any copy, and waits for those in flight. In a callback it does not wait. */
    @Override
    public void close() {
        gateway.close();
    }

    /** A copy on the same connections, whose requests are tried for this long. Like the other copies, it is cheap and needs no closing. */
    public Client withTimeout(Duration timeout) {
        return new Client(gateway, Check.waiting("timeout", timeout), annotations);
    }

    /** A copy whose requests carry this number from ISO 4217. {@code open} gives it to the account, and payments in another are declined. */
    public Client withCurrency(int code) {
        return new Client(gateway, timeout, annotations.withCurrency(code));
    }

    /** A copy whose requests carry this reference to the feed. */
    public Client withRetrievalNumber(String retrievalNumber) {
        return new Client(gateway, timeout, annotations.withRetrievalNumber(retrievalNumber));
    }

    /** A copy whose requests carry this merchant's ID to the feed. */
    public Client withMerchant(String merchant) {
        return new Client(gateway, timeout, annotations.withMerchant(merchant));
    }

    /** A copy whose requests carry this name to the feed, for the cardholder. It may be in any script, and is cut at 120 bytes. */
    public Client withMerchantName(String merchantName) {
        return new Client(gateway, timeout, annotations.withMerchantName(merchantName));
    }

    /** A copy whose requests carry this merchant category code to the feed. */
    public Client withCategory(int category) {
        return new Client(gateway, timeout, annotations.withCategory(category));
    }

    /** A copy whose requests pass on what {@link #findCard} said, so that the ledger declines new payments but answers retries. */
    public Client withCardBlocked(boolean isBlocked) {
        return new Client(gateway, timeout, annotations.withCardBlocked(isBlocked));
    }

    /** Debits {@code amount} if the balance stays at or above the limit. */
    public CompletableFuture<Decision> authorize(long account, UUID id, long amount) {
        return change("authorize", account, id, it -> it.number(Check.amount(amount)));
    }

    /** Debits as much of {@code amount} as the funds and the caps allow. The decision's {@code amount} says how much. */
    public CompletableFuture<Decision> authorizeUpTo(long account, UUID id, long amount) {
        return change("authorizeUpTo", account, id, it -> it.number(Check.amount(amount)));
    }

    /** Like {@link #authorize} on the card's account, which the decision or the doubt names. A blocked card is declined, and an unknown one refused. */
    public CompletableFuture<Decision> authorizeByCard(CardKey key, String number, UUID id, long amount) {
        return sendByCard("authorizeByCard", key, number, Check.id("id", id), it -> it.number(Check.amount(amount)));
    }

    /** Like {@link #authorizeByCard}, for {@link #placeHold}. */
    public CompletableFuture<Decision> placeHoldByCard(CardKey key, String number, UUID id, long amount, Duration lifetime) {
        return sendByCard("placeHoldByCard", key, number, Check.id("id", id), it -> it.number(Check.amount(amount)).duration(Check.lifetime(lifetime)));
    }

    /** Gives back the authorization, hold, increase or capture with this ID, or has it declined if it is late. */
    public CompletableFuture<Decision> reverse(long account, UUID id) {
        return change("reverse", account, id, it -> it);
    }

    /** Gives back all but {@code leaving} of the debit with this ID. */
    public CompletableFuture<Decision> reversePart(long account, UUID id, long leaving) {
        return change("reversePart", account, id, it -> it.number(Check.money("leaving", leaving, 1)));
    }

    /** Tells whether a payment would be declined whatever its amount. */
    public CompletableFuture<Decision> verify(long account, UUID id) {
        return change("verify", account, id, it -> it);
    }

    /** Sets {@code amount} aside until {@code lifetime} after the time in {@code id}, which from now on names the hold. */
    public CompletableFuture<Decision> placeHold(long account, UUID id, long amount, Duration lifetime) {
        return change("placeHold", account, id, it -> it.number(Check.amount(amount)).duration(Check.lifetime(lifetime)));
    }

    /** Like {@link #placeHold}, for as much of {@code amount} as the funds and the caps allow. */
    public CompletableFuture<Decision> placeHoldUpTo(long account, UUID id, long amount, Duration lifetime) {
        return change("placeHoldUpTo", account, id, it -> it.number(Check.amount(amount)).duration(Check.lifetime(lifetime)));
    }

    /** Adds {@code amount} to an open hold, which expires when it would have. */
    public CompletableFuture<Decision> increaseHold(long account, UUID id, long amount, UUID hold) {
        return change("increaseHold", account, id, it -> it.id(Check.id("hold", hold)).number(Check.amount(amount)));
    }

    /** Turns {@code amount} of an open hold into a debit. The rest stays held. */
    public CompletableFuture<Decision> capture(long account, UUID id, long amount, UUID hold) {
        return change("capture", account, id, it -> it.id(Check.id("hold", hold)).number(Check.amount(amount)));
    }

    /** Gives {@code amount} of an open hold back. */
    public CompletableFuture<Decision> release(long account, UUID id, long amount, UUID hold) {
        return change("release", account, id, it -> it.id(Check.id("hold", hold)).number(Check.amount(amount)));
    }

    /** Gives back as much as brings an open hold, with its captures, down to {@code total}. */
    public CompletableFuture<Decision> reduceHold(long account, UUID id, long total, UUID hold) {
        return change("reduceHold", account, id, it -> it.id(Check.id("hold", hold)).number(Check.money("total", total, 0)));
    }

    /** Gives back all that is left of an open hold. */
    public CompletableFuture<Decision> closeHold(long account, UUID id, UUID hold) {
        return change("closeHold", account, id, it -> it.id(Check.id("hold", hold)));
    }

    /** Like {@link #placeHold}, whatever the funds and the controls, for a payment that the network has approved. */
    public CompletableFuture<Decision> forceHold(long account, UUID id, long amount, Duration lifetime) {
        return change("forceHold", account, id, it -> it.number(Check.amount(amount)).duration(Check.lifetime(lifetime)));
    }

    /** Debits money that has already moved. What the funds do not cover becomes arrears. */
    public CompletableFuture<Decision> post(long account, UUID id, long amount) {
        return change("post", account, id, it -> it.number(Check.amount(amount)).flag(false));
    }

    /** The same, and ends its hold. */
    public CompletableFuture<Decision> post(long account, UUID id, long amount, UUID hold) {
        return change("post", account, id, it -> it.number(Check.amount(amount)).flag(true).id(Check.id("hold", hold)));
    }

    /** Like {@code post}, but the rest of the hold stays held. */
    public CompletableFuture<Decision> postPart(long account, UUID id, long amount, UUID hold) {
        return change("postPart", account, id, it -> it.number(Check.amount(amount)).id(Check.id("hold", hold)));
    }

    /** Notes a refund that cannot be spent until it is posted. {@code id} names it, and {@link #closeHold} cancels it. */
    public CompletableFuture<Decision> authorizeRefund(long account, UUID id, long amount, Duration lifetime) {
        return change("authorizeRefund", account, id, it -> it.number(Check.amount(amount)).duration(Check.lifetime(lifetime)));
    }

    /** Adds an event to a purchase, where it counts once. Rows, and a refund's presentments, need an issuer. */
    public CompletableFuture<Decision> event(long account, UUID purchase, Event event) {
        Check.that(annotations.currency() != 0, "an event needs a currency; use withCurrency");
        return change("event", account, purchase, event::writeTo);
    }

    /** Reads a card's account, and whether it is blocked, into the decision's {@code card}. A wrong key is refused. */
    public CompletableFuture<Decision> findCard(CardKey key, String number) {
        return sendByCard("findCard", key, number, null, it -> it);
    }

    /** Reads the available balance, which reflects every request that was answered before this call. */
    public CompletableFuture<Decision> balance(long account) {
        return send("balance", account, null, it -> it);
    }

    /** Reads both balances, the limit and the controls, into the decision's {@code statement}. */
    public CompletableFuture<Decision> readSummary(long account) {
        return send("readSummary", account, null, it -> it);
    }

    // The rest need an issuer's certificate.

    /** Opens an account with a limit of zero and no profile. */
    public CompletableFuture<Decision> open(long account, UUID id, long balance) {
        return open(account, id, balance, 0, new byte[0]);
    }

    /** Opens an account whose available balance never goes below {@code limit}. The profile may be empty. */
    public CompletableFuture<Decision> open(long account, UUID id, long balance, long limit, byte[] profile) {
        Check.that(balance >= limit, "the balance is below the limit; the limit of an overdraft is negative");
        return change("open", account, id, it -> it.number(balance).number(limit).bytes(Check.profile(profile)));
    }

    /** Adds {@code amount}. */
    public CompletableFuture<Decision> credit(long account, UUID id, long amount) {
        return change("credit", account, id, it -> it.number(Check.amount(amount)));
    }

    /** Moves {@code amount} to another account of the same currency: both sides or neither. It cannot be reversed. */
    public CompletableFuture<Decision> transfer(long account, UUID id, long amount, long to) {
        Check.that(to != account, "to is the payer; a transfer needs two accounts");
        return change("transfer", account, id, it -> it.number(to).number(Check.amount(amount)));
    }

    /** Credits a refund that has cleared. */
    public CompletableFuture<Decision> postRefund(long account, UUID id, long amount) {
        return change("postRefund", account, id, it -> it.number(Check.amount(amount)).flag(false));
    }

    /** The same, and ends the pending one. */
    public CompletableFuture<Decision> postRefund(long account, UUID id, long amount, UUID pending) {
        return change("postRefund", account, id, it -> it.number(Check.amount(amount)).flag(true).id(Check.id("pending", pending)));
    }

    /** Gives a currency, by its number in ISO 4217, to an account that has none. */
    public CompletableFuture<Decision> setCurrency(long account, UUID id, int currency) {
        return change("setCurrency", account, id, it -> it.number(Check.currency(currency)));
    }

    /** Has new payments declined for good. Postings, credits and reversals go on. */
    public CompletableFuture<Decision> closeAccount(long account, UUID id) {
        return change("closeAccount", account, id, it -> it);
    }

    /** Gives a new card to an account, for good. Whether the account exists is not checked. */
    public CompletableFuture<Decision> linkCard(CardKey key, String number, UUID id, long account) {
        return sendByCard("linkCard", key, number, Check.id("id", id), it -> it.number(account));
    }

    /** Has new payments with the card declined. */
    public CompletableFuture<Decision> blockCard(CardKey key, String number, UUID id) {
        return sendByCard("blockCard", key, number, Check.id("id", id), it -> it);
    }

    /** Ends a block. */
    public CompletableFuture<Decision> unblockCard(CardKey key, String number, UUID id) {
        return sendByCard("unblockCard", key, number, Check.id("id", id), it -> it);
    }

    /** Has authorizations, holds and increases declined. Everything else goes on. */
    public CompletableFuture<Decision> freeze(long account, UUID id) {
        return change("freeze", account, id, it -> it);
    }

    /** Ends a freeze. */
    public CompletableFuture<Decision> unfreeze(long account, UUID id) {
        return change("unfreeze", account, id, it -> it);
    }

    /** Sets the most that one authorization or hold may come to, or removes it. */
    public CompletableFuture<Decision> setPaymentCap(long account, UUID id, OptionalLong cap) {
        return change("setPaymentCap", account, id, it -> it.optional(Check.cap(cap)));
    }

    /** Sets the most that may be approved in a day from midnight UTC, or removes it. */
    public CompletableFuture<Decision> setDailyCap(long account, UUID id, OptionalLong cap) {
        return setDailyCap(account, id, cap, Duration.ZERO);
    }

    /** The same for a day that starts this long after midnight UTC. */
    public CompletableFuture<Decision> setDailyCap(long account, UUID id, OptionalLong cap, Duration dayStarts) {
        return change("setDailyCap", account, id, it -> it.optional(Check.cap(cap)).number(Check.dayStarts(dayStarts)));
    }

    /** Changes the limit, unless the available balance is below the new one. */
    public CompletableFuture<Decision> setLimit(long account, UUID id, long limit) {
        return change("setLimit", account, id, it -> it.number(limit));
    }

    /** Like {@link #readSummary}, with every open hold. */
    public CompletableFuture<Decision> readStatement(long account) {
        return send("readStatement", account, null, it -> it);
    }

    /** Replaces the profile. All profiles have the size of the first. */
    public CompletableFuture<Decision> writeProfile(long account, UUID id, byte[] profile) {
        return change("writeProfile", account, id, it -> it.bytes(Check.profile(profile)));
    }

    /** Reads the balance, and the decision's {@code profile}. */
    public CompletableFuture<Decision> readProfile(long account) {
        return send("readProfile", account, null, it -> it);
    }

    private CompletableFuture<Decision> change(String method, long account, UUID id, UnaryOperator<Arguments> rest) {
        return send(method, account, Check.id("id", id), rest);
    }

    private CompletableFuture<Decision> send(String method, long account, UUID id, UnaryOperator<Arguments> rest) {
        return gateway.send(method, id, rest.apply(callOf(method).flag(false).number(account).idUnlessNull(id)));
    }

    private CompletableFuture<Decision> sendByCard(String method, CardKey key, String number, UUID id, UnaryOperator<Arguments> rest) {
        try {
            Arguments call = callOf(method).flag(true).number(key.handle).text(Check.cardNumber(number)).idUnlessNull(id);
            return gateway.send(method, id, rest.apply(call));
        } finally {
            Reference.reachabilityFence(key);
        }
    }

    private Arguments callOf(String method) {
        return annotations.writeTo(new Arguments().duration(timeout)).text(method);
    }
}
