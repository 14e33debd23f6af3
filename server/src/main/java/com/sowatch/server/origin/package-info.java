/** Signs the URLs of origins, and reads titles from them. */
package com.sowatch.server.origin;
