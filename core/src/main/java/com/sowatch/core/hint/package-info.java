/** Hints, by which a shard asks for an exchange only when one would gain something. */
package com.sowatch.core.hint;
