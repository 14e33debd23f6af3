package com.sowatch.replication.internal;

import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;

/** Reaches the few members of JRaft's objects that have no public accessor. */
public final class JraftInternals {
  private JraftInternals() {}

  public static Object readField(Object target, String name) {
    try {
      return FieldUtils.readField(target, name, true);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read JRaft's " + name, e);
    }
  }

  public static void writeField(Object target, String name, Object value) {
    try {
      FieldUtils.writeField(target, name, value, true);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot write JRaft's " + name, e);
    }
  }

  public static Object invokeMethod(Object target, String name, Object... arguments) {
    try {
      return MethodUtils.invokeMethod(target, true, name, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("JRaft's " + name + " failed", e);
    }
  }
}
