# Python's `close` breaks a card payment in flight

Severity: misleading error. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the clients, on real processes.

**How it showed.** A task had begun `authorize_by_card` when the client was closed. It raised `RuntimeError`, which the manual does not list, so its caller could not tell whether it had paid. It had not.

**Cause.** A call by card takes several rounds, and `_send_all` in `_requests.py` asks for the gateway anew in each. `close` waits only for the present round.

**Proposed fix, untried.** Let a call keep the gateway open through all of its rounds, as Java does.

**Tests.** `clients/python_close_breaks_a_card_payment_in_flight.py` is expected to fail.
