"""One account, as docs/gateways/gateways.md describes it, and the search for a ledger time that explains it.

Ledger time cannot be seen from outside, and expiry and midnight depend on it. So each answer is tried
at every moment that would make a difference, and all the states that explain it are kept.
"""

import copy
import struct
from typing import NamedTuple

from record import *

MOST_HOLDS = 100
DAY = 86_400 * SECOND
STATEMENT = struct.Struct("<qqQQQIBB")
HOLD = struct.Struct("<16sQQQ")


class Hold(NamedTuple):
    remaining: int
    captured: int
    expires: int
    position: tuple


class Account:
    def __init__(self, number):
        self.is_open = 1 <= number <= ACCOUNTS
        self.balance = OPENING_BALANCE if self.is_open else 0
        self.limit, self.profile, self.holds, self.frozen = LIMIT, b"", {}, False
        self.payment_cap = self.daily_cap = NO_CAP
        self.day_starts = self.spent = self.time = 0
        # What was approved from this position on counts toward the daily cap.
        self.counted_from = None
        # These follow from the answers alone, so every replica of the account shares them.
        self.approved, self.reversed = {}, set()

    def midnight(self):
        return self.time + DAY - (self.time - self.day_starts * SECOND) % DAY

    def moments(self, request):
        moments = [hold.expires for hold in self.holds.values()]
        if self.daily_cap != NO_CAP:
            moments.append(self.midnight())
        if request.kind in (PLACE_HOLD, PLACE_HOLD_UP_TO):
            moments.append(request.expires())
        return moments

    def successors(self, attempt, earliest, latest):
        """Yields this account after the attempt, for each ledger time that explains the answer."""
        earliest = max(earliest, self.time)
        later = {each for each in self.moments(attempt.request) if earliest < each <= latest}
        for time in [earliest, *sorted(later)]:
            account = copy.copy(self)
            account.holds = dict(self.holds)
            account.pass_time(time, attempt.position)
            if account.explains(attempt):
                yield account

    def remember(self, attempt):
        if attempt.request.kind == REVERSE:
            # It stops an authorization that comes later, even if the account is opened in between.
            self.reversed.add(attempt.request.id)
        elif attempt.outcome == OK and attempt.request.kind in REVERSIBLE:
            self.approved[attempt.request.id] = attempt

    def future(self):
        """Equal for two explanations of the same answers that no later answer can tell apart."""
        return self.counted_from, self.spent, tuple(self.holds.items())

    def pass_time(self, time, position):
        if self.daily_cap != NO_CAP and time >= self.midnight():
            self.spent, self.counted_from = 0, position
        self.time = time
        for id, hold in list(self.holds.items()):
            if hold.expires <= time:
                self.release(id, hold.remaining)

    def explains(self, attempt):
        request = attempt.request
        outcomes, moved = self.apply(request, attempt.position)
        if attempt.outcome not in outcomes or attempt.balance != self.balance:
            return False
        if request.kind == READ_PROFILE:
            return attempt.payload == self.profile
        if attempt.has_statement() and self.is_open:
            return self.has_statement(attempt.payload, request.kind == READ_STATEMENT)
        return not attempt.tells_amount() or attempt.moved() == moved

    def held(self):
        return sum(hold.remaining for hold in self.holds.values())

    def has_statement(self, payload, with_holds):
        holds = {
            (id.to_bytes(16, "little"), hold.remaining, hold.captured, hold.expires // MILLISECOND)
            for id, hold in self.holds.items() if with_holds
        }
        head = (self.balance + self.held(), self.limit, self.payment_cap, self.daily_cap,
                self.spent, self.day_starts, self.frozen, len(self.holds))
        listed = set(HOLD.iter_unpack(payload[STATEMENT.size :]))
        return STATEMENT.unpack_from(payload) == head and listed == holds

    def apply(self, request, position):
        """Returns the outcomes that the documents allow, and the amount that the answer names."""
        kind = request.kind
        if kind == OPEN:
            if self.is_open:
                return [ACCOUNT_EXISTS], 0
            self.is_open, self.balance, self.profile = True, request.amount, request.payload[8:]
        elif not self.is_open:
            return [UNKNOWN_ACCOUNT], 0
        elif kind in REVERSIBLE and request.id in self.reversed:
            return [ALREADY_REVERSED], 0
        elif kind in ON_A_HOLD and request.hold() not in self.holds:
            return [UNKNOWN_HOLD], 0
        elif kind in (CAPTURE, RELEASE, CLOSE_HOLD, REDUCE_HOLD):
            return self.settle(request)
        elif kind in REVERSIBLE:
            return self.pay(request, position)
        elif kind == CREDIT:
            return self.add(request.amount), 0
        elif kind == REVERSE:
            return self.reverse(self.approved.get(request.id))
        elif kind in STATEMENTS:
            return [OK], self.held()
        else:
            return self.set(request, position), 0
        return [OK], 0

    def set(self, request, position):
        if request.kind == WRITE_PROFILE:
            self.profile = request.payload
        elif request.kind in (FREEZE, UNFREEZE):
            self.frozen = request.kind == FREEZE
        elif request.kind == SET_PAYMENT_CAP:
            self.payment_cap = request.amount
        elif request.kind == SET_DAILY_CAP:
            self.daily_cap, self.day_starts = request.amount, request.detail()
            self.counted_from = self.counted_from or position
        elif request.kind == SET_LIMIT:
            limit = request.amount - (request.amount >> 63 << 64)
            if self.balance < limit:
                return [BALANCE_BELOW_LIMIT]
            self.limit = limit
        return [OK]

    def pay(self, request, position):
        kind, amount = request.kind, request.amount
        hold = self.holds[request.hold()] if kind == INCREASE_HOLD else Hold(0, 0, 0, position)
        places = kind in (PLACE_HOLD, PLACE_HOLD_UP_TO)
        if places and request.expires() <= self.time:
            return [ALREADY_EXPIRED], 0
        if places and len(self.holds) == MOST_HOLDS:
            return [TOO_MANY_HOLDS], 0
        if self.frozen:
            return [FROZEN], 0
        rooms = {
            OVER_PAYMENT_CAP: self.payment_cap - hold.remaining - hold.captured,
            OVER_DAILY_CAP: self.daily_cap - self.spent,
            INSUFFICIENT_FUNDS: self.balance - self.limit,
        }
        if kind in (AUTHORIZE_UP_TO, PLACE_HOLD_UP_TO):
            amount = max(1, min(amount, *rooms.values()))
        if declines := [outcome for outcome, room in rooms.items() if amount > room]:
            overflows = self.balance - amount < -LARGEST - 1
            return declines[:1] + [OVERFLOW] * overflows, 0
        self.balance -= amount
        self.spent += amount if self.counted_from else 0
        if places:
            self.holds[request.id] = Hold(amount, 0, request.expires(), position)
        elif kind == INCREASE_HOLD:
            self.holds[request.hold()] = hold._replace(remaining=hold.remaining + amount)
        return [OK], 0 if kind == AUTHORIZE else amount

    def settle(self, request):
        id, hold = request.hold(), self.holds[request.hold()]
        amount = hold.remaining if request.kind == CLOSE_HOLD else request.amount
        if request.kind == REDUCE_HOLD:
            amount = max(0, hold.remaining - max(0, request.amount - hold.captured))
        if amount > hold.remaining:
            return [EXCEEDS_HOLD], 0
        if request.kind == CAPTURE:
            self.holds[id] = hold._replace(captured=hold.captured + amount)
            self.shrink(id, amount)
        else:
            self.release(id, amount)
        return [OK], amount

    def reverse(self, original):
        if not original:
            return [NOTHING_TO_REVERSE], 0
        request, amount = original.request, original.moved() or original.request.amount
        if request.kind == CAPTURE:
            if (hold := self.holds.get(request.hold())) and self.balance + amount <= LARGEST:
                self.holds[request.hold()] = hold._replace(captured=hold.captured - amount)
            return self.add(amount), amount
        if request.kind in (AUTHORIZE, AUTHORIZE_UP_TO):
            self.make_room(original.position, amount)
            return self.add(amount), original.moved()
        id = request.hold() if request.kind == INCREASE_HOLD else request.id
        if id not in self.holds:
            return [NOTHING_TO_REVERSE], 0
        remaining = self.holds[id].remaining
        amount = min(amount, remaining) if request.kind == INCREASE_HOLD else remaining
        self.release(id, amount)
        return [OK], amount

    def release(self, id, amount):
        self.make_room(self.holds[id].position, amount)
        self.balance += amount
        self.shrink(id, amount)

    def shrink(self, id, amount):
        hold = self.holds.pop(id)
        if amount < hold.remaining:
            self.holds[id] = hold._replace(remaining=hold.remaining - amount)

    def make_room(self, approved_at, amount):
        if self.counted_from and approved_at >= self.counted_from:
            self.spent -= amount

    def add(self, amount):
        if self.balance + amount > LARGEST:
            return [OVERFLOW]
        self.balance += amount
        return [OK]
