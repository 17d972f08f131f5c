"""The follower deletes a sound segment after a wrong reply, so no later moment can be restored.

Steps: the bucket has every file whole. While a restarted follower packs a closed volume, its reads of one segment get an error with status 200.
Expected: the follower "removes what no moment within `--keep` needs", and nothing else.
--control: one read gets status 503.
"""

from _following import await_slot, buckets, follow, local_bucket, verified
from small_ledger import CALM, CONTROL, Ledger, need, verdict

PLACE, WRONG_REPLIES = "s3://vault/ledger", 1 if CONTROL else 4
c = Ledger(**CALM).up(0).whole()
c.open(1, 1000)


def flipped(sound):
    return 200, sound[:-1] + bytes([sound[-1] ^ 1]), {"ETag": buckets.tag(sound)}


def count_lost_moments(wrong_reply):
    bucket, env = local_bucket()
    followers, struck = env | {"AWS_ACCESS_KEY_ID": "follower"}, []

    def pay_and_await():
        slot = c.pay(1, 1)[1][0]
        await_slot(c, PLACE, slot, env=env)
        return slot

    def strike(caller, action, name):
        if (caller, action, name) != ("follower", "GET", victim) or len(struck) == WRONG_REPLIES:
            return None
        struck.append(name)
        return buckets.error(503, "SlowDown") if CONTROL else wrong_reply(sound)

    def has_dealt_with_it():
        names = list(bucket.objects)
        return struck and (victim not in names or any("/summary-s0.1." in it for it in names))

    follow(c, PLACE, env=followers)
    need("the backup has no moment", lambda: verified(c, PLACE, env=env))
    first, *later = [pay_and_await() for _ in range(5)]
    c.procs["follower"].terminate()
    c.procs["follower"].wait()
    victim = min(name for name in list(bucket.objects) if "/log/" in name and int(name.rsplit("/", 1)[1].split("-")[1]) >= first)
    sound, bucket.before = bucket.objects[victim], strike
    follow(c, PLACE, env=followers)
    need("the follower did not pack the volume", has_dealt_with_it, 60)
    c.kill("follower")
    return sum(not verified(c, PLACE, "--at-slot", slot, env=env) for slot in later)


replies = lambda _: (*buckets.error(200, "InternalError")[:2], {"ETag": '"wrong"'}), lambda _: buckets.error(404, "NoSuchKey"), flipped
lost = [count_lost_moments(reply) for reply in replies]
verdict(not any(lost), f"after an error's text, a 404 and a wrong bit, {lost} of 4 verified moments can no longer be restored")
