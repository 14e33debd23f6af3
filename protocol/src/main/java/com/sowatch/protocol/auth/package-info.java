/** Keys, tokens, tickets, access passes and cookies. Every binary form is big-endian. */
package com.sowatch.protocol.auth;
