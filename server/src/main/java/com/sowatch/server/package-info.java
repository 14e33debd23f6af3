/** The piece server and the reference account service. */
package com.sowatch.server;
