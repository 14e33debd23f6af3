package com.sowatch.protocol;

/** How a viewer connects to an assignment's endpoint. */
public enum PathKind {
  /** Over TCP: to a server, to an unclassified peer, or from a viewer without UDP. */
  TCP,
  /** Over QUIC, at once. */
  DIRECT,
  /** Over QUIC, after the source has punched in answer to a {@link RendezvousNotice}. */
  RENDEZVOUS
}
