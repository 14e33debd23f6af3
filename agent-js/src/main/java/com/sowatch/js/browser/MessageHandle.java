package com.sowatch.js.browser;

import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TrackerMessage;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSProperty;

/** A decoded message, which waits in the page until its map version is stored. */
public final class MessageHandle {
  final TrackerMessage message;

  MessageHandle(TrackerMessage message) {
    this.message = message;
  }

  /** Returns the map version of the message's list, or an empty string if it has none. */
  @JSExport
  @JSProperty
  public String getMapVersion() {
    return message instanceof Reply reply && reply.list() != null
        ? Long.toString(reply.list().mapVersion())
        : "";
  }

  /** Returns the sources of the message's list. */
  @JSExport
  public String[] listSourceIds() {
    return message instanceof Reply reply && reply.list() != null
        ? reply.list().assignments().stream()
            .map(assignment -> Long.toString(assignment.sourceId()))
            .toArray(String[]::new)
        : new String[0];
  }
}
