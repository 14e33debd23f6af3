package com.sowatch.source.http;

import java.util.regex.Pattern;

/** The paths and header values that both ends of a piece request use. */
public final class PieceProtocol {
  /** A source closes a connection that has been without a request for this long. */
  public static final int IDLE_TIMEOUT_MS = 20_000;

  /** No slot is free. After any other error status, a viewer backs off. */
  public static final int BUSY_STATUS = 503;

  public static final int NOT_HELD_STATUS = 404;

  /** The body of a server's 410 for a title whose name may have a successor. */
  public static final String DELETED_MESSAGE = "the title is deleted";

  /** With a server's 404 and 410, the fields of its {@link TitleStatus}. */
  public static final String VERSION_HEADER = "Sowatch-Title-Version";

  public static final String AGE_HEADER = "Sowatch-Catalogue-Age";

  /** With those, the version of its {@link SubjectStates}. */
  public static final String REVOCATION_HEADER = "Sowatch-Revocation-Version";

  /** With a server's 404, {@link UploadAdmission#getLoadPercent}. */
  public static final String LOAD_HEADER = "Sowatch-Load-Percent";

  /**
   * In a request for a missing piece with a pass for viewer 0, and its 404. See {@link
   * AnnouncedAddresses}.
   */
  public static final String ADDRESS_HEADER = "Sowatch-Server-Address";

  public static final String TICKET_PREFIX = "Sowatch-Ticket ";
  public static final String PASS_PREFIX = "Sowatch-Pass ";

  /**
   * Group 1 is the title id; group 2 is the piece index, or else group 3 names the document. Groups
   * 4 and 5 are a ticket and a pass in the query, which spares a browser the preflight of a header.
   */
  static final Pattern PATH_PATTERN =
      Pattern.compile(
          "/v1/titles/([0-9]{1,7})/(?:pieces/([0-9]{1,7})|(manifest|tree|revocations))"
              + "(?:\\?(?:ticket=([\\w-]*)|pass=([\\w-]*)))?");

  private PieceProtocol() {}

  public static String formatPiecePath(int titleId, int piece) {
    return "/v1/titles/" + titleId + "/pieces/" + piece;
  }

  public static String formatManifestPath(int titleId) {
    return "/v1/titles/" + titleId + "/manifest";
  }

  public static String formatRevocationsPath(int titleId) {
    return "/v1/titles/" + titleId + "/revocations";
  }

  public static String formatTreePath(int titleId) {
    return "/v1/titles/" + titleId + "/tree";
  }
}
