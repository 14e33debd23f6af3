package com.sowatch.protocol.content;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.io.RecordJson;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;

/** The JSON of the account service's answers. Unknown fields are ignored. */
final class DocumentCodec {
  private static final JsonMapper MAPPER =
      RecordJson.createMapperBuilder(new EndpointDeserializer())
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .changeDefaultNullHandling(ignored -> JsonSetter.Value.forValueNulls(Nulls.FAIL))
          .addModule(
              new SimpleModule().addDeserializer(ServerAddress.class, new ServerDeserializer()))
          .build();

  private DocumentCodec() {}

  static byte[] encodeDocument(Object document) {
    return MAPPER.writeValueAsBytes(document);
  }

  /** {@code optionalKeys} are those of the {@code OptionalField}s of {@code type}. */
  static <T> T decodeDocument(byte[] json, Class<T> type, String... optionalKeys) {
    try {
      JsonNode tree = MAPPER.readValue(json, JsonNode.class);
      for (String key : optionalKeys) {
        if (tree instanceof ObjectNode object && !object.has(key)) {
          object.putNull(key);
        }
      }
      // Only the admin API's directory has this key.
      if (tree != null && tree.path("trackers") instanceof ObjectNode directory) {
        directory.putArray("dual_stack_endpoints");
      }
      T document = MAPPER.treeToValue(tree, type);
      if (document == null) {
        throw new IllegalArgumentException("malformed " + type.getSimpleName() + ": null");
      }
      return document;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "malformed " + type.getSimpleName() + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Returns the JSON of the object under {@code key} of a well-formed document, or null. */
  static byte @Nullable [] findObject(byte[] json, String key) {
    return MAPPER.readTree(json).path(key) instanceof ObjectNode object
        ? encodeDocument(object)
        : null;
  }

  private static final class EndpointDeserializer extends ValueDeserializer<Endpoint> {
    @Override
    public Endpoint deserialize(JsonParser parser, DeserializationContext context) {
      return Endpoint.parse(parser.getValueAsString(""));
    }
  }

  /** A server's key fingerprint is optional, unlike the fields that the mapper reads. */
  private static final class ServerDeserializer extends ValueDeserializer<ServerAddress> {
    @Override
    public ServerAddress deserialize(JsonParser parser, DeserializationContext context) {
      JsonNode server = context.readTree(parser);
      return new ServerAddress(
          context.readTreeAsValue(server.required("server_id"), long.class),
          Endpoint.parse(server.required("endpoint").asString()),
          context.readTreeAsValue(server.get("key_fingerprint"), KeyFingerprint.class));
    }
  }
}
