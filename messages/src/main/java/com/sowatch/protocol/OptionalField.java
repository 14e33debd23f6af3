package com.sowatch.protocol;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/**
 * Marks a record component that the JSON form of a message may lack. It is then null, 0, false or
 * empty. Unlike Jackson's annotations, this adds no dependency to the portable modules.
 */
@Retention(RetentionPolicy.RUNTIME)
public @interface OptionalField {
  /** Whether that default value is left out when the message is written. */
  boolean omitsDefault() default false;
}
