/** The piece protocol, as docs/pieces.md specifies it: the upload server of servers and peers. */
package com.sowatch.source.http;
