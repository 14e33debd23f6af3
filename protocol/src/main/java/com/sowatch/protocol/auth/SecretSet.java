package com.sowatch.protocol.auth;

import com.sowatch.protocol.Arguments;
import java.io.IOException;
import java.io.StringReader;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Secrets by key id, one of them active. The text form is a properties file with the keys {@code
 * format}, {@code active} and {@code key.ID}; a file of several sets has each set's name in place
 * of {@code key}.
 */
record SecretSet(SortedMap<Integer, byte[]> secrets, int activeKeyId) {
  static final int MAX_KEY_ID = 65_535;
  static final int SECRET_BYTES = Hmac.OUTPUT_BYTES;
  private static final List<String> SINGLE_SET_NAMES = List.of("key");

  SecretSet {
    secrets.forEach((keyId, secret) -> {
      Arguments.checkRange("key id", keyId, 1, MAX_KEY_ID);
      Arguments.checkRange("length of key " + keyId, secret.length, SECRET_BYTES, SECRET_BYTES);
    });
    if (!secrets.containsKey(activeKeyId)) {
      throw new IllegalArgumentException(
          "active key id is " + activeKeyId + "; expected one of " + secrets.keySet());
    }
    secrets = Collections.unmodifiableSortedMap(secrets);
  }

  byte[] getSecret(int keyId) throws RejectedException {
    byte[] secret = secrets.get(keyId);
    if (secret == null) {
      throw new RejectedException(RejectionCause.UNKNOWN_KEY, "key id " + keyId + " is unknown");
    }
    return secret;
  }

  byte[] getActiveSecret() {
    return Objects.requireNonNull(secrets.get(activeKeyId));
  }

  /** Returns the set with the same ids whose secrets serve only the purpose {@code label}. */
  SecretSet deriveSet(String label) {
    SortedMap<Integer, byte[]> derived = new TreeMap<>(secrets);
    derived.replaceAll((keyId, secret) -> Hmac.deriveKey(secret, label));
    return new SecretSet(derived, activeKeyId);
  }

  String toText(String format) {
    return formatSets(format, SINGLE_SET_NAMES, List.of(this));
  }

  /** Writes sets that have the same active key. */
  static String formatSets(String format, List<String> setNames, List<SecretSet> sets) {
    StringBuilder text =
        new StringBuilder("format=" + format + "\nactive=" + sets.get(0).activeKeyId + "\n");
    for (int i = 0; i < sets.size(); i++) {
      for (Map.Entry<Integer, byte[]> entry : sets.get(i).secrets.entrySet()) {
        text.append(setNames.get(i) + "." + entry.getKey() + "=");
        text.append(TextForm.encodeBytes(entry.getValue())).append('\n');
      }
    }
    return text.toString();
  }

  static SecretSet parse(String text, String expectedFormat) {
    return parseSets(text, expectedFormat, SINGLE_SET_NAMES).get(0);
  }

  static List<SecretSet> parseSets(String text, String expectedFormat, List<String> setNames) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(text));
    } catch (IOException e) {
      throw new IllegalStateException("reading a string cannot fail", e);
    }
    String format = properties.getProperty("format", "missing").strip();
    if (!format.equals(expectedFormat)) {
      throw new IllegalArgumentException("format is " + format + "; expected " + expectedFormat);
    }
    Map<String, SortedMap<Integer, byte[]>> sets = new LinkedHashMap<>();
    setNames.forEach(setName -> sets.put(setName, new TreeMap<>()));
    for (String name : properties.stringPropertyNames()) {
      String[] parts = name.split("\\.", 2);
      SortedMap<Integer, byte[]> secrets = sets.get(parts[0]);
      if (secrets != null && parts.length == 2) {
        int keyId = parseKeyId("the suffix of " + parts[0] + ".", parts[1]);
        secrets.put(keyId, TextForm.decodeBytes(name, properties.getProperty(name).strip()));
      } else if (!name.equals("format") && !name.equals("active")) {
        // The name may be part of a secret that was wrapped onto a new line.
        throw new IllegalArgumentException(
            "a property is not format, active or " + String.join(".ID, ", setNames) + ".ID");
      }
    }
    int activeKeyId = parseKeyId("active", properties.getProperty("active", ""));
    return sets.values().stream().map(secrets -> new SecretSet(secrets, activeKeyId)).toList();
  }

  private static int parseKeyId(String name, String text) {
    if (!text.strip().matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException(name + " is not a key id from 1 to " + MAX_KEY_ID);
    }
    return Integer.parseInt(text.strip());
  }
}
