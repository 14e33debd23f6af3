package com.sowatch.service;

import com.sowatch.protocol.Endpoint;
import java.net.InetSocketAddress;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** The JSON form of records: snake_case keys, and socket addresses as {@code "host:port"}. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .addModule(
              new SimpleModule()
                  .addSerializer(Endpoint.class, new EndpointSerializer())
                  .addDeserializer(Endpoint.class, new EndpointDeserializer()))
          .build();

  private Json() {}

  public static byte[] toBytes(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static String toText(Object value) {
    return MAPPER.writeValueAsString(value);
  }

  public static String toPrettyText(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
  }

  /** Describes a parsing or binding failure, in the words of the record's own check if any. */
  public static String describeError(JacksonException error) {
    return error.getCause() instanceof IllegalArgumentException cause
        ? String.valueOf(cause.getMessage())
        : error.getOriginalMessage();
  }

  private static final class EndpointSerializer extends ValueSerializer<Endpoint> {
    @Override
    public void serialize(Endpoint value, JsonGenerator generator, SerializationContext context) {
      generator.writeString(value.toString());
    }
  }

  private static final class EndpointDeserializer extends ValueDeserializer<Endpoint> {
    @Override
    public Endpoint deserialize(JsonParser parser, DeserializationContext context) {
      // Jackson returns every socket address unresolved.
      InetSocketAddress parsed = context.readValue(parser, InetSocketAddress.class);
      var address = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
      if (address.isUnresolved()) {
        return context.reportInputMismatch(this, "cannot resolve %s", address.getHostString());
      }
      return Endpoint.fromSocketAddress(address);
    }
  }
}
