package com.sowatch.protocol.wire;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** Pairs the constants of an enum with the schema's codes of the same name. */
final class EnumMapping<V extends Enum<V>, C extends Enum<C>> {
  private final Map<V, C> codes;
  private final Map<C, V> values;

  EnumMapping(Class<V> valueType, Class<C> codeType) {
    codes = new EnumMap<>(valueType);
    values = new EnumMap<>(codeType);
    for (V value : valueType.getEnumConstants()) {
      C code = Enum.valueOf(codeType, value.name());
      codes.put(value, code);
      values.put(code, value);
    }
  }

  C encodeValue(V value) {
    return Objects.requireNonNull(codes.get(value));
  }

  V decodeValue(C code) {
    V value = values.get(code);
    if (value == null) {
      throw new IllegalArgumentException(code.getDeclaringClass().getSimpleName() + " is null");
    }
    return value;
  }
}
