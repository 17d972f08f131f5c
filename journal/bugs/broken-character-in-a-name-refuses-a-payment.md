# A broken character in a merchant's name refused a payment over HTTP

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** [An independent test](../runs/check-of-history.md).

**How it showed.** A name such as `"Cafe \ud83d"`, which a caller makes by cutting within an emoji, got 400. So did the retry of an approved payment, and the whole batch around it. A name of `null` was refused too.

**Cause.** The JSON library refuses half of a surrogate pair before any of our code sees the field.

**Fix.** A body that does not parse is read once more with U+FFFD for each broken character. Every other field takes only ASCII, so it is refused as before. `null` is no name.
Reading that one field as bytes was the first idea, but a batch's requests are buffered whole to find their kind, and fail there.

**Tests.** `a_broken_character_in_a_name_refuses_neither_its_payment_nor_a_batch`.

**Cost.** None for a sound body.
