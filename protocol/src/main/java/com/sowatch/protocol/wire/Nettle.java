package com.sowatch.protocol.wire;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Collections;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Loads the system's Nettle library and binds its functions. */
@SuppressWarnings("restricted")
final class Nettle {
  static final String LIBRARY_NAME = "libnettle.so.8";

  /** Before 3.8, GHASH used lookup tables, which are slow to build and not constant-time. */
  static final int MIN_MINOR_VERSION = 8;

  private static final @Nullable SymbolLookup LIBRARY = loadLibrary();

  private Nettle() {}

  static boolean isAvailable() {
    if (LIBRARY == null) {
      return false;
    }
    MethodHandle getMinorVersion = bindFunction("version_minor", FunctionDescriptor.of(JAVA_INT));
    try {
      return (int) getMinorVersion.invokeExact() >= MIN_MINOR_VERSION;
    } catch (Throwable e) {
      throw new IllegalStateException(LIBRARY_NAME + " failed to report its version", e);
    }
  }

  /** Binds a function that takes 64-bit integers or pointers, and returns nothing. */
  static MethodHandle bindProcedure(String name, int parameterCount) {
    return bindFunction(
        name,
        FunctionDescriptor.ofVoid(
            Collections.nCopies(parameterCount, JAVA_LONG).toArray(MemoryLayout[]::new)));
  }

  static MethodHandle bindFunction(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(
            Objects.requireNonNull(LIBRARY, LIBRARY_NAME).findOrThrow("nettle_" + name),
            descriptor,
            Linker.Option.critical(false));
  }

  private static @Nullable SymbolLookup loadLibrary() {
    try {
      return SymbolLookup.libraryLookup(LIBRARY_NAME, Arena.global());
    } catch (IllegalArgumentException | IllegalCallerException _) {
      return null; // It is not installed, or the JVM denies native access.
    }
  }
}
