"""An account that takes postings, refunds and partial reversals, as docs/gateways/gateways.md describes them.

Its holds last a week and it has no caps, so time plays no part, and each answer has one explanation.
"""

import struct

from record import *

POSTING = struct.Struct("<QQQ")
# The posted balance, the arrears and the pending refunds.
SUMMARY = struct.Struct("<qQQ")
MOST_HOLDS = 100
DEBITS = AUTHORIZE, POST, POST_PART
STOPPED_BY_A_REVERSAL = *DEBITS, PLACE_HOLD, FORCE_HOLD, AUTHORIZE_REFUND


class Debtor:
    def __init__(self):
        # The available balance, less the arrears.
        self.funds, self.time, self.frozen = OPENING_BALANCE, 0, False
        self.holds, self.refunds = {}, {}
        # What still stands of each debit.
        self.approved, self.reversed = {}, set()
        # The least that partial reversals leave of each debit, which may be yet to come.
        self.leaving = {}

    def successors(self, attempt, earliest, latest):
        self.time = earliest
        if attempt.outcome == CARD_BLOCKED:
            # `blocked_cards_pay_nothing` says when it is due. ISO 8583 gives no balance with it.
            yield self
            return
        # A message is declined after any reversal of its step, and a plain request only after a full one.
        is_overtaken = attempt.api == ISO and attempt.request.id in self.leaving
        outcomes, payload = ([ALREADY_REVERSED], None) if is_overtaken else self.apply(attempt.request)
        if attempt.outcome in outcomes and attempt.balance in (None, max(self.funds, LIMIT)) and payload in (None, attempt.payload):
            yield self

    def remember(self, attempt):
        pass

    def future(self):
        return ()

    def arrears(self):
        return max(0, LIMIT - self.funds)

    def apply(self, request):
        """Returns the outcomes that the documents allow, and the payload if it is to be checked."""
        kind = request.kind
        if kind in STOPPED_BY_A_REVERSAL and request.id in self.reversed:
            return [ALREADY_REVERSED], None
        if kind in (PLACE_HOLD, FORCE_HOLD, AUTHORIZE_REFUND) and len(self.holds) + len(self.refunds) == MOST_HOLDS:
            return [TOO_MANY_HOLDS], None
        if kind in POSTINGS:
            return [OK], self.post(request)
        if kind in (AUTHORIZE, PLACE_HOLD, VERIFY):
            return [self.pay(request)], None
        if kind in (REVERSE, REVERSE_PART):
            return self.reverse(request), None
        if kind == READ_FULL_SUMMARY:
            return [OK], SUMMARY.pack(self.funds + sum(self.holds.values()), self.arrears(), sum(self.refunds.values()))
        if kind == AUTHORIZE_REFUND:
            self.refunds[request.id] = request.amount
        elif kind in (CREDIT, POST_REFUND):
            self.funds += request.amount
            self.refunds.pop(request.hold(), None)
        else:
            self.frozen = kind == FREEZE
        return [OK], None

    def pay(self, request):
        if self.frozen:
            return FROZEN
        if self.arrears():
            return IN_ARREARS
        if self.funds - max(request.amount, 1) < LIMIT:
            return INSUFFICIENT_FUNDS
        self.funds -= request.amount
        (self.holds if request.kind == PLACE_HOLD else self.approved)[request.id] = request.amount
        self.reduce_at_once(request.id)
        return OK

    def reduce_at_once(self, id):
        if id in self.approved and self.approved[id] > self.leaving.get(id, self.approved[id]):
            self.funds += self.approved[id] - self.leaving[id]
            self.approved[id] = self.leaving[id]

    def post(self, request):
        before, amount, held = self.arrears(), request.amount, self.holds.pop(request.hold(), 0)
        # What comes off the hold includes the rest that a final posting gives back.
        from_hold = held if request.kind == POST else min(amount, held)
        self.funds += from_hold - amount
        if held > from_hold:
            self.holds[request.hold()] = held - from_hold
        (self.holds if request.kind == FORCE_HOLD else self.approved)[request.id] = amount
        self.reduce_at_once(request.id)
        return POSTING.pack(amount, max(0, self.arrears() - before), from_hold)

    def reverse(self, request):
        id = request.id
        if request.kind == REVERSE:
            self.reversed.add(id)
        else:
            self.leaving[id] = min(request.amount, self.leaving.get(id, request.amount))
        if id in self.approved:
            given_back = max(0, self.approved[id] - request.amount)
            self.approved[id] -= given_back
            self.funds += given_back
            # The documents do not say which of these a reversal gets when less already stands.
            return [OK] if given_back else [OK, NOTHING_TO_REVERSE]
        if request.kind == REVERSE and (id in self.holds or id in self.refunds):
            self.funds += self.holds.pop(id, 0)
            self.refunds.pop(id, None)
            return [OK]
        return [NOTHING_TO_REVERSE]
