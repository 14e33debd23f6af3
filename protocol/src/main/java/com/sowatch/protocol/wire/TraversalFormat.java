package com.sowatch.protocol.wire;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.protocol.sbe.HintDecoder;
import com.sowatch.protocol.sbe.HintEncoder;
import com.sowatch.protocol.sbe.MessageHeaderDecoder;
import com.sowatch.protocol.sbe.MessageHeaderEncoder;
import com.sowatch.protocol.sbe.ProbeDecoder;
import com.sowatch.protocol.sbe.ProbeEncoder;
import com.sowatch.protocol.sbe.ReflectionDecoder;
import com.sowatch.protocol.sbe.ReflectionEncoder;
import com.sowatch.protocol.sbe.RelayNoticeDecoder;
import com.sowatch.protocol.sbe.RelayNoticeEncoder;
import com.sowatch.protocol.sbe.RendezvousNoticeDecoder;
import com.sowatch.protocol.sbe.RendezvousNoticeEncoder;
import com.sowatch.protocol.sbe.SignalDecoder;
import com.sowatch.protocol.sbe.SignalEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Converts between probes, reflections and notices, and their SBE form. Encoders return the number
 * of bytes written, and decoders null for another template. Not thread-safe.
 */
final class TraversalFormat {
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();

  int encodeProbe(Probe probe, MutableDirectBuffer buffer) {
    return new ProbeEncoder()
        .wrapAndApplyHeader(buffer, 0, headerEncoder)
        .probeId(probe.id())
        .isFilterTest(Fields.encodeBoolean(probe.isFilterTest()))
        .limit();
  }

  @Nullable Probe decodeProbe(DirectBuffer buffer) {
    if (Fields.readTemplateId(headerDecoder, buffer) != ProbeDecoder.TEMPLATE_ID) {
      return null;
    }
    var decoder = new ProbeDecoder().wrapAndApplyHeader(buffer, 0, headerDecoder);
    return new Probe(decoder.probeId(), Fields.decodeBoolean(decoder.isFilterTest()));
  }

  int encodeReflection(Reflection reflection, MutableDirectBuffer buffer) {
    var encoder =
        new ReflectionEncoder()
            .wrapAndApplyHeader(buffer, 0, headerEncoder)
            .probeId(reflection.probeId())
            .isUnsolicited(Fields.encodeBoolean(reflection.isUnsolicited()))
            .alternatePort(reflection.alternatePort());
    Fields.encodeEndpoint(encoder.observed(), reflection.observed());
    return encoder.limit();
  }

  int encodeNotice(Notice notice, MutableDirectBuffer buffer) {
    if (notice instanceof Signal signal) {
      return encodeSignal(signal, buffer);
    }
    return notice instanceof Hint hint
        ? encodeHint(hint, buffer)
        : encodeRendezvousNotice((RendezvousNotice) notice, buffer);
  }

  private int encodeSignal(Signal signal, MutableDirectBuffer buffer) {
    var encoder =
        new SignalEncoder()
            .wrapAndApplyHeader(buffer, 0, headerEncoder)
            .leaseId(signal.leaseId())
            .viewerId(signal.viewerId());
    Signal.LocalCandidate local = signal.localCandidate();
    Fields.encodeEndpoint(encoder.endpoint(), signal.endpoint());
    Fields.encodeEndpoint(
        encoder.localCandidate(),
        local == null
            ? new Endpoint(0, 0, 0)
            : new Endpoint(local.high(), local.low(), local.port()));
    Fields.encodeFingerprint(encoder.fingerprint(), signal.fingerprint());
    byte[] fragment = encodeAscii(signal.usernameFragment());
    byte[] password = encodeAscii(signal.password());
    return encoder
        .putUsernameFragment(fragment, 0, fragment.length)
        .putPassword(password, 0, password.length)
        .limit();
  }

  @Nullable Signal decodeSignal(DirectBuffer buffer) {
    if (Fields.readTemplateId(headerDecoder, buffer) != SignalDecoder.TEMPLATE_ID) {
      return null;
    }
    var decoder = new SignalDecoder().wrapAndApplyHeader(buffer, 0, headerDecoder);
    Endpoint local = Fields.decodeEndpoint(decoder.localCandidate());
    KeyFingerprint fingerprint = Fields.decodeFingerprint(decoder.fingerprint());
    if (fingerprint == null) {
      throw new IllegalArgumentException("the signal's fingerprint is all zeros");
    }
    byte[] fragment = new byte[decoder.usernameFragmentLength()];
    decoder.getUsernameFragment(fragment, 0, fragment.length);
    byte[] password = new byte[decoder.passwordLength()];
    decoder.getPassword(password, 0, password.length);
    return new Signal(
        decoder.leaseId(),
        decoder.viewerId(),
        Fields.decodeEndpoint(decoder.endpoint()),
        local.port() == 0
            ? null
            : new Signal.LocalCandidate(local.addressHigh(), local.addressLow(), local.port()),
        fingerprint,
        decodeAscii(fragment),
        decodeAscii(password));
  }

  /** A {@code Charset} would add 2 kB to the browser's bundle. {@link Signal} allows only ASCII. */
  private static byte[] encodeAscii(String text) {
    byte[] bytes = new byte[text.length()];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) text.charAt(i);
    }
    return bytes;
  }

  private static String decodeAscii(byte[] bytes) {
    var text = new StringBuilder(bytes.length);
    for (byte symbol : bytes) {
      text.append((char) Byte.toUnsignedInt(symbol));
    }
    return text.toString();
  }

  private int encodeHint(Hint hint, MutableDirectBuffer buffer) {
    return new HintEncoder()
        .wrapAndApplyHeader(buffer, 0, headerEncoder)
        .shardId(hint.shardId())
        .incarnation(hint.incarnation())
        .sequence(hint.sequence())
        .limit();
  }

  private int encodeRendezvousNotice(RendezvousNotice notice, MutableDirectBuffer buffer) {
    if (notice.relayTicket() != null) {
      return encodeRelayNotice(notice, notice.relayTicket(), buffer);
    }
    var encoder =
        new RendezvousNoticeEncoder()
            .wrapAndApplyHeader(buffer, 0, headerEncoder)
            .sourceIncarnation(notice.sourceIncarnation())
            .leaseId(notice.leaseId())
            .viewerId(notice.viewerId())
            .issuedMs(notice.issuedMs());
    Fields.encodeEndpoint(encoder.viewerEndpoint(), notice.endpoint());
    return encoder.limit();
  }

  /** Decodes a reflection or a notice. */
  @Nullable TrackerMessage decodeMessage(DirectBuffer buffer) {
    return switch (Fields.readTemplateId(headerDecoder, buffer)) {
      case ReflectionDecoder.TEMPLATE_ID -> decodeReflection(buffer);
      case RendezvousNoticeDecoder.TEMPLATE_ID -> decodeNotice(buffer);
      case HintDecoder.TEMPLATE_ID -> decodeHint(buffer);
      case RelayNoticeDecoder.TEMPLATE_ID -> decodeRelayNotice(buffer);
      case SignalDecoder.TEMPLATE_ID -> decodeSignal(buffer);
      default -> null;
    };
  }

  private Hint decodeHint(DirectBuffer buffer) {
    var decoder = new HintDecoder().wrapAndApplyHeader(buffer, 0, headerDecoder);
    return new Hint(decoder.shardId(), decoder.incarnation(), decoder.sequence());
  }

  private Reflection decodeReflection(DirectBuffer buffer) {
    var decoder = new ReflectionDecoder().wrapAndApplyHeader(buffer, 0, headerDecoder);
    return new Reflection(
        decoder.probeId(),
        Fields.decodeEndpoint(decoder.observed()),
        Fields.decodeBoolean(decoder.isUnsolicited()),
        decoder.alternatePort());
  }

  private RendezvousNotice decodeNotice(DirectBuffer buffer) {
    var decoder = new RendezvousNoticeDecoder().wrapAndApplyHeader(buffer, 0, headerDecoder);
    return new RendezvousNotice(
        decoder.sourceIncarnation(),
        decoder.leaseId(),
        decoder.viewerId(),
        decoder.issuedMs(),
        Fields.decodeEndpoint(decoder.viewerEndpoint()));
  }

  private int encodeRelayNotice(
      RendezvousNotice notice, Ticket ticket, MutableDirectBuffer buffer) {
    var encoder =
        new RelayNoticeEncoder()
            .wrapAndApplyHeader(buffer, 0, headerEncoder)
            .sourceIncarnation(notice.sourceIncarnation())
            .leaseId(notice.leaseId())
            .viewerId(notice.viewerId())
            .issuedMs(notice.issuedMs())
            .firstCell((short) ticket.window().firstCell())
            .cellCount((short) ticket.window().cellCount());
    Fields.encodeEndpoint(encoder.relayEndpoint(), notice.endpoint());
    Fields.encodeTicket(encoder.ticket(), ticket);
    return encoder.limit();
  }

  private RendezvousNotice decodeRelayNotice(DirectBuffer buffer) {
    var decoder = new RelayNoticeDecoder().wrapAndApplyHeader(buffer, 0, headerDecoder);
    return new RendezvousNotice(
        decoder.sourceIncarnation(),
        decoder.leaseId(),
        decoder.viewerId(),
        decoder.issuedMs(),
        Fields.decodeEndpoint(decoder.relayEndpoint()),
        Fields.decodeTicket(decoder.ticket(), decoder.firstCell(), decoder.cellCount()));
  }
}
