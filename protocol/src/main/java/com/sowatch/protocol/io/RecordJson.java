package com.sowatch.protocol.io;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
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
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * The JSON form of records: snake_case keys, and endpoints as {@code "host:port"}. An integer that
 * jq and JavaScript would round is written as a string. A field that usually holds one, such as a
 * peer id, also has a {@code JsonFormat} annotation, so that its type never varies.
 */
public final class RecordJson {
  private RecordJson() {}

  /** {@code endpointDeserializer} decides whether host names are accepted. */
  public static JsonMapper.Builder createMapperBuilder(
      ValueDeserializer<Endpoint> endpointDeserializer) {
    return JsonMapper.builder()
        .annotationIntrospector(new MessageAnnotations())
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
        .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .addModule(
            new SimpleModule()
                .addSerializer(long.class, new ExactLongSerializer())
                .addSerializer(Long.class, new ExactLongSerializer())
                .addSerializer(KeyFingerprint.class, ToStringSerializer.instance)
                .addDeserializer(KeyFingerprint.class, new FingerprintDeserializer())
                .addSerializer(Endpoint.class, ToStringSerializer.instance)
                .addDeserializer(Endpoint.class, endpointDeserializer));
  }

  private static final class FingerprintDeserializer extends ValueDeserializer<KeyFingerprint> {
    @Override
    public KeyFingerprint deserialize(JsonParser parser, DeserializationContext context) {
      try {
        return KeyFingerprint.parse(context.readValue(parser, String.class));
      } catch (IllegalArgumentException e) {
        throw context.instantiationException(KeyFingerprint.class, e);
      }
    }
  }

  private static final class ExactLongSerializer extends ValueSerializer<Long> {
    private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      return property != null
              && property.findPropertyFormat(context.getConfig(), Long.class).getShape()
                  == JsonFormat.Shape.STRING
          ? ToStringSerializer.instance
          : this;
    }

    @Override
    public void serialize(Long value, JsonGenerator generator, SerializationContext context) {
      if (value >= -MAX_SAFE_INTEGER && value <= MAX_SAFE_INTEGER) {
        generator.writeNumber(value);
      } else {
        generator.writeString(value.toString());
      }
    }
  }
}
