package com.sowatch.alto.service;

import static com.sowatch.alto.TestMaps.formatBody;
import static com.sowatch.alto.TestMaps.loadExample;
import static com.sowatch.alto.TestMaps.parseJson;
import static com.sowatch.alto.TestMaps.readMaps;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sowatch.alto.Address;
import com.sowatch.alto.AltoException;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.opendaylight.alto.core.northbound.api.utils.rfc7285.RFC7285IRD;
import org.opendaylight.alto.core.northbound.api.utils.rfc7285.RFC7285JSONMapper;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class AltoServiceTest {
  private static final String COST_TYPE =
      "'cost-type':{'cost-mode':'numerical','cost-metric':'routingcost'}";
  private static final Address CLIENT = Address.parse("client", "198.51.100.200");
  private static final URI DIRECTORY_URI = URI.create("http://tracker.example/alto/directory");

  private AltoService service;

  @BeforeEach
  void createService() throws IOException {
    var maps =
        readMaps(loadExample("sse-final-networkmap.json"), loadExample("sse-final-costmap.json"));
    service = new AltoService(maps.maps(), 7, "7-a");
  }

  private static JsonNode getMember(ResponseBody body, String name) throws IOException {
    return parseJson(formatBody(body)).get(name);
  }

  @Test
  void fullMapsEqualTheirInput() throws IOException {
    assertThat(getMember(service.getNetworkMap(), "network-map"))
        .isEqualTo(parseJson(loadExample("sse-final-networkmap.json")).get("network-map"));
    assertThat(getMember(service.getCostMap(), "cost-map"))
        .isEqualTo(parseJson(loadExample("sse-final-costmap.json")).get("cost-map"));
    assertThat(getMember(service.getCostMap(), "meta").at("/dependent-vtags/0"))
        .isEqualTo(getMember(service.getNetworkMap(), "meta").get("vtag"));
  }

  @Test
  void networkFilterSelectsPidsAndAddressTypes() throws IOException {
    JsonNode rfcRequest = parseJson(loadExample("filtered-networkmap-request.json"));

    assertThat(getMember(service.filterNetworkMap(rfcRequest), "network-map").propertyNames())
        .containsExactly("PID1", "PID2");
    assertThat(
            getMember(
                service.filterNetworkMap(parseJson("{'pids':[],'address-types':['ipv6']}")),
                "network-map"))
        .isEqualTo(parseJson("{'PID1':{},'PID2':{},'PID3':{'ipv6':['::/0']}}"));
    assertThat(getMember(service.filterNetworkMap(parseJson("{'pids':['x']}")), "network-map"))
        .isEmpty();
  }

  @Test
  void costFilterAppliesPidsAndConstraints() throws IOException {
    JsonNode rfcRequest = parseJson(loadExample("filtered-costmap-request.json"));
    JsonNode constrained = parseJson("{" + COST_TYPE + ",'constraints':['gt 3','le 9']}");

    assertThat(getMember(service.filterCostMap(rfcRequest), "cost-map"))
        .isEqualTo(parseJson("{'PID1':{'PID1':1,'PID2':3,'PID3':7}}"));
    assertThat(getMember(service.filterCostMap(constrained), "cost-map"))
        .isEqualTo(parseJson("{'PID1':{'PID3':7},'PID2':{'PID3':9},'PID3':{'PID2':8}}"));
  }

  @Test
  void rfcEndpointCostRequestGivesItsResponse() throws IOException {
    String network =
        "{'network-map':{'a':{'ipv4':['192.0.2.0/24']},'b':{'ipv4':['198.51.100.0/24']},"
            + "'c':{'ipv4':['0.0.0.0/0']}}}";
    String costs = "{'meta':{" + COST_TYPE + "},'cost-map':{'a':{'a':0.5,'b':5,'c':10}}}";
    JsonNode request = parseJson(loadExample("endpointcost-request.json"));

    ResponseBody response =
        new AltoService(readMaps(network, costs).maps(), 1, "1").findEndpointCosts(request, CLIENT);

    assertThat(parseJson(formatBody(response)))
        .isEqualTo(parseJson(loadExample("endpointcost-response.json")));
  }

  @Test
  void absentSourcesMeanTheClient() throws IOException {
    JsonNode request = parseJson("{" + COST_TYPE + ",'endpoints':{'dsts':['ipv6:2001:db8::1']}}");

    assertThat(getMember(service.findEndpointCosts(request, CLIENT), "endpoint-cost-map"))
        .isEqualTo(parseJson("{'ipv4:198.51.100.200':{'ipv6:2001:db8::1':9}}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {}                                                                  | E_MISSING_FIELD       | cost-type
          {'cost-type':1}                                                     | E_INVALID_FIELD_TYPE  | cost-type
          {'cost-type':{'cost-mode':'numerical'}}                             | E_MISSING_FIELD       | cost-type/cost-metric
          {'cost-type':{'cost-mode':'numerical','cost-metric':'hopcount'}}    | E_INVALID_FIELD_VALUE | cost-type/cost-metric
          {TYPE,'constraints':['ne 1']}                                       | E_INVALID_FIELD_VALUE | constraints
          {TYPE,'endpoints':{}}                                               | E_INVALID_FIELD_VALUE | endpoints
          {TYPE,'endpoints':{'srcs':'ipv4:192.0.2.1'}}                        | E_INVALID_FIELD_TYPE  | endpoints/srcs
          {TYPE,'endpoints':{'srcs':[1]}}                                     | E_INVALID_FIELD_VALUE | endpoints/srcs
          {TYPE,'endpoints':{'dsts':['192.0.2.1']}}                           | E_INVALID_FIELD_VALUE | endpoints/dsts
          {TYPE,'endpoints':{'dsts':['ipv6:192.0.2.1']}}                      | E_INVALID_FIELD_VALUE | endpoints/dsts
          {TYPE                                                               | E_SYNTAX              | ``
          """)
  void invalidRequestGivesTheStandardError(String request, String code, String field)
      throws IOException {
    AltoException error =
        catchThrowableOfType(
            AltoException.class,
            () -> service.findEndpointCosts(parseJson(request.replace("TYPE", COST_TYPE)), CLIENT));

    JsonNode meta = getMember(AltoService.formatError(error), "meta");
    assertThat(meta.get("code").asString()).isEqualTo(code);
    assertThat(meta.path("field").asString("")).isEqualTo(field);
  }

  @Test
  void openDaylightParsesMapsAndEndpointResponses() throws Exception {
    RFC7285JSONMapper mapper = new RFC7285JSONMapper();
    JsonNode propertyRequest =
        parseJson("{'properties':['network-map.pid'],'endpoints':['ipv4:203.0.113.1']}");
    JsonNode costRequest = parseJson("{" + COST_TYPE + ",'endpoints':{'dsts':['ipv4:192.0.2.1']}}");

    var network = mapper.asNetworkMap(formatBody(service.getNetworkMap()));
    var costs = mapper.asCostMap(formatBody(service.getCostMap()));
    var properties =
        mapper.asPropertyResponse(formatBody(service.findEndpointProperties(propertyRequest)));
    var endpointCosts =
        mapper.asCostResponse(formatBody(service.findEndpointCosts(costRequest, CLIENT)));

    assertThat(network.map.get("PID3").ipv6).containsExactly("::/0");
    assertThat(costs.map.get("PID2")).containsEntry("PID1", 12);
    assertThat(costs.meta.netmap_tags.getFirst().tag).isEqualTo(network.meta.vtag.tag);
    assertThat(properties.answer.get("ipv4:203.0.113.1"))
        .isEqualTo(Map.of("network-map.pid", "PID1"));
    assertThat(endpointCosts.answer.get("ipv4:198.51.100.200")).containsEntry("ipv4:192.0.2.1", 12);
  }

  /**
   * OpenDaylight's entry class is an inner class, which Jackson cannot instantiate as a map value,
   * so it fails on every directory with a resource. The test supplies the instances.
   */
  @Test
  void openDaylightParsesTheDirectoryEntryByEntry() throws Exception {
    RFC7285JSONMapper mapper = new RFC7285JSONMapper();
    var document = (ObjectNode) parseJson(formatBody(service.getDirectory(DIRECTORY_URI)));
    var resources = (ObjectNode) document.remove("resources");
    resources.remove("updates"); // RFC 8895 is later than this parser.

    RFC7285IRD directory = mapper.asIRD(document.toString());
    for (var resource : resources.properties()) {
      RFC7285IRD.Entry entry = directory.new Entry();
      entry.capabilities = directory.new Capability();
      var reader = new ObjectMapper().setDefaultMergeable(true).readerForUpdating(entry);
      directory.resources.put(resource.getKey(), reader.readValue(resource.getValue().toString()));
    }

    assertThatThrownBy(() -> mapper.asIRD("{\"resources\":{\"any\":{}}}"))
        .hasMessageContaining("non-static inner class");
    assertThat(directory.resources).hasSize(6);
    assertThat(directory.resources.get(directory.meta.defaultAltoNetworkMap).mediaType)
        .isEqualTo("application/alto-networkmap+json");
    RFC7285IRD.Entry costMap = directory.resources.get("cost-map");
    assertThat(costMap.uses).containsExactly("network-map");
    assertThat(directory.meta.costTypes.get(costMap.capabilities.costTypeNames.getFirst()).metric)
        .isEqualTo("routingcost");
    assertThat(directory.resources.get("endpoint-cost").capabilities.costConstraints).isTrue();
  }

  @Test
  void upstreamResourcesAreFoundInRfcAndOwnDirectories() throws IOException {
    var rfc = UpstreamResources.fromDirectory(DIRECTORY_URI, parseJson(loadExample("ird.json")));
    var streaming =
        UpstreamResources.fromDirectory(
            DIRECTORY_URI, parseJson(loadExample("ird-update-stream-fragment.json")));
    var own =
        UpstreamResources.fromDirectory(
            DIRECTORY_URI, parseJson(formatBody(service.getDirectory(DIRECTORY_URI))));

    assertThat(rfc.costUri()).hasPath("/costmap/num/routingcost");
    assertThat(rfc.updateStreamUri()).isNull();
    assertThat(streaming.costId()).isEqualTo("my-routingcost-map");
    assertThat(streaming.updateStreamUri()).hasPath("/updates/costs");
    assertThat(own.updateStreamUri()).hasPath("/alto/updates");
  }

  /** The examples of RFC 3986 section 5.4. */
  @ParameterizedTest
  @CsvSource({
    "?y,http://a/b/c/d;p?y",
    "'',http://a/b/c/d;p?q",
    "../../../g,http://a/g",
    "g;x,http://a/b/c/g;x",
    "/./g,http://a/g"
  })
  void upstreamUrisResolveByRfc3986(String reference, URI expected) throws IOException {
    String directory =
        """
        {"resources": {"n": {"uri": "%s", "media-type": "application/alto-networkmap+json"},
                       "c": {"uri": "c", "media-type": "application/alto-costmap+json"}}}\
        """;

    var resources =
        UpstreamResources.fromDirectory(
            URI.create("http://a/b/c/d;p?q"), parseJson(directory.formatted(reference)));

    assertThat(resources.networkUri()).isEqualTo(expected);
  }
}
