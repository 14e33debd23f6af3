package com.sowatch.protocol.wire;

import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.TitleStatePage;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.sbe.MessageHeaderDecoder;
import com.sowatch.protocol.sbe.MessageHeaderEncoder;
import com.sowatch.protocol.sbe.TitleStatePageDecoder;
import com.sowatch.protocol.sbe.TitleStatePageEncoder;
import com.sowatch.protocol.sbe.TitleStateQueryDecoder;
import com.sowatch.protocol.sbe.TitleStateQueryEncoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** As {@link TraversalFormat}, for the queries and pages of title states. Not thread-safe. */
final class TitleStateFormat {
  /** A query is padded to this length, so that a full page is allowed. */
  static final int MIN_QUERY_BYTES = Datagrams.MAX_BYTES / Datagrams.MAX_AMPLIFICATION + 1;

  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();

  int encodeQuery(TitleStateQuery query, MutableDirectBuffer buffer) {
    return new TitleStateQueryEncoder()
        .wrapAndApplyHeader(buffer, 0, headerEncoder)
        .queryId(query.id())
        .afterRevision(query.afterRevision())
        .afterTitleId(query.afterTitleId())
        .limit();
  }

  @Nullable TitleStateQuery decodeQuery(DirectBuffer buffer) {
    if (Fields.readTemplateId(headerDecoder, buffer) != TitleStateQueryDecoder.TEMPLATE_ID) {
      return null;
    }
    var decoder = new TitleStateQueryDecoder().wrapAndApplyHeader(buffer, 0, headerDecoder);
    return new TitleStateQuery(decoder.queryId(), decoder.afterRevision(), decoder.afterTitleId());
  }

  int encodePage(TitleStatePage page, MutableDirectBuffer buffer) {
    var encoder =
        new TitleStatePageEncoder()
            .wrapAndApplyHeader(buffer, 0, headerEncoder)
            .queryId(page.nextQuery().id())
            .endRevision(page.nextQuery().afterRevision())
            .endTitleId(page.nextQuery().afterTitleId())
            .isLast(Fields.encodeBoolean(page.isLast()))
            .isStale(Fields.encodeBoolean(page.isStale()));
    var group = encoder.statesCount(page.states().size());
    for (TitleState state : page.states()) {
      group
          .next()
          .titleId(state.titleId())
          .recordVersion(state.version())
          .isAvailable(Fields.encodeBoolean(state.isAvailable()));
    }
    return encoder.limit();
  }

  @Nullable TitleStatePage decodePage(DirectBuffer buffer) {
    if (Fields.readTemplateId(headerDecoder, buffer) != TitleStatePageDecoder.TEMPLATE_ID) {
      return null;
    }
    var decoder = new TitleStatePageDecoder().wrapAndApplyHeader(buffer, 0, headerDecoder);
    List<TitleState> states = new ArrayList<>();
    for (var state : decoder.states()) {
      states.add(
          new TitleState(
              state.titleId(), state.recordVersion(), Fields.decodeBoolean(state.isAvailable())));
    }
    return new TitleStatePage(
        new TitleStateQuery(decoder.queryId(), decoder.endRevision(), decoder.endTitleId()),
        Fields.decodeBoolean(decoder.isLast()),
        Fields.decodeBoolean(decoder.isStale()),
        states);
  }
}
