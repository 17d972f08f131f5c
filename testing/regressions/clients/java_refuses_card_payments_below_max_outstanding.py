"""Java refuses payments by card as `overloaded` while fewer than `maxOutstanding` calls are unfinished (JAVA-4, JAVA-1).

Steps: a client with `maxOutstanding` 2 makes one `authorizeByCard` at a time, on an idle cluster.
Expected: each is approved. `Options` says that calls are refused only "with this many calls unfinished".
--control: the limit is 3.
"""

from _card_issuer import WithCards
from _java import java_lines
from small_ledger import CONTROL, verdict

JAVA = """
import clockwork.*;
import java.nio.file.Path;

class Main {
    public static void main(String[] words) throws Exception {
        var key = CardKey.load(Path.of(words[0], "card.key"));
        var options = Options.DEFAULT.withMaxOutstanding(Integer.parseInt(words[1]));
        try (var client = Client.connect(Endpoints.fromClusterFile(Path.of(words[0], "cluster.toml"), "gateway"), options)) {
            for (int count = 0; count < 10; count++) {
                var call = client.authorizeByCard(key, "4111111111111111", Ids.next(), 1);
                System.out.println(call.handle((it, error) -> it != null ? it.outcome() : error instanceof RefusedException no ? no.outcome() : "unknown").join());
                Thread.sleep(200);
            }
        }
    }
}
"""

c = WithCards().books()
c.open_in_euros(1)
c.ok("POST", "/v1/cards", {"number": "4111111111111111", "account": "1"})
outcomes = java_lines(c, JAVA, 2 + CONTROL)
verdict(
    "overloaded" not in outcomes,
    f"of 10 payments by card, sent one at a time, {outcomes.count('ok')} were approved and {outcomes.count('overloaded')} `overloaded`",
)
