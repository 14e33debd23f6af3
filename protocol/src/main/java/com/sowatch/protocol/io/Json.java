package com.sowatch.protocol.io;

import com.sowatch.protocol.Endpoint;
import java.net.InetSocketAddress;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.json.JsonMapper;

/** The {@link RecordJson} form for configuration and the admin API, which resolves host names. */
public final class Json {
  public static final JsonMapper MAPPER =
      RecordJson.createMapperBuilder(new EndpointDeserializer()).build();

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
