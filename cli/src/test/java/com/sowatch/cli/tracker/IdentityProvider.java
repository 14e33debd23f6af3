package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** An identity provider on loopback: it signs tokens, and serves its JWKS. */
final class IdentityProvider implements AutoCloseable {
  private static final String ISSUER = "https://login.example.com/";

  final JWK firstKey = generateKey();
  volatile List<JWK> publishedKeys = List.of(firstKey);
  volatile boolean isDown;
  volatile int downStatus = 503;

  /** If set, the JSON that replaces that of {@link #publishedKeys}. */
  volatile String document;

  /** The client's port of each request. */
  final List<Integer> clientPorts = new CopyOnWriteArrayList<>();

  /** Requests from these ports get no response. */
  volatile List<Integer> silentPorts = List.of();

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  IdentityProvider() throws IOException, JOSEException {
    server.createContext(
        "/jwks",
        exchange -> {
          clientPorts.add(exchange.getRemoteAddress().getPort());
          if (silentPorts.contains(exchange.getRemoteAddress().getPort())) {
            return;
          }
          exchange.sendResponseHeaders(isDown ? downStatus : 200, 0);
          String body = document == null ? new JWKSet(publishedKeys).toString() : document;
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
  }

  static JWK generateKey() throws JOSEException {
    return new RSAKeyGenerator(2_048).keyID(UUID.randomUUID().toString()).generate();
  }

  /** Returns the account service's section. Further keys may follow, indented by two spaces. */
  String formatConfig() {
    return """
    login:
      jwks_url: http://127.0.0.1:%d/jwks
      issuer: %s
      audience: sowatch
    """
        .formatted(server.getAddress().getPort(), ISSUER);
  }

  static JWTClaimsSet.Builder createClaims(String subject) {
    return new JWTClaimsSet.Builder()
        .issuer(ISSUER)
        .audience("sowatch")
        .subject(subject)
        .claim("exp", Instant.now().getEpochSecond() + 600)
        .claim("sowatch_titles", List.of("film"));
  }

  String issueToken(String subject) {
    return issueToken(subject, _ -> {});
  }

  String issueToken(String subject, Consumer<JWTClaimsSet.Builder> change) {
    JWTClaimsSet.Builder claims = createClaims(subject);
    change.accept(claims);
    return signToken(claims, firstKey, JWSAlgorithm.RS256);
  }

  String issueExpiredToken(String subject, int ageSeconds) {
    return issueToken(
        subject, claims -> claims.claim("exp", Instant.now().getEpochSecond() - ageSeconds));
  }

  static String signToken(JWTClaimsSet.Builder claims, JWK key, JWSAlgorithm algorithm) {
    return signToken(claims, key, new JWSHeader.Builder(algorithm));
  }

  static String signToken(JWTClaimsSet.Builder claims, JWK key, JWSHeader.Builder header) {
    var token = new SignedJWT(header.keyID(key.getKeyID()).build(), claims.build());
    try {
      token.sign(
          new DefaultJWSSignerFactory().createJWSSigner(key, token.getHeader().getAlgorithm()));
    } catch (JOSEException e) {
      throw new IllegalArgumentException(e);
    }
    return token.serialize();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
