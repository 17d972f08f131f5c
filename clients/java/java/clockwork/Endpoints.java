package clockwork;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a cluster listens for gateways, and which certificate to show it.
 *
 * <p>An address is a {@code host:port}, and a name may move. {@code certificates} is the folder with {@code authorities.pem},
 * {@code revoked.pem} and {@code holders/}, whose changes are taken up while running. {@code holder} names a file in {@code holders/},
 * without {@code .pem}.
 */
public final class Endpoints {
    private static final int USUAL_REPLICAS = 2;

    private record Grid(int replicas, int shards, int routers, int spares, List<String> addresses) {}

    private final Path path;
    private final String holder;
    /** Null for a cluster file. */
    private final Grid grid;

    private Endpoints(Path path, String holder, Grid grid) {
        this.path = path.toAbsolutePath();
        this.holder = holder;
        this.grid = grid;
    }

    /** Those in an operator's cluster file. A client follows its later changes. */
    public static Endpoints fromClusterFile(Path file, String holder) {
        return new Endpoints(file, holder, null);
    }

    /** For a cluster with routers: those of {@code router0}, {@code router1} and so on. */
    public static Endpoints ofRouters(List<String> routers, Path certificates, String holder) {
        Check.that(!routers.isEmpty(), "routers must not be empty");
        return new Endpoints(certificates, holder, new Grid(USUAL_REPLICAS, 1, routers.size(), 0, List.copyOf(routers)));
    }

    /** For a cluster without routers: one list for each replica, of its shards' addresses, and those of any spares. */
    public static Endpoints ofNodes(List<List<String>> replicas, List<String> spares, Path certificates, String holder) {
        Check.that(replicas.stream().mapToInt(List::size).distinct().count() == 1, "replicas must be lists of one length");
        List<String> addresses = Stream.concat(replicas.stream().flatMap(List::stream), spares.stream()).toList();
        return new Endpoints(certificates, holder, new Grid(replicas.size(), replicas.get(0).size(), 0, spares.size(), addresses));
    }

    Arguments writeTo(Arguments out) {
        out.text(holder).text(path.toString()).flag(grid == null);
        if (grid != null) {
            out.number(grid.replicas).number(grid.shards).number(grid.routers).number(grid.spares).number(grid.addresses.size());
            grid.addresses.forEach(out::text);
        }
        return out;
    }
}
