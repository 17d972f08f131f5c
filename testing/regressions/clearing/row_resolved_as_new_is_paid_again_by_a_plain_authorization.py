"""A row that a person has posted with `resolve --new` is paid again by a plain authorization under the row's ID (CLEAR-10, ISO-12).

Steps: a row names an ID as its `hold`, is the exception `no_such_hold`, and is posted with `--new`. A gateway then sends the authorization
of that ID, which stands for the request of P01. `--control` sends the authorization between the listing and the choice.
Expected: the account pays once, as the manual says of any later message of the row's step.
Came: the authorization is approved, the account pays twice, and the file's second run exits with 0.
"""

from _money import REFERENCE, Money
from small_ledger import CONTROL, verdict

c = Money().books()
c.open_in_euros(1)
payment = c.key()
file = f"account,amount,type,hold,step,reference\n1,700,purchase,{payment},P01,{REFERENCE}\n"
c.clear(file)
listed = c.only_exception("no_such_hold")
if CONTROL:
    c.ok("POST", "1/authorizations", {"amount": "700"}, payment)
c.run("resolve", listed, "--new", check=not CONTROL)
outcome = c.call("POST", "1/authorizations", {"amount": "700"}, payment).get("outcome")
code, results = c.clear(file)
verdict(c.paid(1) == 700, f"the authorization is {outcome}, the second run gives {results} and {code}, and the account has paid {c.paid(1)} for 700")
