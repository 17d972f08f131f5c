"""Single sentences of docs/gateways/http.md, docs/gateways/iso8583.md and SECURITY.md, each tried on an account outside the record."""

import asyncio
import json

import api_http
import api_iso
from cluster import EDGES, HTTP_PORT, ISO_PORT, Stuck, loopback, until
from api_scenarios import APIS
from record import SECOND, now
from scenarios import PATIENT, scenario

ACCOUNT = "5555555555554444"
PATH = f"/v1/accounts/{ACCOUNT}"
HOLD = {25: "06"}


class Caller:
    """Makes one call at a time, each on a new connection to the other edge."""

    def __init__(self, trial, holder="issuer"):
        self.trial, self.context = trial, trial.cluster.credentials(holder)
        self.hosts = list(trial.cluster.edges.values())

    async def dial(self, port):
        self.hosts.reverse()
        return await asyncio.open_connection(self.hosts[0], port, ssl=self.context)

    async def http(self, status, method, path, fields, headers=""):
        reader, writer = await self.dial(HTTP_PORT)
        headers += f"Idempotency-Key: {self.trial.probe.new_id():032x}\r\nConnection: close\r\n"
        writer.write(api_http.message(method, path, headers, fields))
        head, body = (await reader.read()).split(b"\r\n\r\n")
        if int(head.split()[1]) != status:
            raise Stuck(f"{method} {path} should get {status}, but got {head} {body}")
        return json.loads(body)

    def name(self, type, age=0):
        return api_iso.first_name(type, (now() // SECOND - age) * 1_000 << 80 | self.trial.random.getrandbits(80))

    async def iso(self, why, code, name, amount, more={}):
        reader, writer = await self.dial(ISO_PORT)
        sent = {2: ACCOUNT, 3: "000000", 4: f"{amount:012}", **name.fields(), **more}
        writer.write(api_iso.encode(name.type, {number: value for number, value in sent.items() if value}))
        fields = api_iso.decode((await reader.readexactly(int.from_bytes(await reader.readexactly(2), "big"))).decode())
        writer.close()
        if fields[39] != code:
            raise Stuck(f"{why} should get {code}, but got {fields}")
        return fields

    async def expect_balance(self, balance):
        if (answer := await self.http(200, "GET", PATH, {}))["balance"] != str(balance):
            raise Stuck(f"{balance} should be left, not {answer}")


async def with_an_account(trial):
    await trial.expect_everybody()
    await trial.expect_apis()
    await (caller := Caller(trial)).http(200, "PUT", PATH, {"balance": "10000", "currency": 978})
    return caller


@scenario("2x1", **APIS, **PATIENT)
async def apis_refuse_bad_calls(trial):
    caller, payment = await with_an_account(trial), {"kind": "authorize", "account": ACCOUNT, "amount": 1}
    for fields in [{"amount": 0}, {"amount": 4.5}, {"amount": 2**53}, {"amount": str(2**63)}, {"amount": 1, "tip": 1}]:
        await caller.http(400, "POST", f"{PATH}/authorizations", fields)
    await caller.http(403, "POST", f"{PATH}/authorizations", {"amount": 1}, "Origin: https://shop.example\r\n")
    payments = [{**payment, "id": f"{trial.probe.new_id():032x}"} for _ in range(1_001)]
    for batch in [payments, [payments[0], payment]]:
        await caller.http(400, "POST", "/v1/batch", {"requests": batch})
    await caller.iso("an amount of 0", "13", caller.name(200), 0)
    await caller.iso("a time 100 s ahead", "12", caller.name(100, age=-100), 1)
    await caller.iso("an unknown processing code", "12", caller.name(100), 1, {3: "400000"})
    await caller.iso("no life-cycle ID", "30", caller.name(100), 1, {62: None})
    await caller.iso("no currency", "30", caller.name(100), 1, {49: None})
    await caller.iso("a payment", "00", name := caller.name(200), 100)
    await caller.iso("a reversal to more", "13", name.then(400), 100, {95: f"{150:012}{0:030}"})
    await caller.iso("a verification", "85", caller.name(100), 0)
    await caller.expect_balance(9_900)
    await caller.iso("a reversal to less", "00", name.then(400), 100, {95: f"{50:012}{0:030}"})
    await caller.expect_balance(9_950)
    for log in trial.cluster.folder.glob("*.log"):
        if ACCOUNT in log.read_text():
            raise Stuck(f"{log.name} holds an account number")


@scenario("2x1", **APIS, **PATIENT)
async def apis_decline_what_they_do_not_understand(trial):
    caller = await with_an_account(trial)
    payment, hold = caller.name(200), caller.name(100)
    await caller.iso("a payment", "00", payment, 100)
    await caller.iso("a hold", "00", hold, 1_000, HOLD)
    for why, type, more in [
        ("a hold with a presentment's step", 100, {62: payment.fields()[62]}),
        ("an advice with an authorization's step", 220, {62: hold.fields()[62]}),
        ("a purchase with cash back", 200, {3: "090000"}),
        ("an additional amount", 200, {54: f"0040840D{50:012}"}),
        ("another account type", 200, {3: "004000"}),
        ("another card in track 2", 200, {35: "4111111111111111=3012101"}),
        ("a replacement amount in a purchase", 200, {95: f"{50:012}{0:030}"}),
    ]:
        if not (await caller.iso(why, "12", caller.name(type), 100, more)).get(44):
            raise Stuck(f"{why} was declined without a reason")
    await caller.iso("a refund's reversal that names a payment", "94", payment.then(400), 100, {3: "200000"})
    await caller.iso("a billing amount without its currency", "30", caller.name(200), 100, {6: f"{130:012}"})
    await caller.iso("a billing currency without its amount", "30", caller.name(200), 100, {49: "840", 51: "392"})
    await caller.expect_balance(8_900)
    await caller.iso("the completion of all that was held", "00", hold.then(200, "P01"), 1_000, HOLD)
    await caller.expect_balance(8_900)
    abroad = {5: f"{120:012}", 6: f"{130:012}", 10: "61300000", 28: "D00000050", 48: "X", 49: "840", 51: "978"}
    await caller.iso("a purchase abroad, with a fee and a private field", "00", caller.name(200), 100, abroad)
    await caller.iso("an advice of a purchase", "00", caller.name(220), 100)
    await caller.expect_balance(8_900 - 130 - 65 - 100)


@scenario("2x1", **APIS, **PATIENT)
async def apis_keep_connections_for_gateways(trial):
    """Every other role takes all the connections that an edge with few files gives it."""
    cluster, held = trial.cluster, []
    await with_an_account(trial)
    await cluster.run(f"certificate issue small-edge --role issuer --host {(host := loopback(210))}")
    identity = cluster.folder / "certificates" / "holders" / "small-edge.pem"
    cluster.spawn("small-edge", ["prlimit", "--nofile=300", cluster.binary, "edge", "--tls", "--number", len(EDGES),
                                 "--http", f"{host}:{HTTP_PORT}", "--identity", identity])

    async def connects(holder):
        try:
            reader, writer = await asyncio.open_connection(host, HTTP_PORT, ssl=cluster.credentials(holder))
            held.append(writer)
            writer.write(api_http.message("GET", PATH, "", {}))
            return bool(await reader.read(4_096))
        except OSError:
            return False

    await until("the small edge listens", lambda: connects("issuer"))
    for holder in ("settlement", "operator", "r0s0", "issuer", "small-edge"):
        while await connects(holder):
            pass
    # An eighth of its 100 connections.
    if not all([await connects("gateway") for _ in range(12)]):
        raise Stuck("other roles took the gateways' connections")


@scenario("2x1", **APIS, **PATIENT)
async def apis_reverse_holds(trial):
    """Young and old holds are placed, captured in part, and reversed after a failover."""
    caller = await with_an_account(trial)
    holds = [caller.name(100, age) for age in (0, 50, 70, 110)]
    for hold in holds:
        await caller.iso("a hold", "00", hold, 1_000, HOLD)
        await caller.iso("its capture", "00", hold.then(200, "P01"), 300, HOLD)
    await trial.kill("r0s0")
    trial.start("r0s0")
    await trial.lean_on("r0s0")
    for hold in holds:
        for why in ("its reversal", "the repeat of that"):
            await caller.iso(why, "00", hold.then(400), 1_000, HOLD)
    await caller.expect_balance(8_800)


@scenario("2x1", **APIS, **PATIENT)
async def apis_late_reversal_overtakes(trial):
    """A reversal that arrives first has its original declined, for as long as IDs are kept."""
    caller = await with_an_account(trial)
    for age in (0, 50, 70, 110):
        for what, type, more in [("payment", 200, {}), ("hold", 100, {}), ("hold", 100, HOLD)]:
            original = caller.name(type, age)
            await caller.iso("a reversal that comes first", "25", original.then(400), 100, more)
            await caller.iso(f"a {what} of {age} s ago, after its reversal,", "05", original, 100, more)
    await caller.expect_balance(10_000)


@scenario("2x1", **APIS, **PATIENT)
async def apis_keep_strangers_out(trial):
    cluster, read = trial.cluster, api_iso.encode(100, {2: ACCOUNT, 3: "310000"})
    calls = {HTTP_PORT: api_http.message("GET", PATH, "", {}), ISO_PORT: read}
    await with_an_account(trial)

    async def is_served(port, streams):
        """A refusal by TLS may show at any step, and an alert is no answer."""
        try:
            reader, writer = await streams
            writer.write(calls[port])
            answer = await asyncio.wait_for(reader.read(4_096), 3)
        except OSError:
            return False
        return b" 200 " in answer or answer[2:6] == b"0110" and 63 in api_iso.decode(answer[2:].decode())

    await cluster.run("certificate issue leaver")
    for port in calls:
        for holder in (None, "operator", "r0s0"):
            if await is_served(port, Caller(trial, holder).dial(port)):
                raise Stuck(f"port {port} served the holder {holder}")
        if await is_served(port, asyncio.open_connection(cluster.edges[EDGES[0]], port)):
            raise Stuck(f"port {port} served a caller without TLS")
    lines = {port: asyncio.create_task(Caller(trial, "leaver").dial(port)) for port in calls}
    for port, line in lines.items():
        if not await is_served(port, line):
            raise Stuck(f"port {port} did not serve a gateway")
    await cluster.run("certificate revoke leaver")
    await asyncio.sleep(2)
    for port, line in lines.items():
        if await is_served(port, line) or await is_served(port, Caller(trial, "leaver").dial(port)):
            raise Stuck(f"port {port} served a revoked gateway")
