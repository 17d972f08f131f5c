"""An edge with a card key, which keeps card numbers out of the ledger."""

import asyncio
import os
import re
import secrets
import shutil
import signal
from datetime import timedelta

import duckdb
import pytest
from clients import Curl, Line, about, life_cycle, message, metric, new_card_number, new_key, page
from clockwork import AsyncClient, CardKey, Refused, new_id
from processes import Cluster, eventually
from python_calls import PATIENT, connect, endpoints_of

KEY = "--card-key card.key"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cards"), crash_after=5000, options="--shards 2") as cluster:
        cluster.run("card new-key card.key")
        edge = cluster.start_edge(KEY)
        cluster.keyless_http, cluster.http, cluster.iso8583 = cluster.http, edge.http, edge.iso8583
        yield cluster


@pytest.fixture
def account(curl):
    account = secrets.randbelow(10**9)
    curl.decide("PUT", account, body={"balance": 10_000, "currency": 978})
    return account


def post(curl, path, body=None, key=None):
    return curl.call("POST", f"/v1/{path}", body, key or new_key()).body


def link(curl, account):
    """A new card's number and ID."""
    number = new_card_number()
    return number, post(curl, "cards", {"number": number, "account": account})["card"]


def test_a_lost_card_is_replaced_and_its_earlier_purchases_are_still_settled(cluster, curl, line, account):
    (lost, lost_id), (partners, _) = link(curl, account), link(curl, account)
    dinner, taxi = message("0100", lost, 3_000), message("0200", lost, 500)
    approval = line.ask(dinner)
    assert [line.ask(each)["39"] for each in (taxi, message("0200", partners, 100))] == ["00", "00"]

    assert cluster.request(f"card block --card {lost_id}")["outcome"] == "ok"
    for stolen in message("0100", lost, 1), message("0200", lost, 1), message("0100", lost, 0, f3="310000"):
        declined = line.ask(stolen)
        assert (declined["39"], declined["44"], "54" in declined) == ("62", "card_blocked", False)
    assert post(curl, f"cards/{lost_id}/authorizations", {"amount": 1})["outcome"] == "card_blocked"
    assert line.ask(dinner | {"t": "0101"}) == approval
    probes = about("0400", message("0200", lost, 1)), about("0100", dinner, 1, "A02"), message("0100", lost, 1, f3="200000")
    assert not any("54" in line.ask(probe) for probe in probes)
    event = {"step": "A01", "class": "request", "amount": 1, "currency": 978}
    assert post(curl, f"cards/{lost_id}/purchases/{life_cycle()}/events", event)["outcome"] == "card_blocked"

    assert cluster.request(f"card link {KEY} --account {account}", input=(new := new_card_number()))["outcome"] == "ok"
    rest = about("0220", dinner, 3_300), about("0420", taxi), message("0200", new, 200), message("0200", partners, 100)
    assert [line.ask(each)["39"] for each in rest] == ["00"] * 4
    assert curl.standing(account) == (6_300, 6_300, 0)
    post(curl, f"cards/{lost_id}/unblock")
    assert post(curl, f"cards/{lost_id}/holds", {"amount": 1})["account"] == str(account)


def test_a_card_leads_only_to_the_account_that_it_was_given(cluster, curl, line, account):
    number, _ = link(curl, account)
    other = curl.open(5)
    assert post(curl, "cards", {"number": number, "account": other})["outcome"] == "card_exists"
    assert post(curl, "cards", {"number": new_card_number(), "account": 2**40})["outcome"] == "unknown_account"
    assert "disclose" in post(curl, "cards", {"number": other, "account": other})["detail"]
    # With a key, an account's number is no card's.
    unknown = line.ask(message("0200", other, 1))
    assert (unknown["39"], unknown["44"]) == ("14", "unknown_card")
    assert "--card-key" in post(Curl(cluster.keyless_http), "card-lookups", {"number": number})["detail"]
    assert "File exists" in cluster.run("card new-key card.key", check=False).stderr


def test_what_an_unknown_card_or_account_stops_is_refused_and_not_decided(curl, line, account):
    number = new_card_number()
    payment, card = message("0200", number, 100), post(curl, "card-lookups", {"number": number})["card"]
    refusal = line.ask(payment)
    assert (refusal["39"], "63" in refusal) == ("14", False)
    for path, body in (f"cards/{card}/authorizations", {"amount": 1}), ("cards", {"number": number, "account": 2**40}):
        answer = curl.call("POST", f"/v1/{path}", body, new_key())
        assert (answer.status, answer.body["class"]) == (409, "refused")
    post(curl, "cards", {"number": number, "account": account})
    assert line.ask(payment | {"t": "0201"})["39"] == "00"


def test_python_the_command_line_and_http_agree_on_a_cards_id(cluster, curl, account):
    number = new_card_number()
    id = CardKey(cluster.folder / "card.key").card_id(number)
    with connect(cluster) as client:
        assert client.link_card(id, new_id(), account) and client.block_card(id, new_id())
        assert client.read_card(id).card == (account, True)
        shown, found = cluster.request(f"card show {KEY}", input=number), post(curl, "card-lookups", {"number": number})
        for answer in shown, found, curl.call("GET", f"/v1/cards/{id.hex()}").body:
            assert (answer["card"], int(answer["account"]), answer["blocked"]) == (id.hex(), account, True)
        assert str(client.with_annotations(card_blocked=True).verify(account, new_id()).outcome) == "card_blocked"
        blocked = client.with_annotations(card_blocked=True).with_annotations(merchant="CAFE")
        assert str(blocked.verify(account, new_id()).outcome) == "card_blocked"
        assert client.unblock_card(id, new_id()) and not client.read_card(id).card.blocked


def test_python_pays_by_card_in_one_call_that_heeds_a_block_and_answers_a_retry(cluster, curl, account):
    key, (number, card), payment = CardKey(cluster.folder / "card.key"), link(curl, account), new_id()

    async def pay_with_asyncio():
        async with await AsyncClient.connect(endpoints_of(cluster), PATIENT) as client:
            return await client.authorize_by_card(key, number, new_id(), 1)

    with connect(cluster) as client:
        first = client.authorize_by_card(key, number, payment, 450)
        assert (first.ok, first.balance, first.card) == (True, 9_550, (account, False))
        assert client.place_hold_by_card(key, number, new_id(), 50, timedelta(days=1)).balance == 9_500
        assert client.block_card(bytes.fromhex(card), new_id())
        declined = [
            client.authorize_by_card(key, number, new_id(), 1),
            client.place_hold_by_card(key, number, new_id(), 1, timedelta(days=1)),
            asyncio.run(pay_with_asyncio()),
        ]
        assert [(str(it.outcome), it.balance, it.card) for it in declined] == [("card_blocked", 9_500, (account, True))] * 3
        assert client.authorize_by_card(key, number, payment, 450) == first
        assert client.authorize(account, new_id(), 100).balance == 9_400
        with pytest.raises(Refused, match="authorize_by_card was refused as unknown_card"):
            client.authorize_by_card(key, new_card_number(), new_id(), 1)


def test_accounts_and_their_cards_are_imported_and_wrong_lines_are_named_without_their_numbers(cluster, line):
    accounts, (first, second, stray) = cluster.folder / "accounts.csv", (new_card_number() for _ in range(3))
    accounts.write_text("number,balance,limit,currency\n2000000001,100,0,978\n2000000002,100,0,840\n")
    cluster.run("import accounts.csv")
    accounts.write_text("number,balance,limit,currency\n2000000001,100,0,840\n3,0,0,EUR\n")
    said = cluster.run("import accounts.csv --bookmark other", check=False).stdout
    assert ":2: the account exists already, with another currency" in said and ":3: the currency must be" in said

    rows = [f"{first},2000000001", f"{second},2000000002", f"{stray},2000000003", f"{stray},{stray}", f"{stray} 1x,1"]
    (cluster.folder / "cards.csv").write_text("\n".join(["card,account", *rows, f"{stray} 1", ""]))
    ran = cluster.run(f"card import cards.csv {KEY} --skip-errors", check=False)
    assert (ran.returncode, "line 7 has 1 fields" in ran.stdout + ran.stderr, stray in ran.stdout + ran.stderr) == (1, True, False)
    (cluster.folder / "cards.csv").write_text("\n".join(["card,account", *rows, ""]))
    for options, code, counts in ("", 1, "0 linked"), ("--skip-errors --dry-run", 0, "2 still to link"), ("--skip-errors", 0, "2 linked"):
        ran = cluster.run(f"card import cards.csv {KEY} {options}", check=False)
        assert (ran.returncode, stray in ran.stdout + ran.stderr) == (code, False)
        assert re.findall(r"csv:(\d)", ran.stdout) == ["4", "5", "6"] and counts in ran.stdout
    (cluster.folder / "cards.csv").write_text(f"card,account\n{first},2000000001\n{second},2000000001\n")
    said = cluster.run(f"card import cards.csv {KEY}", check=False).stdout
    assert ":3: the card leads to another account" in said and "0 linked, 1 done before" in said
    assert [line.ask(message("0200", card, 1, f49="840"))["39"] for card in (first, second, stray)] == ["57", "00", "14"]


def test_the_card_commands_do_nothing_with_more_than_one_number(cluster, curl, account):
    numbers = [link(curl, account)[0], new_card_number()]
    for words in "block", "unblock", "show", f"link --account {account}":
        for order in numbers, numbers[::-1]:
            ran = cluster.run(f"card {words} {KEY}", check=False, input="\n".join(order))
            assert (ran.returncode, "takes one card's number" in ran.stderr) == (1, True)
    shown = [cluster.request(f"card show {KEY}", input=f"\ufeff{number}\r\n\r\n") for number in numbers]
    assert [(each["outcome"], each["blocked"]) for each in shown] == [("ok", False), ("unknown_card", None)]


@pytest.fixture
def keyed(tmp_path):
    """A cluster whose file names its key and its archive, with account 1."""
    with Cluster(tmp_path, crash_after=5000, options="--shards 2 --archive --set card_key=card.key") as cluster:
        cluster.request("open --account 1 --balance 10000 --currency 978")
        yield cluster


def test_a_change_of_key_keeps_links_blocks_and_purchases_and_the_old_file_serves_meanwhile(keyed):
    curl, line, new = Curl(keyed.http), Line(keyed.iso8583), new_card_number()
    (good, good_id), (lost, lost_id) = link(curl, 1), link(curl, 1)
    post(curl, f"cards/{lost_id}/block")
    dinner = message("0100", good, 3_000)
    assert line.codes(dinner) == ["00"]
    (keyed.folder / "old.key").write_text((keyed.folder / "card.key").read_text())
    outdated = keyed.start_edge("--card-key old.key")

    keyed.run("card change-key")
    (keyed.folder / "cards.csv").write_text(f"card,account\n{good},1\n{lost},1\n{new},1\n")
    assert "1 linked, 2 done before" in keyed.run("card import cards.csv").stdout
    assert keyed.request("card show", input=good)["card"] == good_id
    assert keyed.request("card show", input=new)["card"] != CardKey(keyed.folder / "old.key").card_id(new).hex()
    assert line.codes(about("0220", dinner, 3_300), *(message("0200", it, 1) for it in (lost, new))) == ["00", "62", "00"]
    assert curl.standing(1) == (6_699, 6_699, 0)

    behind = Line(outdated.iso8583)
    behind.send(message("0200", new, 1))
    assert (behind.receive()["44"], metric(outdated, "card_key_refused")) == ("wrong_card_key", 1)
    assert behind.codes(*(message("0200", it, 1) for it in (good, lost))) == ["00", "62"]
    assert keyed.request("card link --card-key old.key --account 1", input=new)["outcome"] == "wrong_card_key"
    with connect(keyed) as client:
        key, old_key = CardKey(keyed.folder / "card.key"), CardKey(keyed.folder / "old.key")
        assert [client.find_card(it, lost).card_id.hex() for it in (key, old_key)] == [lost_id] * 2
        assert [client.find_card(key, it).card for it in (lost, new, new_card_number())] == [(1, True), (1, False), None]
        with pytest.raises(Refused, match="wrong_card_key"):
            client.find_card(old_key, new)
        with pytest.raises(Refused, match="wrong_card_key"):
            client.read_card(old_key.card_id(new))
        with pytest.raises(Refused, match="wrong_card_key"):
            client.block_card(old_key.card_id(new), new_id())
        assert client.block_card(old_key.card_id(lost), new_id()).ok
        with pytest.raises(Refused, match="wrong_card_key"):
            client.link_card(old_key.card_id(new), new_id(), 2)
        with pytest.raises(ValueError, match="not the card's number"):
            client.link_card(new.encode(), new_id(), 2)
        with pytest.raises(ValueError, match="find_card"):
            key.card_id(lost)

    (keyed.folder / "old.key").write_text((keyed.folder / "card.key").read_text())
    assert behind.codes(message("0200", new, 1)) == ["00"]


@pytest.mark.parametrize("linked_by", ["the command line", "Python", "asyncio", "a program that leaves no fingerprint"])
def test_another_key_is_refused_everywhere(keyed, linked_by):
    number = new_card_number()
    if linked_by == "the command line":
        keyed.request("card link --account 1", input=number)
    elif linked_by == "Python":
        with connect(keyed) as client:
            assert client.link_card(client.find_card(CardKey(keyed.folder / "card.key"), number).card_id, new_id(), 1)
    elif linked_by == "asyncio":

        async def link_it():
            async with await AsyncClient.connect(endpoints_of(keyed), PATIENT) as client:
                return await client.link_card(CardKey(keyed.folder / "card.key").card_id(number), new_id(), 1)

        assert asyncio.run(link_it())
    else:
        keyed.request(f"card link --account 1 --card {CardKey(keyed.folder / 'card.key').card_id(number).hex()}")
        assert Line(keyed.iso8583).codes(message("0200", number, 1)) == ["00"]
    keyed.run("card new-key other.key")
    (keyed.folder / "cards.csv").write_text(f"card,account\n{number},1\n")
    (keyed.folder / "day.csv").write_text(f"card,amount,currency,life_cycle,step,reference\n{number},5,978,{life_cycle()},P01,A\n")
    for words in "card import cards.csv", "card change-key", "clear day.csv", "edge --iso8583 127.0.0.1:0":
        ran = keyed.run(f"{words} --card-key other.key", check=False)
        assert (ran.returncode, "wrong card key" in ran.stderr) == (1, True), ran
    for words in "link --account 1", "block", "show":
        assert keyed.request(f"card {words} --card-key other.key", input=number)["outcome"] == "wrong_card_key"


def test_an_import_that_a_change_of_key_has_crossed_fails(keyed):
    numbers = [new_card_number() for _ in range(30)]
    (keyed.folder / "cards.csv").write_text("card,account\n" + "".join(f"{number},1\n" for number in numbers))
    with connect(keyed) as client:
        key, importer = CardKey(keyed.folder / "card.key"), keyed.start("card import cards.csv --rate 10").process
        eventually("the first link", lambda: client.find_card(key, numbers[0]))
        importer.send_signal(signal.SIGSTOP)
        keyed.run("card change-key")
        is_crossed = not client.find_card(CardKey(keyed.folder / "card.key"), numbers[-1])
    importer.send_signal(signal.SIGCONT)
    assert importer.wait() == 1 or not is_crossed


def test_an_edge_that_starts_in_an_outage_is_ready_only_once_its_file_has_the_right_key(keyed):
    keyed.request("card link --account 1", input=new_card_number())
    keyed.run("card new-key own.key")
    pids = [node["pid"] for node in keyed.nodes_once_serving()]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        edge = keyed.start_edge("--card-key own.key")
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def is_found_out():
        status, text = page(edge, "/readyz")
        assert status == 503
        return text == "wrong card key"

    eventually("the comparison", is_found_out)
    (keyed.folder / "own.key").write_text((keyed.folder / "card.key").read_text())
    eventually("readiness", lambda: page(edge, "/readyz")[0] == 200)


def test_an_edge_that_cannot_compare_its_key_is_ready_only_until_it_misses_every_card(tmp_path):
    with Cluster(tmp_path, crash_after=30_000, options="--shards 2") as cluster:
        for name in "card", "own":
            cluster.run(f"card new-key {name}.key")
        curl = Curl(cluster.start_edge(KEY).http)
        curl.decide("PUT", 1, body={"balance": 10_000, "currency": 978})
        numbers = [link(curl, 1)[0] for _ in range(100)]
        # The first link is the key's fingerprint.
        shard = next(int(it["place"]) >> 32 for it in cluster.changes() if it["kind"] == "link_card")
        for node in cluster.nodes_once_serving():
            if node["shard"] == shard:
                os.kill(node["pid"], signal.SIGKILL)
        right, wrong = cluster.start_edge(KEY), cluster.start_edge("--card-key own.key")
        for edge in right, wrong:
            eventually("readiness", lambda edge=edge: page(edge, "/readyz")[0] == 200)

        def readiness_after_cards(edge):
            line = Line(edge.iso8583)
            for number in numbers:
                line.send(message("0200", number, 1))
            for _ in numbers:
                line.receive()
            return page(edge, "/readyz")[1]

        eventually("the verdict", lambda: readiness_after_cards(wrong) == "wrong card key")
        assert readiness_after_cards(right) != "wrong card key"
        shutil.copy(tmp_path / "card.key", tmp_path / "own.key")
        eventually("readiness", lambda: all(page(edge, "/readyz")[0] == 200 for edge in (right, wrong)))


def test_an_edge_takes_up_a_newer_file_that_is_not_the_newest(keyed):
    link(Curl(keyed.http), 1)
    shutil.copy(keyed.folder / "card.key", keyed.folder / "own.key")
    line, number = Line(keyed.start_edge("--card-key own.key").iso8583), new_card_number()
    keyed.run("card change-key")
    keyed.request("card link --account 1", input=number)
    second = (keyed.folder / "card.key").read_text()
    keyed.run("card change-key")
    (keyed.folder / "own.key").write_text(second)
    assert line.codes(message("0200", number, 1)) == ["00"]


def test_an_edge_without_a_key_takes_no_card_once_the_ledger_has_one(cluster, curl, account):
    (number, _), edge = link(curl, account), cluster.start_edge()
    line = Line(edge.iso8583)

    def outcome():
        line.send(message("0200", number, 1))
        return (said := line.receive()["44"]) != "unavailable" and said

    assert eventually("an answer", outcome) == "wrong_card_key"
    assert page(edge, "/readyz") == (503, "wrong card key") and number not in repr(cluster.changes())


@pytest.mark.parametrize("missing, advice", [("card_key", "card numbers into the ledger"), ("archive", "needs an archive")])
def test_outside_a_test_cluster_iso8583_needs_the_key_and_the_archive_and_http_does_not(tmp_path, missing, advice):
    with Cluster(tmp_path, crash_after=5000, spares=1, options="--archive --set card_key=card.key") as cluster:
        kept = re.sub(rf"(?m)^(allow_faults|{missing}) = .*$", "", (tmp_path / "cluster.toml").read_text())
        (tmp_path / "real.toml").write_text(kept)
        edge = f"edge --cluster real.toml --identity {cluster.holder('issuer')}"
        ran = cluster.run(f"{edge} --iso8583 127.0.0.1:0", check=False)
        assert (ran.returncode, advice in ran.stderr) == (1, True), ran
        cluster.start(f"{edge} --http 127.0.0.1:0").wait_for("Serving HTTP")
        given = {"card_key": KEY, "archive": "--archive archive"}[missing]
        cluster.start(f"{edge} --iso8583 127.0.0.1:0 {given}").wait_for("Serving ISO 8583")


def spellings(number):
    """As text, of which field 37 would hold 12 digits, in ISO 8583's packed digits, and as an integer in either byte order or in hexadecimal."""
    value = int(number)
    return [number[:12].encode(), bytes.fromhex(number), value.to_bytes(7, "little"), value.to_bytes(7), b"%x" % value]


def files_with(number, folder):
    contents = {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
    return {path.relative_to(folder) for path, data in contents.items() if any(it in data for it in spellings(number))}


def archived(folder):
    """Parquet may be compressed, so its rows are searched as text too."""
    return repr([duckdb.sql(f"SELECT COLUMNS(*)::TEXT FROM '{path}'").fetchall() for path in folder.rglob("*.parquet")])


def test_no_card_number_is_in_any_log_checkpoint_backup_feed_or_archive(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--shards 1 --set checkpoint_every=64KiB") as cluster:
        cluster.run("card new-key card.key")
        cluster.start("archive --to archive --file-seconds 1")
        edge = cluster.start_edge(KEY)
        curl, line = Curl(edge.http), Line(edge.iso8583)
        # The account's number looks like a card's, and shows that the search finds what is there.
        account, stranger = curl.open(10_000), new_card_number()
        number, id = link(curl, account)
        tracks = {"f35": f"{number}=2812", "f45": f"B{number}^DOE/J^2812", "f37": "000000000042", "f42": "CAFE".ljust(15)}
        hold = message("0100", number, 500, **tracks)
        advice = line.encode(about("0220", hold, **tracks))
        # A wrong length leaves the card's number in the fields that follow.
        misfits = [message(kind, stranger, 1) for kind in ("0200", "0220")] + [
            advice.replace(b"21" + number.encode(), b"00" + number.encode()),
            advice.replace(b"16" + number.encode(), b"00" + number.encode()),
        ]
        for request in [hold, about("0220", hold, **tracks), hold | {"4": "x" * 12}, *misfits]:
            line.ask(request)
        post(curl, f"cards/{id}/authorizations", {"amount": 1})
        post(curl, "card-lookups", {"number": stranger})
        cluster.request(f"card block {KEY}", input=number)
        # The file is gone before the search, but its report and all that the command has printed are not.
        for wrong, said in (f"5,{number},", "line 4 has 7 fields"), (f"5x,{number}", "1 posted"):
            (file := tmp_path / "day.csv").write_text(
                "card,amount,currency,life_cycle,step,reference\n"
                + "".join(f"{start},978,{life_cycle()},P01,A\n" for start in (f"{number},5", f"{stranger},5", wrong))
            )
            cleared = cluster.start(f"clear day.csv {KEY} --archive archive --skip-errors", "trace")
            assert cleared.process.wait() == 1
            output = cleared.output.read_text()
            assert said in output and number not in output
        file.unlink()
        filler = [{"kind": "credit", "account": account, "amount": 1, "id": new_key()} for _ in range(3_000)]
        for start in range(0, len(filler), 1_000):
            batch = {"requests": filler[start : start + 1_000]}
            eventually("a batch", lambda: all(it["outcome"] == "ok" for it in post(curl, "batch", batch)["answers"]))
        eventually("a checkpoint", lambda: files_with(account, tmp_path / "r0s0/parts"))
        cluster.run("backup --to backup")
        eventually("the archive", lambda: archived(tmp_path).count("credit") == len(filler))
        (tmp_path / "archive.txt").write_text(archived(tmp_path))
        (tmp_path / "feed.json").write_text(cluster.run("feed --from start --until-now").stdout)

    found = " ".join(map(str, files_with(account, tmp_path)))
    places = "r0s0/log", "r0s0/parts", "r0s0/feed", "backup/", "feed.json", "archive.txt", "day.csv.report"
    assert all(place in found for place in places), found
    assert files_with(number, tmp_path) == files_with(stranger, tmp_path) == set()
