package com.sowatch.tracker.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.function.IntFunction;

/**
 * Linux's system calls on x86-64 and ARM64, where every integer or pointer argument takes one
 * register. As in the kernel, a failure returns the negated {@code errno}. Thread-safe.
 */
@SuppressWarnings("restricted")
public final class Libc {
  public static final int EINTR = 4;
  public static final int EAGAIN = 11;
  public static final int EAFNOSUPPORT = 97;

  /** The C functions. Each gets five arguments, and ignores those that it does not declare. */
  public enum Function {
    SOCKET("socket"),
    BIND("bind"),
    GET_SOCKET_NAME("getsockname"),
    SET_SOCKET_OPTION("setsockopt"),
    GET_SOCKET_OPTION("getsockopt"),
    RECEIVE_MESSAGES("recvmmsg"),
    SEND_MESSAGES("sendmmsg"),
    POLL("poll"),
    CREATE_EVENT("eventfd"),
    READ_EVENT("eventfd_read"),
    WRITE_EVENT("eventfd_write"),
    GET_CPU("sched_getcpu"),
    GET_AFFINITY("sched_getaffinity"),
    SET_AFFINITY("sched_setaffinity"),
    NICE("nice"),
    CLOSE("close");

    @SuppressWarnings("ImmutableEnumChecker") // It has an address and no content.
    private final MemorySegment address;

    Function(String name) {
      address = Linker.nativeLinker().defaultLookup().findOrThrow(name);
    }
  }

  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, Collections.nCopies(5, JAVA_LONG).toArray(MemoryLayout[]::new)),
              Linker.Option.captureCallState("errno"));

  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private static final ThreadLocal<MemorySegment> CALL_STATE =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

  private Libc() {}

  public static int call(Function function, long first, long second, long third) {
    return call(function, first, second, third, 0, 0);
  }

  public static int call(
      Function function, long first, long second, long third, long fourth, long fifth) {
    MemorySegment state = CALL_STATE.get();
    try {
      int result =
          (int) CALL.invokeExact(function.address, state, first, second, third, fourth, fifth);
      return result == -1 ? -state.get(JAVA_INT, ERRNO_OFFSET) : result;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(function + " threw a checked exception", e);
    }
  }

  /** Returns {@code result} unless it is a failure. */
  public static int checkResult(int result, String operation) throws IOException {
    if (result < 0) {
      throw new IOException("cannot " + operation + ": " + describeError(-result));
    }
    return result;
  }

  /** Returns zeroed memory in the processor's byte order. It is freed with the buffer. */
  public static ByteBuffer allocate(int byteCount) {
    return ByteBuffer.allocateDirect(byteCount).order(ByteOrder.nativeOrder());
  }

  /** The caller keeps {@code buffer} reachable while the address is in use. */
  public static long getAddress(ByteBuffer buffer) {
    return MemorySegment.ofBuffer(buffer).address();
  }

  public static String describeError(int errno) {
    Linker linker = Linker.nativeLinker();
    MethodHandle strerror =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT));
    var describer = MethodHandleProxies.asInterfaceInstance(IntFunction.class, strerror);
    return ((MemorySegment) describer.apply(errno)).reinterpret(Long.MAX_VALUE).getString(0);
  }
}
