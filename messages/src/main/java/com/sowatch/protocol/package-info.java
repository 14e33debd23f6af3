/** Messages, their wire format, tokens, tickets and manifests. */
package com.sowatch.protocol;
