package com.sowatch.tracker.crypto;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Collections;

/** Loads the system's Nettle library and binds its functions. */
@SuppressWarnings("restricted")
final class Nettle {
  private static final String LIBRARY_NAME = "libnettle.so.8";

  /** Before 3.8, GHASH used lookup tables, which are slow to build and not constant-time. */
  private static final int MIN_MINOR_VERSION = 8;

  private Nettle() {}

  /** Throws an {@link IllegalStateException} that says why the library cannot be used. */
  static void checkLibrary() {
    MethodHandle getMinorVersion = bindFunction("version_minor", FunctionDescriptor.of(JAVA_INT));
    int minorVersion;
    try {
      minorVersion = (int) getMinorVersion.invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException(LIBRARY_NAME + " failed to report its version", e);
    }
    if (minorVersion < MIN_MINOR_VERSION) {
      throw new IllegalStateException(
          "sowatch.nettle=true needs Nettle 3.%d or later, but %s has version 3.%d"
              .formatted(MIN_MINOR_VERSION, LIBRARY_NAME, minorVersion));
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
    MemorySegment function = loadLibrary(LIBRARY_NAME).findOrThrow("nettle_" + name);
    return Linker.nativeLinker()
        .downcallHandle(function, descriptor, Linker.Option.critical(false));
  }

  /** The system loads a library once, however often this is called. */
  static SymbolLookup loadLibrary(String libraryName) {
    try {
      return SymbolLookup.libraryLookup(libraryName, Arena.global());
    } catch (IllegalArgumentException | IllegalCallerException e) {
      throw new IllegalStateException(
          "sowatch.nettle=true needs %s, which failed to load: %s"
              .formatted(libraryName, e.getMessage()),
          e);
    }
  }
}
