package com.sowatch.protocol;

import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** The JSON form of records: snake_case keys, and endpoints as {@code "host:port"}. */
public final class RecordJson {
  private RecordJson() {}

  /** {@code endpointDeserializer} decides whether host names are accepted. */
  public static JsonMapper.Builder createMapperBuilder(
      ValueDeserializer<Endpoint> endpointDeserializer) {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
        .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .addModule(
            new SimpleModule()
                .addSerializer(Endpoint.class, ToStringSerializer.instance)
                .addDeserializer(Endpoint.class, endpointDeserializer));
  }
}
