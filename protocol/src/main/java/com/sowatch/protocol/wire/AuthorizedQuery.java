package com.sowatch.protocol.wire;

import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.auth.Credential;

/** A query whose sender has proved a server's {@code credential}. */
public record AuthorizedQuery(Credential credential, TitleStateQuery query)
    implements AuthenticRequest {}
