/** What failure reports do to sources. */
package com.sowatch.core.reputation;
