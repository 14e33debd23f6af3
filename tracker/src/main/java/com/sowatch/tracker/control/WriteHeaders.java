package com.sowatch.tracker.control;

import static com.google.common.base.Preconditions.checkArgument;

import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;

/**
 * The two headers that every admin write needs. Without them, a request that a proxy has delayed
 * looks like a new one.
 *
 * @param base the number that the client got before it first sent the request
 */
public record WriteHeaders(String requestId, long base) {
  public static final String MISSING_CODE = "write_headers_required";

  /** Throws status 428 if a header is missing. {@code basePath} is where a client gets the base. */
  public static WriteHeaders fromCall(HttpCall call, String basePath) throws HttpError {
    String requestId = call.findRequestHeader(AdminClient.REQUEST_ID_HEADER);
    String baseText = call.findRequestHeader(AdminClient.BASE_REVISION_HEADER);
    if (requestId == null || baseText == null) {
      throw new HttpError(
              428,
              ("a write needs the headers %s (a new random id, such as a UUID) and %s (the number"
                      + " that GET %s returns); keep both if you retry it")
                  .formatted(
                      AdminClient.REQUEST_ID_HEADER, AdminClient.BASE_REVISION_HEADER, basePath))
          .withCode(MISSING_CODE);
    }
    checkArgument(
        requestId.matches("[\\w-]{1,64}"),
        "%s must have 1 to 64 letters, digits, hyphens or underscores",
        AdminClient.REQUEST_ID_HEADER);
    checkArgument(
        baseText.matches("\\d{1,18}"),
        "%s must be the number that GET %s returned",
        AdminClient.BASE_REVISION_HEADER,
        basePath);
    return new WriteHeaders(requestId, Long.parseLong(baseText));
  }
}
