package com.sowatch.cli.history;

import com.sowatch.cli.history.ModelClient.Workload;
import com.sowatch.cli.history.WriteModel.Write;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The clients of {@link AdminWriteRunner}. Unique sizes and numbers identify their writes. */
final class Workloads {
  private final Path directory;
  private final Path contentDirectory;
  private final URI upstreamUrl;
  private final AtomicInteger lastNumber = new AtomicInteger(1);

  Workloads(Path directory, Path contentDirectory, URI upstreamUrl) {
    this.directory = directory;
    this.contentDirectory = contentDirectory;
    this.upstreamUrl = upstreamUrl;
  }

  List<Workload> listWorkloads() {
    return List.of(
        createTitleWorkload("first", false),
        createTitleWorkload("second", false),
        createTitleWorkload("third", true),
        createPolicyWorkload(
            "server_price",
            _ -> {
              int price = lastNumber.incrementAndGet();
              return setValue(price / 100.0 + "", "policy", "server-price", price / 100.0);
            }),
        createPolicyWorkload(
            "copy_budget_percent",
            random -> {
              int percent = random.nextInt(26);
              return setValue(
                  percent + "",
                  "PUT",
                  "/v1/policy/copy-budget",
                  Map.of("copy_budget_percent", percent));
            }),
        createPolicyWorkload(
            "traversal",
            random -> {
              String mode = List.of("on", "off", "blind").get(random.nextInt(3));
              return setValue('"' + mode + '"', "policy", "traversal", mode);
            }),
        createPolicyWorkload(
            "excluded_source_ids",
            random ->
                random.nextBoolean()
                    ? setValue("[\"77\"]", "policy", "block-peer", 77, "--force")
                    : setValue("[]", "policy", "block-peer", 77, "--force", "--undo")),
        createPolicyWorkload(
            "server_only_isps",
            random ->
                random.nextBoolean()
                    ? setValue("[\"east\"]", "policy", "disable-peers", "east")
                    : setValue("[]", "policy", "disable-peers", "east", "--undo")),
        createPolicyWorkload(
            "drained_group_names",
            random ->
                random.nextBoolean()
                    ? setValue("[\"east:a\"]", "PUT", "/v1/policy/drained-groups/east:a")
                    : setValue("[]", "DELETE", "/v1/policy/drained-groups/east:a")),
        new Workload("maps", "/v1/maps", true, Workloads::parseMapSizes, this::createMapWrite),
        new Workload(
            "subscription",
            "/v1/maps",
            true,
            status -> status.at("/upstreams/west/directory_url").asString(""),
            random -> {
              // The status shows only a URL's origin, so the host identifies the write.
              int number = lastNumber.incrementAndGet();
              String origin =
                  "http://127.1.%d.%d:%d"
                      .formatted(number / 256, number % 256, upstreamUrl.getPort());
              return random.nextBoolean()
                  ? setValue(origin, "map", "follow", origin + "/directory", "--isp=west")
                  : setValue("", "map", "follow", "--stop", "--isp=west");
            }),
        createStatusWorkload(
            "node state",
            status -> status.at("/nodes/2/state").asString(),
            number ->
                number == 0
                    ? setValue("draining", "node", "drain", 3, "--wait=0")
                    : setValue("active", "node", "resume", 3)),
        createStatusWorkload(
            "split",
            status -> status.at("/hot_titles/0/partition_count").asString(""),
            number ->
                setValue(
                    2 + number + "", "title", "split", "premiere", "--partitions", 2 + number)));
  }

  /** Returns a command that pushes maps with {@code prefixCount} prefixes in their first PID. */
  List<Object> createPush(int prefixCount, String option) {
    List<String> prefixes =
        IntStream.range(0, prefixCount)
            .mapToObj(index -> "10.%d.%d.1/32".formatted(index / 256, index % 256))
            .toList();
    var pids =
        Map.of(
            "east:a", Map.of("ipv4", prefixes), "west:a", Map.of("ipv4", List.of("192.0.2.0/24")));
    var costs = Map.of("east:a", 1, "west:a", 2);
    var costType = Map.of("cost-mode", "numerical", "cost-metric", "routingcost");
    return List.of(
        "map",
        "push",
        writeFile(Json.toBytes(Map.of("network-map", pids))),
        writeFile(
            Json.toBytes(
                Map.of(
                    "meta", Map.of("cost-type", costType),
                    "cost-map", Map.of("east:a", costs, "west:a", costs)))),
        "--yes",
        option);
  }

  List<Object> createPublication(String name, int byteCount) {
    return List.of(
        "publish",
        writeFile(createContent(byteCount)),
        "--name=" + name,
        "--bitrate=4",
        "--replace",
        "--content-directory=" + contentDirectory);
  }

  static byte[] createContent(int byteCount) {
    byte[] content = new byte[byteCount];
    new Random(byteCount).nextBytes(content);
    return content;
  }

  /** The value is empty, or the size and state of the title that the name refers to. */
  private Workload createTitleWorkload(String name, boolean usesHttp) {
    String withdrawalPath = "/v1/policy/withdrawn-titles/" + name;
    return new Workload(
        "title " + name,
        "/v1/catalogue/records?name=" + name,
        true,
        records ->
            records
                .valueStream()
                .filter(record -> record.at("/entry/name").asString().equals(name))
                .filter(record -> record.path("deletion_epoch_second").asLong() == 0)
                .filter(record -> !record.path("state").asString().equals("deleted"))
                .map(record ->
                    record.at("/entry/title/byte_count") + " " + record.path("state").asString())
                .reduce("", String::concat),
        random ->
            switch (random.nextInt(6)) {
              case 0 ->
                  usesHttp
                      ? setValue("", "DELETE", "/v1/titles/" + name)
                      : setValue("", "title", "delete", name);
              case 1 ->
                  new Write(
                      "",
                      old -> old.replace("available", "withdrawn"),
                      usesHttp
                          ? List.of("PUT", withdrawalPath)
                          : List.of("policy", "withdraw-title", name, "--wait=0"));
              case 2 ->
                  new Write(
                      "",
                      old -> old.replace("withdrawn", "available"),
                      usesHttp
                          ? List.of("DELETE", withdrawalPath)
                          : List.of("policy", "withdraw-title", name, "--undo"));
              default -> {
                int size = lastNumber.incrementAndGet();
                yield new Write(
                    "",
                    old -> size + (old.endsWith("withdrawn") ? " withdrawn" : " available"),
                    createPublication(name, size));
              }
            });
  }

  private static String parseMapSizes(JsonNode status) {
    return status.at("/summary/prefix_count")
        + " "
        + status.at("/feeds/east/prefix_count").asInt(0);
  }

  private Write createMapWrite(Random random) {
    int count = lastNumber.incrementAndGet();
    return switch (random.nextInt(6)) {
      case 0 -> new Write("operator", _ -> "2 0", List.of("map", "revert", 1));
      case 1 ->
          new Write(
              "feed",
              old -> old.replaceAll(" .*", " 0"),
              List.of("map", "push", "--isp=east", "--remove-feed"));
      case 2, 3 ->
          new Write(
              "feed",
              old -> old.replaceAll(" .*", " " + count),
              createPush(count - 1, "--isp=east"));
      default ->
          new Write(
              "operator",
              old -> old.replaceAll(".* ", count + " "),
              createPush(count - 1, "--message=" + count));
    };
  }

  private static Workload createPolicyWorkload(String field, Function<Random, Write> writes) {
    return new Workload(field, "/v1/policy", true, policy -> policy.path(field).toString(), writes);
  }

  /** {@code writes} gets 0 or 1. */
  private static Workload createStatusWorkload(
      String name, Function<JsonNode, String> valueParser, IntFunction<Write> writes) {
    return new Workload(
        name, "/v1/status", false, valueParser, random -> writes.apply(random.nextInt(2)));
  }

  private static Write setValue(String value, Object... request) {
    return new Write("", _ -> value, List.of(request));
  }

  private Path writeFile(byte[] content) {
    try {
      return Files.write(Files.createTempFile(directory, "input", ".bin"), content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
