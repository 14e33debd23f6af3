/** Members: their sessions, holdings and offers. */
package com.sowatch.core.member;
