package com.sowatch.service.http;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/**
 * Turns off reverse DNS lookups in this JVM. The JDK's HTTPS server makes one for each client
 * before the handshake, so a slow name server would delay a connection by 5 s or more. It has no
 * option.
 */
public final class ForwardOnlyResolverProvider extends InetAddressResolverProvider {
  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        return configuration.builtinResolver().lookupByName(host, policy);
      }

      // InetAddress.getHostName then returns the address as text.
      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        throw new UnknownHostException("reverse lookups are turned off");
      }
    };
  }

  @Override
  public String name() {
    return "sowatch-forward-only";
  }
}
