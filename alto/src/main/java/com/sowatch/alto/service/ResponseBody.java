package com.sowatch.alto.service;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import tools.jackson.databind.JsonNode;

/** The body of the response to a request that has been validated. */
@FunctionalInterface
public interface ResponseBody {
  void writeTo(OutputStream output) throws IOException;

  static ResponseBody fromJson(JsonNode document) {
    return output -> output.write((document + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
