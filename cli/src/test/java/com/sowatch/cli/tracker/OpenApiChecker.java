package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import com.sowatch.admin.AdminClient;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Sends requests, and checks them and their replies against docs/openapi.yaml. It is stricter than
 * the file: an object may have no undocumented member, and a documented one must occur somewhere.
 */
final class OpenApiChecker {
  private static final String JSON = "application/json";
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private final JsonNode document = new YAMLMapper().readTree(Path.of("../docs/openapi.yaml"));
  private final SchemaRegistry registry =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private final Set<String> uncalledOperations = new TreeSet<>();
  private final Set<String> unseenMembers = new TreeSet<>();
  final List<String> problems = new ArrayList<>();

  OpenApiChecker() {
    document
        .get("paths")
        .forEachEntry((path, item) ->
            item.forEachEntry((method, operation) -> {
              if (operation.has("responses")) {
                uncalledOperations.add(method.toUpperCase(Locale.ROOT) + " " + path);
              }
            }));
    document
        .at("/components/schemas")
        .forEachEntry((name, schema) -> {
          schema
              .path("properties")
              .propertyNames()
              .forEach(member -> unseenMembers.add(name + "." + member));
          closeObjects(schema);
        });
  }

  Set<String> getUncalledOperations() {
    return uncalledOperations;
  }

  /** Returns the members of named schemas that were in no request and no reply. */
  Set<String> getUnseenMembers() {
    return unseenMembers;
  }

  List<String> listEnumValues(String schema, String member) {
    return document
        .at("/components/schemas/" + schema + "/properties/" + member + "/enum")
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  /** {@code request} is a method and a target below {@code baseUrl}. Returns the reply's body. */
  byte[] sendRequest(
      String baseUrl, String credential, String request, byte[] body, int expectedStatus)
      throws IOException, InterruptedException {
    String[] words = request.split(" ");
    URI target = URI.create(words[1]);
    String path =
        document.get("paths").propertyNames().stream()
            .filter(template -> target.getPath().matches(template.replaceAll("\\{\\w+}", "[^/]+")))
            .findFirst()
            .orElseThrow();
    JsonNode operation = document.get("paths").get(path).get(words[0].toLowerCase(Locale.ROOT));
    uncalledOperations.remove(words[0] + " " + path);
    checkQuery(request, target, operation);
    if (body.length > 0 && operation.at("/requestBody/content").has(JSON)) {
      checkBody(request, operation.at("/requestBody/content"), JSON, body);
    }
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(baseUrl + target))
            .header("Authorization", "Bearer " + credential)
            .method(words[0], HttpRequest.BodyPublishers.ofByteArray(body));
    if (operation.path("parameters").toString().contains("BaseRevision")) {
      if (!request.contains("dry_run=true")) {
        checkHeadersAreRequired(request, builder);
      }
      String basePath = path.matches("/v1/(recovery|founding)") ? path : "/v1";
      byte[] base =
          sendRequest(baseUrl, credential, "GET " + basePath + "/revision", new byte[0], 200);
      builder
          .header(AdminClient.REQUEST_ID_HEADER, AdminClient.createRequestId())
          .header(AdminClient.BASE_REVISION_HEADER, new String(base, UTF_8));
    } else if (!words[0].equals("GET")
        && !operation.has("x-access")
        && !path.equals("/v1/exchange")
        && !path.equals("/v1/policy/relayed")) { // Its body has the revision that orders it.
      problems.add(request + ": an operator's write has no headers");
    }
    HttpResponse<byte[]> response =
        HTTP.send(builder.build(), HttpResponse.BodyHandlers.ofByteArray());
    assertThat(response.statusCode())
        .as("%s: %s", request, new String(response.body(), UTF_8))
        .isEqualTo(expectedStatus);
    JsonNode content =
        expectedStatus == 200
            ? operation.at("/responses/200/content")
            : document.at("/components/responses/Error/content");
    checkBody(
        request,
        content,
        response.headers().firstValue("Content-Type").orElseThrow().split(";", -1)[0],
        response.body());
    return response.body();
  }

  private void checkHeadersAreRequired(String request, HttpRequest.Builder builder)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        HTTP.send(builder.build(), HttpResponse.BodyHandlers.ofByteArray());
    assertThat(response.statusCode()).as("%s without headers", request).isEqualTo(428);
    assertThat(Json.MAPPER.readTree(response.body()).path("code").asString())
        .isEqualTo("write_headers_required");
    checkBody(request, document.at("/components/responses/Error/content"), JSON, response.body());
  }

  private void checkQuery(String request, URI target, JsonNode operation) {
    for (String pair : target.getQuery() == null ? new String[0] : target.getQuery().split("&")) {
      if (operation
          .path("parameters")
          .valueStream()
          .noneMatch(parameter -> pair.startsWith(parameter.path("name").asString("") + "="))) {
        problems.add(request + ": the parameter " + pair + " is undocumented");
      }
    }
  }

  private void checkBody(String request, JsonNode content, String mediaType, byte[] body) {
    if (!content.has(mediaType)) {
      problems.add(request + ": the media type " + mediaType + " is undocumented");
    } else if (mediaType.equals(JSON)) {
      ObjectNode schema = (ObjectNode) content.get(JSON).get("schema").deepCopy();
      JsonNode value = Json.MAPPER.readTree(body);
      recordMembers(schema, value);
      closeObjects(schema);
      schema.set("components", document.get("components"));
      registry
          .getSchema(schema)
          .validate(value)
          .forEach(error -> problems.add(request + ": " + error));
      checkNumbers(request, value);
    }
  }

  private void checkNumbers(String request, JsonNode value) {
    if (value.isIntegralNumber() && Math.abs(value.asDouble()) >= 0x1p53) {
      problems.add(request + ": JavaScript would round " + value);
    }
    value.values().forEach(child -> checkNumbers(request, child));
  }

  private void recordMembers(JsonNode schema, JsonNode value) {
    String reference = schema.path("$ref").asString("");
    JsonNode resolved = reference.isEmpty() ? schema : document.at(reference.substring(1));
    resolved.path("oneOf").values().forEach(choice -> recordMembers(choice, value));
    if (value.isArray()) {
      value.values().forEach(element -> recordMembers(resolved.path("items"), element));
    }
    value.forEachEntry((member, child) -> {
      unseenMembers.remove(reference.substring(reference.lastIndexOf('/') + 1) + "." + member);
      recordMembers(
          resolved.path("properties").has(member)
              ? resolved.path("properties").get(member)
              : resolved.path("additionalProperties"),
          child);
    });
  }

  private static void closeObjects(JsonNode node) {
    node.values().forEach(OpenApiChecker::closeObjects);
    if (node instanceof ObjectNode schema
        && schema.path("type").toString().contains("\"object\"")
        && !schema.has("additionalProperties")) {
      schema.put("additionalProperties", false);
    }
  }
}
