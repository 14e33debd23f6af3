package com.sowatch.alto;

import com.sowatch.alto.json.JsonInput;
import com.sowatch.alto.json.MapDraft;
import com.sowatch.alto.service.ResponseBody;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Fixtures for the tests of this module. In JSON literals, single quotes stand for double. */
public final class TestMaps {
  private TestMaps() {}

  public static String loadExample(String name) throws IOException {
    try (InputStream input = TestMaps.class.getResourceAsStream("/rfc/" + name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  public static InputStream openText(String json) {
    return new ByteArrayInputStream(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }

  public static JsonNode parseJson(String json) throws IOException {
    return JsonInput.readSmallDocument(openText(json));
  }

  public static String formatBody(ResponseBody body) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    body.writeTo(output);
    return output.toString(StandardCharsets.UTF_8);
  }

  public static SourceMaps readMaps(String network, String costs) throws IOException {
    MapDraft draft = new MapDraft(SourceMaps.EMPTY);
    draft.readNetworkMap(openText(network), false);
    draft.readCostMap(openText(costs), false);
    return draft.buildMaps();
  }

  /** Applies the patches that are not null. */
  public static SourceMaps patchMaps(SourceMaps base, String networkPatch, String costPatch)
      throws IOException {
    MapDraft draft = new MapDraft(base);
    if (networkPatch != null) {
      draft.readNetworkMap(openText(networkPatch), true);
    }
    if (costPatch != null) {
      draft.readCostMap(openText(costPatch), true);
    }
    return draft.buildMaps();
  }

  public static float getCost(MapPair maps, String source, String destination) {
    return maps.costs()
        .getCost(maps.network().findPid(source), maps.network().findPid(destination));
  }

  /** Returns maps from a small universe, so that any two share PIDs, prefixes and costs. */
  public static MapPair createRandomMaps(Random random) {
    List<String> names =
        IntStream.range(0, 9)
            .filter(index -> index == 0 || random.nextInt(6) > 0)
            .mapToObj(index -> "p" + index)
            .toList();
    List<List<Prefix>> prefixes = new ArrayList<>();
    names.forEach(_ -> prefixes.add(new ArrayList<>()));
    for (int index = 0; index < 24; index++) {
      int group = names.indexOf("p" + (random.nextInt(8) == 0 ? random.nextInt(9) : index % 9));
      if (group >= 0) {
        String text = index % 2 == 0 ? "10.%d.0.0/16" : "2001:db8:%d::/48";
        prefixes.get(group).add(Prefix.parse(text.formatted(index)));
      }
    }
    Collections.shuffle(prefixes.getFirst(), random);
    var network =
        new NetworkMap(
            IntStream.range(0, names.size())
                .mapToObj(group -> Pid.of(names.get(group), prefixes.get(group)))
                .toList());
    float[] values = {0, 0.1f, 3e-9f, 2e20f, random.nextFloat(), CostMatrix.UNDEFINED};
    int emptyRow = random.nextInt(12);
    CostMatrix.Editor costs = CostMatrix.createUndefined(names.size()).createEditor();
    costs.setCosts((source, _) ->
        source == emptyRow
            ? CostMatrix.UNDEFINED
            : random.nextInt(4) == 0 ? values[random.nextInt(values.length)] : 7);
    costs.setCost(0, 0, 1);
    return new MapPair(network, CostType.ROUTING_COST, costs.build());
  }

  /** Returns the bytes that this thread has allocated, a measure of work that needs no clock. */
  public static long getAllocatedBytes() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes();
  }
}
