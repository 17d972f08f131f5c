import clockwork.Decision;
import clockwork.InDoubtException;
import clockwork.RefusedException;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Calls the client's public methods for java_calls.py, so that one suite tests both clients.
 *
 * <p>A line of input has a ticket, a class's name or an object's number, a method and its arguments, between tabs. A line of output is a JSON
 * array of the ticket, the kind of result and its fields.
 */
public final class Remote {
    private final List<Object> objects = new ArrayList<>(List.of(clockwork.Options.DEFAULT));

    private Remote() {}

    public static void main(String[] unused) throws Exception {
        Remote remote = new Remote();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line; (line = input.readLine()) != null; ) {
            remote.call(line.split("\t", -1));
        }
    }

    private void call(String[] words) throws ReflectiveOperationException {
        Object target = words[1].matches("\\d+") ? objects.get(Integer.parseInt(words[1])) : null;
        Class<?> type = target == null ? Class.forName("clockwork." + words[1]) : target.getClass();
        Object[] arguments = new Object[words.length - 3];
        Method method = Arrays.stream(type.getMethods())
                .filter(it -> it.getName().equals(words[2]) && it.getParameterCount() == arguments.length)
                .findAny()
                .orElseThrow(() -> new NoSuchMethodException(words[2]));
        Arrays.setAll(arguments, index -> parse(method.getParameterTypes()[index].getSimpleName(), words[3 + index]));
        try {
            Object result = method.invoke(target, arguments);
            if (result instanceof CompletableFuture<?> future) {
                future.whenComplete((decision, error) -> say(words[0], error == null ? fieldsOf((Decision) decision) : fieldsOf(error)));
            } else {
                objects.add(result);
                say(words[0], List.of("object", objects.size() - 1));
            }
        } catch (InvocationTargetException thrown) {
            say(words[0], fieldsOf(thrown.getCause()));
        }
    }

    private Object parse(String type, String text) {
        return switch (type) {
            case "long" -> new java.math.BigInteger(text).longValue();
            case "int" -> Integer.valueOf(text);
            case "boolean" -> Boolean.valueOf(text);
            case "byte[]" -> HexFormat.of().parseHex(text);
            case "String" -> text;
            case "Path" -> Path.of(text);
            case "UUID" -> UUID.fromString(text);
            case "Duration" -> Duration.ofNanos(Long.parseLong(text));
            case "OptionalLong" -> text.equals("None") ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(text));
            case "Kind" -> clockwork.Event.Kind.valueOf(text);
            case "List" -> Arrays.stream(text.split(";")).filter(it -> !it.isEmpty()).map(it -> it.contains(",") ? List.of(it.split(",")) : it).toList();
            default -> objects.get(Integer.parseInt(text));
        };
    }

    private static List<Object> fieldsOf(Decision it) {
        if (it.isOk() != (it.code() == 1) || it.outcome() == clockwork.Outcome.UNRECOGNIZED) {
            return List.of("AssertionError", it);
        }
        return List.of("decision", it.outcome(), it.balance(), it.position(), it.node(), it.amount(), it.statement(), it.profile(), it.posting(), it.card(), it.applied());
    }

    private static List<Object> fieldsOf(Throwable thrown) {
        if (thrown instanceof RefusedException it) {
            return List.of("refused", it.id(), it.outcome());
        }
        if (thrown instanceof InDoubtException it) {
            return List.of("in doubt", it.id(), it.account());
        }
        return List.of(thrown.getClass().getSimpleName(), String.valueOf(thrown.getMessage()));
    }

    private static void say(String ticket, List<Object> fields) {
        System.out.println(json(List.of(ticket, fields)));
    }

    private static String json(Object value) {
        if (value == null || value instanceof Number || value instanceof Boolean) {
            return String.valueOf(value);
        } else if (value instanceof List<?> it) {
            return it.stream().map(Remote::json).collect(Collectors.joining(",", "[", "]"));
        } else if (value instanceof Record it) {
            return json(Arrays.stream(it.getClass().getRecordComponents()).map(field -> read(field, it)).toList());
        } else if (value instanceof Optional<?> it) {
            return json(it.orElse(null));
        } else if (value instanceof OptionalLong it) {
            return json(it.isPresent() ? it.getAsLong() : null);
        } else if (value instanceof OptionalInt it) {
            return json(it.isPresent() ? it.getAsInt() : null);
        } else if (value instanceof Duration it) {
            return json(it.toSeconds());
        } else if (value instanceof Instant it) {
            return json(it.toEpochMilli());
        } else if (value instanceof byte[] it) {
            return json(HexFormat.of().formatHex(it));
        }
        return value.toString().chars().mapToObj(it -> String.format("\\u%04x", it)).collect(Collectors.joining("", "\"", "\""));
    }

    private static Object read(RecordComponent field, Record record) {
        try {
            return field.getAccessor().invoke(record);
        } catch (ReflectiveOperationException error) {
            throw new AssertionError(error);
        }
    }
}
