package com.sowatch.alto.service;

import static com.sowatch.alto.TestMaps.createRandomMaps;
import static com.sowatch.alto.TestMaps.formatBody;
import static com.sowatch.alto.TestMaps.loadExample;
import static com.sowatch.alto.TestMaps.openText;
import static com.sowatch.alto.TestMaps.parseJson;
import static com.sowatch.alto.TestMaps.patchMaps;
import static com.sowatch.alto.TestMaps.readMaps;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.SourceMaps;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateStreamTest {
  private static final UpstreamResources RFC =
      createResources("my-network-map", "my-routingcost-map");
  private static final UpstreamResources OWN = createResources("network-map", "cost-map");

  private static UpstreamResources createResources(String networkId, String costId) {
    return new UpstreamResources(networkId, URI.create("n"), costId, URI.create("c"), null);
  }

  private static void readAllMaps(UpdateStreamClient client, List<SourceMaps> received)
      throws IOException {
    for (SourceMaps maps = client.readNextMaps(); maps != null; maps = client.readNextMaps()) {
      received.add(maps);
    }
  }

  private static String formatStream(UpdateStream stream, List<MapPair> versions)
      throws IOException {
    return formatBody(output -> {
      stream.writeOpening(output);
      for (int index = 0; index < versions.size(); index++) {
        stream.writeUpdates(new AltoService(versions.get(index), index, "t" + index), output);
        stream.writeKeepAlive(output);
      }
    });
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void rfcStreamYieldsOnlyConsistentPairs(String lineEnd) throws IOException {
    String stream = loadExample("sse-stream.txt").replace("\n", lineEnd);
    List<SourceMaps> received = new ArrayList<>();

    readAllMaps(new UpdateStreamClient(RFC, SourceMaps.EMPTY, openText(stream)), received);

    assertThat(received)
        .hasSize(3)
        .endsWith(
            readMaps(
                loadExample("sse-final-networkmap.json"), loadExample("sse-final-costmap.json")));
  }

  @Test
  void rfcStreamAsPrintedIsRejected() throws IOException {
    var input = openText(loadExample("sse-stream-as-printed.txt"));

    assertThatThrownBy(new UpdateStreamClient(RFC, SourceMaps.EMPTY, input)::readNextMaps)
        .isInstanceOf(AltoException.class);
  }

  @Property(tries = 300, seed = "1")
  void streamCutAtAnyByteYieldsAPrefixOfTheVersions(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<MapPair> versions =
        List.of(createRandomMaps(random), createRandomMaps(random), createRandomMaps(random));
    var server = new UpdateStream(UpdateStreamClient.createRequest(OWN, SourceMaps.EMPTY));
    String stream = formatStream(server, versions);
    String cutStream = stream.substring(0, random.nextInt(stream.length()));
    List<SourceMaps> complete = new ArrayList<>();
    List<SourceMaps> partial = new ArrayList<>();

    readAllMaps(new UpdateStreamClient(OWN, SourceMaps.EMPTY, openText(stream)), complete);
    try {
      readAllMaps(new UpdateStreamClient(OWN, SourceMaps.EMPTY, openText(cutStream)), partial);
    } catch (EOFException e) {
      assertThat(cutStream).doesNotEndWith("\n\n");
    }

    assertThat(complete).extracting(SourceMaps::maps).isEqualTo(versions);
    assertThat(partial).isEqualTo(complete.subList(0, partial.size()));
  }

  @Test
  void streamOwesTheMapsWhoseTagsWereNotQuoted() throws IOException {
    List<MapPair> versions = List.of(createRandomMaps(new Random(1)));
    var base = new SourceMaps(versions.getFirst(), "{}", "{}");
    String stream =
        formatStream(new UpdateStream(UpdateStreamClient.createRequest(OWN, base)), versions);
    var client = new UpdateStreamClient(OWN, base, openText(stream));

    assertThat(client.hasConsistentMaps()).isFalse();
    readAllMaps(client, new ArrayList<>());
    assertThat(client.hasConsistentMaps()).isTrue();
  }

  @Test
  void currentTagsSkipTheFullMapsAndOptOutSkipsPatches() throws IOException {
    Random random = new Random(1);
    List<MapPair> versions = List.of(createRandomMaps(random), createRandomMaps(random));
    AltoService first = new AltoService(versions.getFirst(), 0, "t0");
    SourceMaps base = readMaps(formatBody(first.getNetworkMap()), formatBody(first.getCostMap()));
    String optOut = "{'add':{'c':{'resource-id':'cost-map','incremental-changes':false}}}";

    String resumed =
        formatStream(new UpdateStream(UpdateStreamClient.createRequest(OWN, base)), versions);

    assertThat(resumed).doesNotContain("alto-networkmap").doesNotContain("alto-costmap");
    assertThat(new UpdateStreamClient(OWN, base, openText(resumed)).readNextMaps().maps())
        .isEqualTo(versions.getLast());
    assertThat(formatStream(new UpdateStream(parseJson(optOut)), versions).lines())
        .filteredOn(line -> line.startsWith("event:"))
        .containsExactly(
            "event: application/alto-updatestreamcontrol+json",
            "event: application/alto-costmap+json,c",
            "event: application/alto-costmap+json,c");
  }

  @Test
  void unknownResourceIsRejected() {
    assertThatThrownBy(() -> new UpdateStream(parseJson("{'add':{'x':{'resource-id':'y'}}}")))
        .hasMessageContaining("add/x/resource-id: 'y'");
  }

  @Test
  void onlyTagsThatIdentifyTheFollowedContentAreQuoted() throws IOException {
    SourceMaps first =
        readMaps(loadExample("sse-final-networkmap.json"), loadExample("sse-final-costmap.json"));
    SourceMaps published = FollowedMaps.markMaps(first, SourceMaps.EMPTY, "s");
    String tagPath = "/add/my-routingcost-map/tag";

    assertThat(FollowedMaps.selectResumeBase(first, "s")).isEqualTo(SourceMaps.EMPTY);
    assertThat(FollowedMaps.selectResumeBase(published, "s")).isEqualTo(published);
    assertThat(UpdateStreamClient.createRequest(RFC, published).at(tagPath).isString()).isTrue();
    for (int cost = 20; cost < 23; cost++) {
      SourceMaps sameTag = patchMaps(first, null, "{'cost-map':{'PID1':{'PID1':" + cost + "}}}");
      published = FollowedMaps.markMaps(sameTag, published, "s");
      assertThat(UpdateStreamClient.createRequest(RFC, published).at(tagPath).isString()).isFalse();
    }
  }

  @Test
  void olderVersionOfAnUpstreamClusterIsRejected() throws IOException {
    MapPair maps = createRandomMaps(new Random(1));
    String network = formatBody(new AltoService(maps, 0, "").getNetworkMap());
    SourceMaps newer = readMaps(network, formatBody(new AltoService(maps, 5, "b").getCostMap()));
    SourceMaps older = readMaps(network, formatBody(new AltoService(maps, 4, "a").getCostMap()));
    SourceMaps published = FollowedMaps.markMaps(newer, SourceMaps.EMPTY, "s");

    assertThatThrownBy(() -> FollowedMaps.markMaps(older, published, "s"))
        .hasMessageContaining("'4' is older");
    assertThat(FollowedMaps.markMaps(older, published, "new").maps()).isEqualTo(maps);
  }

  @Test
  void tagOfAnotherResourceIsNotQuoted() {
    String meta = "{\"vtag\":{\"resource-id\":\"other\",\"tag\":\"1\"}}";

    assertThat(
            UpdateStreamClient.createRequest(RFC, new SourceMaps(MapPair.EMPTY, meta, meta))
                .toString())
        .doesNotContain("\"tag\"");
  }

  @Test
  void networkChangeWithoutANewTagPreventsResumption() throws IOException {
    var service = new AltoService(createRandomMaps(new Random(1)), 1, "a");
    SourceMaps first =
        readMaps(formatBody(service.getNetworkMap()), formatBody(service.getCostMap()));
    SourceMaps patched =
        patchMaps(first, "{'network-map':{'new':{'ipv6':['2001:db8:7::/61']}}}", null);
    SourceMaps published = FollowedMaps.markMaps(first, SourceMaps.EMPTY, "s");

    for (int i = 0; i < 2; i++) {
      published = FollowedMaps.markMaps(patched, published, "s");
      assertThat(FollowedMaps.selectResumeBase(published, "s")).isEqualTo(SourceMaps.EMPTY);
    }
  }
}
