/** The reference account service, which issues viewers' credentials and title descriptors. */
package com.sowatch.server.account;
