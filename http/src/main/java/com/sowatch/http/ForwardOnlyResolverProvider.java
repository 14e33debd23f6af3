package com.sowatch.http;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/**
 * Skips reverse DNS lookups in the tasks of {@link HttpService}, and leaves all others alone. The
 * JDK's HTTPS server makes one for each client before the handshake, so a slow name server would
 * delay a connection by 5 s or more. It has no option.
 */
public final class ForwardOnlyResolverProvider extends InetAddressResolverProvider {
  private static final ScopedValue<Boolean> IS_FORWARD_ONLY = ScopedValue.newInstance();

  static void runWithoutReverseLookups(Runnable task) {
    ScopedValue.where(IS_FORWARD_ONLY, true).run(task);
  }

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        return configuration.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        if (IS_FORWARD_ONLY.isBound()) {
          // InetAddress.getHostName then returns the address as text.
          throw new UnknownHostException("reverse lookups are turned off");
        }
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "sowatch-forward-only";
  }
}
