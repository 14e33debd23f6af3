package com.sowatch.protocol.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.io.MessageAnnotations;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.io.Urls;
import java.net.URI;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * The JSON form of exchanges and replies, for HTTPS. A 64-bit integer is written as a string,
 * because many parsers would round a number. Decoders throw {@link IllegalArgumentException}.
 */
public final class ExchangeJson {
  /** The path to which an exchange without an access pass is posted. */
  public static final String PATH = "/v1/exchange";

  /** Followed by an access pass, it precedes {@link #PATH}. */
  public static final String PASS_PATH_PREFIX = "/passes/";

  /** Well above the largest legal message, even with indentation. */
  public static final int MAX_BYTES = 65_536;

  private static final JsonMapper MAPPER = createMapper();

  private ExchangeJson() {}

  /** Refuses a base URL at which the bearer credential would cross a network in the clear. */
  public static void checkUrl(URI url) {
    if (!ServiceRequests.isConfidential(url)) {
      throw new IllegalArgumentException(
          "exchange URL is "
              + Urls.formatOrigin(url)
              + "; expected https://HOST:PORT, or http on loopback");
    }
  }

  /** Returns the base URL that presents {@code pass}, or none, to the listener of {@code url}. */
  public static String resolveBaseUrl(URI url, @Nullable AccessPass pass) {
    return Urls.formatOrigin(url) + (pass == null ? "" : PASS_PATH_PREFIX + pass.toText());
  }

  public static byte[] encodeExchange(Exchange exchange) {
    return MAPPER.writeValueAsBytes(exchange);
  }

  public static Exchange decodeExchange(byte[] json) {
    Exchange exchange = decodeMessage(json, Exchange.class);
    if (exchange.offer() != null) {
      List<Holding> holdings = exchange.offer().update().holdings();
      Fields.checkHoldingsLength(holdings.stream().mapToInt(Holding::getEncodedLength).sum());
    }
    return exchange;
  }

  public static byte[] encodeReply(Reply reply) {
    return MAPPER.writeValueAsBytes(reply);
  }

  public static Reply decodeReply(byte[] json) {
    return decodeMessage(json, Reply.class);
  }

  private static <T> T decodeMessage(byte[] json, Class<T> type) {
    Arguments.checkRange("JSON length", json.length, 1, MAX_BYTES);
    T message;
    try {
      message = MAPPER.readValue(json, type);
    } catch (JacksonException e) {
      String problem =
          e.getCause() instanceof IllegalArgumentException cause
              ? cause.getMessage()
              : e.getOriginalMessage();
      throw new IllegalArgumentException("malformed " + type.getSimpleName() + ": " + problem, e);
    }
    if (message == null) {
      throw new IllegalArgumentException("malformed " + type.getSimpleName() + ": null");
    }
    return message;
  }

  private static JsonMapper createMapper() {
    SimpleModule module = new SimpleModule().addSerializer(long.class, ToStringSerializer.instance);
    addConversion(module, Endpoint.class, String.class, Endpoint::toString, Endpoint::parse);
    addConversion(
        module, Ticket.class, String.class, TicketText::formatTicket, TicketText::parseTicket);
    addConversion(
        module,
        KeyFingerprint.class,
        String.class,
        KeyFingerprint::toString,
        KeyFingerprint::parse);
    addConversion(module, RangeSet.class, int[].class, ExchangeJson::listBounds, RangeSet::of);
    JsonMapper.Builder builder =
        JsonMapper.builder()
            .annotationIntrospector(new MessageAnnotations())
            .addModule(module)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .changeDefaultPropertyInclusion(
                all -> all.withValueInclusion(JsonInclude.Include.NON_NULL))
            .changeDefaultNullHandling(
                ignored -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL));
    for (Class<?> optionalPart :
        List.of(
            Offer.class,
            Demand.class,
            Acknowledgement.class,
            SourceList.class,
            Refusal.class,
            Route.class)) {
      builder.withConfigOverride(
          optionalPart,
          override -> override.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.SET)));
    }
    return builder.build();
  }

  private static int[] listBounds(RangeSet set) {
    return IntStream.range(0, set.getRangeCount())
        .flatMap(index -> IntStream.of(set.getStart(index), set.getEnd(index)))
        .toArray();
  }

  /** Represents {@code type} by a value of {@code jsonType}. */
  private static <T, J> void addConversion(
      SimpleModule module,
      Class<T> type,
      Class<J> jsonType,
      Function<T, J> format,
      Function<J, T> parse) {
    module.addSerializer(
        type,
        new ValueSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator generator, SerializationContext context) {
            context.writeValue(generator, format.apply(value));
          }
        });
    module.addDeserializer(
        type,
        new ValueDeserializer<T>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context) {
            return parse.apply(context.readValue(parser, jsonType));
          }
        });
  }
}
