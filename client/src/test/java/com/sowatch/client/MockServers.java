package com.sowatch.client;

import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.source.tls.SourceIdentity;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** The JDK's HTTPS servers on loopback, all with one key. */
public final class MockServers {
  private static final SourceIdentity IDENTITY = SourceIdentity.generate();
  public static final KeyFingerprint FINGERPRINT = IDENTITY.getFingerprint();

  private MockServers() {}

  public static HttpsServer createServer() throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forServer(IDENTITY.getPrivateKey(), IDENTITY.getCertificate())
                .sslProvider(SslProvider.JDK)
                .build();
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context.context()));
    return server;
  }
}
