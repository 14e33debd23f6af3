package com.sowatch.protocol.io;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.sowatch.protocol.OptionalField;
import java.util.List;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/** Lets Jackson read {@link OptionalField} beside its own annotations. */
public final class MessageAnnotations extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  @Override
  public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
    if (!member.hasAnnotation(OptionalField.class)) {
      return super.findSetterInfo(config, member);
    }
    Class<?> type = member.getRawType();
    return JsonSetter.Value.forValueNulls(
        type.isPrimitive() || type == List.class ? Nulls.AS_EMPTY : Nulls.SET);
  }

  @Override
  public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated member) {
    OptionalField field = member.getAnnotation(OptionalField.class);
    return field != null && field.omitsDefault()
        ? JsonInclude.Value.construct(JsonInclude.Include.NON_DEFAULT, null)
        : super.findPropertyInclusion(config, member);
  }
}
