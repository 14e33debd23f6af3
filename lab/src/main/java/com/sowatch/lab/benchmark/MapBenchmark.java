package com.sowatch.lab.benchmark;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.alto.CostMatrix;
import com.sowatch.alto.MapDiff;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.SyntheticNetwork;
import com.sowatch.alto.SyntheticNetwork.TierCosts;
import com.sowatch.alto.json.MapWriter;
import com.sowatch.alto.service.ResponseBody;
import com.sowatch.launcher.Directories;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.MapClient.Document;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Times full-size map updates on three tracker processes with 2 GB heaps; see docs/maps.md. The
 * optional argument is the prefix count.
 */
public final class MapBenchmark {
  private static final int GROUP_COUNT = 6_000;
  private static final int[] GROUPS_BY_ISP =
      SyntheticNetwork.allocateGroups(
          SyntheticNetwork.computeIspShares(90, 0.25, 1.1), GROUP_COUNT);

  private final LocalCluster cluster;
  private final int prefixCount;
  private final Random random = new Random(1);
  private MapPair maps = MapPair.EMPTY;

  private MapBenchmark(LocalCluster cluster, int prefixCount) {
    this.prefixCount = prefixCount;
    this.cluster = cluster;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("map-benchmark");
    var settings = new LocalCluster.Settings(directory, 3, 6, List.of("-Xmx2g"), null);
    try (LocalCluster cluster = LocalCluster.start(settings)) {
      MapBenchmark benchmark =
          new MapBenchmark(
              cluster, arguments.length == 0 ? 500_000 : Integer.parseInt(arguments[0]));
      benchmark.printHeapUsage("without a map");
      for (int round = 0; round < 3; round++) {
        benchmark.pushFullMaps();
        benchmark.changeRandomCosts();
        benchmark.changeLargestIsp();
        benchmark.addPrefix();
      }
      benchmark.printHeapUsage("with the map");
      benchmark.restartWithEmptyDisk();
    } finally {
      Directories.deleteTree(directory);
    }
  }

  private SyntheticNetwork createNetwork() {
    return new SyntheticNetwork(
        GROUPS_BY_ISP, 20, new TierCosts(1, 3, 10, 50), 0.2, random.nextLong());
  }

  private void pushFullMaps() throws IOException, InterruptedException {
    maps = createNetwork().createMaps(prefixCount);
    var networkMeta = MapWriter.createNetworkMeta(maps.network());
    var costMeta = MapWriter.createCostMeta(maps.network(), maps.costType());
    Path networkFile =
        writeFile(
            "network.json",
            output -> MapWriter.writeNetworkMap(networkMeta, maps.network().getPids(), output));
    Path costFile =
        writeFile("costs.json", output -> MapWriter.writeCostMap(costMeta, maps, output));
    timePush("full maps", Document.fromFile(networkFile, false), costFile);
  }

  private void changeRandomCosts() throws IOException, InterruptedException {
    CostMatrix.Editor costs = maps.costs().createEditor();
    for (int index = 0; index < 1_000; index++) {
      int source = random.nextInt(GROUP_COUNT);
      int destination = random.nextInt(GROUP_COUNT);
      costs.setCost(source, destination, 1.01f * costs.getCost(source, destination));
    }
    pushPatch("1,000 costs", costs.build());
  }

  private void changeLargestIsp() throws IOException, InterruptedException {
    SyntheticNetwork network = createNetwork();
    CostMatrix.Editor costs = maps.costs().createEditor();
    costs.setCosts((source, destination) ->
        network.getIsp(source) == 0 || network.getIsp(destination) == 0
            ? network.getCost(source, destination)
            : maps.costs().getCost(source, destination));
    pushPatch("largest ISP", costs.build());
  }

  private void addPrefix() throws IOException, InterruptedException {
    String patch =
        "[{\"op\": \"add\", \"path\": \"/network-map/%s/ipv4/-\", \"value\": \"240.0.0.0/24\"}]"
            .formatted(maps.network().getPidName(0));
    var network = new Document(BodyPublishers.ofString(patch), true);
    long startNs = System.nanoTime();
    long version =
        new MapClient(cluster.getAdminClient())
            .pushMaps(network, null, null, ChangeOptions.NONE)
            .version();
    System.out.printf("one prefix: %.2f s%n", (waitForVersion(version) - startNs) / 1e9);
  }

  private void pushPatch(String label, CostMatrix costs) throws IOException, InterruptedException {
    MapDiff diff = new MapDiff(maps, maps.withCosts(costs));
    maps = diff.getNewMaps();
    var meta = MapWriter.createCostMeta(maps.network(), maps.costType());
    timePush(
        label, null, writeFile("costs.json", out -> MapWriter.writeCostPatch(meta, diff, out)));
  }

  private Path writeFile(String name, ResponseBody content) throws IOException {
    Path file = cluster.getDirectory().resolve(name);
    try (OutputStream output = Files.newOutputStream(file)) {
      content.writeTo(output);
    }
    return file;
  }

  /** The upload ends when the client reads its last byte, so socket buffers count against it. */
  private void timePush(String label, @Nullable Document network, Path costFile)
      throws IOException, InterruptedException {
    AtomicLong uploadEndNs = new AtomicLong();
    var body =
        BodyPublishers.fromPublisher(
            BodyPublishers.ofInputStream(() -> openTimedFile(costFile, uploadEndNs)),
            Files.size(costFile));
    long startNs = System.nanoTime();
    long version =
        new MapClient(cluster.getAdminClient())
            .pushMaps(network, new Document(body, network == null), null, ChangeOptions.NONE)
            .version();
    long endNs = waitForVersion(version);
    System.out.printf(
        "%-12s %,6d kB of costs: %6.2f s in all, %5.2f s from the end of the upload%n",
        label,
        Files.size(costFile) / 1000,
        (endNs - startNs) / 1e9,
        (endNs - uploadEndNs.get()) / 1e9);
  }

  private static InputStream openTimedFile(Path file, AtomicLong endNs) {
    try {
      return new FilterInputStream(Files.newInputStream(file)) {
        @Override
        public int read(byte[] bytes, int offset, int maxCount) throws IOException {
          int count = in.read(bytes, offset, maxCount);
          if (count > 0) {
            endNs.set(System.nanoTime());
          }
          return count;
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the time at which the last tracker was seen to have handed it to its shards. */
  private long waitForVersion(long version) throws IOException, InterruptedException {
    String credential = Files.readString(cluster.getCredentialFile()).strip();
    for (LocalTracker tracker : cluster.getTrackers()) {
      var settings = new AdminSettings(List.of(tracker.getAdminUrl()), null);
      try (AdminClient client = new AdminClient(settings, () -> credential)) {
        while (findVersion(client) < version) {
          tracker.getProcess().checkAlive();
          Thread.sleep(5);
        }
      }
    }
    return System.nanoTime();
  }

  private static long findVersion(AdminClient client) {
    try {
      return new MapClient(client).getActiveVersion().version();
    } catch (IOException _) {
      return -1; // Still starting.
    }
  }

  private void restartWithEmptyDisk() throws IOException, InterruptedException {
    long version = findVersion(cluster.getAdminClient());
    LocalTracker tracker = cluster.getTracker(3);
    tracker.kill();
    tracker.emptyDisk();
    long startNs = System.nanoTime();
    tracker.start();
    System.out.printf(
        "empty disk: current after %.2f s%n", (waitForVersion(version) - startNs) / 1e9);
  }

  private void printHeapUsage(String label) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    for (LocalTracker tracker : cluster.getTrackers()) {
      String processId = Long.toString(tracker.getProcess().getProcessId());
      Process process = new ProcessBuilder(jcmd, processId, "GC.class_histogram").start();
      String histogram =
          new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      Matcher total = Pattern.compile("Total +\\d+ +(\\d+)").matcher(histogram);
      if (!total.find()) {
        throw new IOException("jcmd printed no histogram for process " + processId);
      }
      System.out.printf("live heap %s: %d MB%n", label, Long.parseLong(total.group(1)) / 1_000_000);
    }
  }
}
