package com.sowatch.replication.raft;

import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;

/** Reaches the few members of JRaft's objects that have no public accessor. */
final class JraftInternals {
  private JraftInternals() {}

  static Object readField(Object target, String name) {
    try {
      return FieldUtils.readField(target, name, true);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read JRaft's " + name, e);
    }
  }

  static Object invokeMethod(Object target, String name, Object... arguments) {
    try {
      return MethodUtils.invokeMethod(target, true, name, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("JRaft's " + name + " failed", e);
    }
  }
}
