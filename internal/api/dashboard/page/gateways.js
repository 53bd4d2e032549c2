// The waits that gateways measure themselves, and the slowest of them.

import { byID, make, millis, plural, short } from "./dom.js";

const headings = ["slowest gateways", "p99", "median", "longest", "requests/s", "zone", "frontend"];

const rowOf = gateway =>
  make(
    "tr",
    make("th", gateway.name || "unnamed", make("small", gateway.source)),
    ...[
      millis(gateway.p99_wait_ms),
      millis(gateway.median_wait_ms),
      millis(gateway.longest_wait_ms),
      short(gateway.requests_per_s),
      gateway.zone,
      gateway.frontend,
    ].map(text => make("td", text)),
  );

function describe({ count, typical_p99_wait_ms, unanswered_frontends }) {
  const wait = typical_p99_wait_ms
    ? `The typical p99 wait is ${millis(typical_p99_wait_ms)}.`
    : "None has lately asked for a timestamp.";
  return [
    count
      ? `${plural(count, "gateway")}. ${wait}`
      : "No gateway reports. Those with PD's client or that of 0.2.0 never do.",
    unanswered_frontends && `Those of ${unanswered_frontends.join(", ")} are not known.`,
  ].join(" ");
}

// drawGateways takes undefined if nothing is known.
export function drawGateways(summary) {
  byID("fleet").textContent = summary ? describe(summary) : "The gateways are not known.";
  byID("slowest").hidden = !summary?.slowest.length;
  byID("slowest").replaceChildren(
    make("thead", make("tr", ...headings.map(heading => make("th.quiet", heading)))),
    make("tbody", ...(summary?.slowest ?? []).map(rowOf)),
  );
}
