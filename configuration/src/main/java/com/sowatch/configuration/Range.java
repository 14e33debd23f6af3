package com.sowatch.configuration;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The inclusive bounds of a number, of a duration in seconds, or of each element of a list. A
 * component without this annotation has the bounds of its {@link RecordBinder}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Range {
  double DEFAULT_MAX = 1_000_000;

  double min() default 0;

  double max() default DEFAULT_MAX;
}
