package com.sowatch.lab.bytes;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * One non-blocking queue of a Linux TUN device, which lasts until the process ends. It accepts
 * offloaded checksums and segmentation, so a burst of TCP segments costs one read and one write.
 */
@SuppressWarnings("restricted") // The JDK has no ioctl.
final class TunQueue {
  /** Each packet follows a {@code virtio_net_hdr}, which describes its offloads. */
  static final int HEADER_BYTES = 10;

  // From fcntl.h, if.h and if_tun.h.
  private static final int O_RDWR_NONBLOCK_CLOEXEC = 0x80802;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final short IFF_TUN_MULTI_QUEUE_NO_PI_VNET_HDR = 0x5101;
  private static final long TUNSETIFF = 0x400454ca;
  private static final long TUNSETOFFLOAD = 0x400454d0;
  private static final long TUN_F_CSUM_TSO4 = 0x3;

  private static final MethodHandle OPEN =
      findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle IOCTL =
      findFunction(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle READ =
      findFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
  private static final MethodHandle WRITE =
      findFunction("write", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));

  private final MemorySegment buffer = Arena.ofAuto().allocate(HEADER_BYTES + 65_536);
  private final int descriptor;

  /**
   * Adds a queue to the device {@code name}, which is created if absent. Each flow uses one queue.
   */
  TunQueue(String name) throws IOException {
    boolean isCreated;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
      request.setString(0, name);
      request.set(ValueLayout.JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_MULTI_QUEUE_NO_PI_VNET_HDR);
      descriptor =
          (int) OPEN.invokeExact(arena.allocateFrom("/dev/net/tun"), O_RDWR_NONBLOCK_CLOEXEC);
      isCreated =
          (int) IOCTL.invokeExact(descriptor, TUNSETIFF, request.address()) == 0
              && (int) IOCTL.invokeExact(descriptor, TUNSETOFFLOAD, TUN_F_CSUM_TSO4) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    if (!isCreated) {
      throw new IOException(
          "cannot add delay: the kernel has no netem, and /dev/net/tun is not usable");
    }
  }

  /** Returns the next packet with its header, or null if none is waiting. */
  byte @Nullable [] readPacket() {
    long byteCount = transferBytes(READ, buffer.byteSize());
    return byteCount <= 0 ? null : buffer.asSlice(0, byteCount).toArray(ValueLayout.JAVA_BYTE);
  }

  /** A packet that the kernel refuses is lost, as on any link. */
  void writePacket(byte[] packet) {
    buffer.copyFrom(MemorySegment.ofArray(packet));
    var _ = transferBytes(WRITE, packet.length);
  }

  private long transferBytes(MethodHandle function, long byteCount) {
    try {
      return (long) function.invokeExact(descriptor, buffer, byteCount);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
