package com.sowatch.alto.service;

import com.google.common.primitives.Floats;
import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostFunction;
import com.sowatch.alto.CostMatrix;
import com.sowatch.alto.json.JsonFields;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * The closed interval that a request's "constraints" allow. Bounds are rounded like stored costs,
 * so "eq 0.1" matches the cost that is served as 0.1.
 */
record CostConstraints(float minCost, float maxCost) {
  private static final Pattern PATTERN = Pattern.compile("(gt|lt|ge|le|eq)\\s+([-+.\\deE]{1,100})");

  static CostConstraints fromRequest(JsonNode request) {
    float minCost = Float.NEGATIVE_INFINITY;
    float maxCost = Float.POSITIVE_INFINITY;
    for (String text : JsonFields.findStrings(request, "constraints")) {
      Matcher matcher = PATTERN.matcher(text);
      Float bound = matcher.matches() ? Floats.tryParse(matcher.group(2)) : null;
      if (bound == null) {
        throw AltoException.forFieldValue(
            "constraints", text, "is not gt, lt, ge, le or eq followed by a number");
      }
      String operator = matcher.group(1);
      if (!operator.startsWith("l")) {
        minCost = Math.max(minCost, operator.equals("gt") ? Math.nextUp(bound) : bound);
      }
      if (!operator.startsWith("g")) {
        maxCost = Math.min(maxCost, operator.equals("lt") ? Math.nextDown(bound) : bound);
      }
    }
    return new CostConstraints(minCost, maxCost);
  }

  CostFunction filterCosts(CostFunction costs) {
    return (source, destination) -> {
      float cost = costs.getCost(source, destination);
      return cost >= minCost && cost <= maxCost ? cost : CostMatrix.UNDEFINED;
    };
  }
}
