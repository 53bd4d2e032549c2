// Repair progress, and the planner's decisions with its reasons.

import { byID, bytes, make, plural, span, whole } from "./dom.js";
import { sentence } from "./verdict.js";

function headline(progress, unreported) {
  if (progress.no_majority)
    return `${plural(progress.no_majority, "range")} with most replicas out of touch`;
  const left = progress.time_left_ns ? `, ${span(progress.time_left_ns / 1e9)} at this rate` : "";
  if (progress.degraded && progress.bytes_left && progress.moves)
    return `${plural(progress.degraded, "range")} to repair${left}`;
  if (progress.degraded) return `${plural(progress.degraded, "range")} short of a replica`;
  if (progress.moves) return `${plural(progress.moves, "move")} under way`;
  return unreported ? `${plural(unreported, "range")} not reported yet` : "Nothing is moving";
}

function describeCopies(progress, why) {
  if (!progress.copies) return why ? `${sentence(why)}.` : "Nothing is being copied.";
  const left = progress.bytes_left ? `, ${bytes(progress.bytes_left)} to go` : "";
  return `${whole(progress.copies)} copying at ${bytes(progress.bytes_per_s)}/s${left}.`;
}

export function drawPlanning({ progress, unreported, why, decisions }, moments) {
  byID("repair").textContent = headline(progress, unreported);
  byID("copying").textContent = describeCopies(progress, why);
  // The bar measures a repair against its largest backlog since the backlog was last empty.
  const since = moments.findLastIndex(moment => moment.to_repair === 0);
  const worst = Math.max(
    1,
    progress.degraded,
    ...moments.slice(since + 1).map(moment => moment.to_repair ?? 0),
  );
  byID("progress").value = Math.max(
    0,
    1 - (progress.degraded + progress.no_majority + unreported) / worst,
  );
  byID("decisions").className = "known";
  byID("decisions").replaceChildren(
    ...decisions.map(({ range, what, reason, age_ns }) =>
      make(
        "li",
        make("span", `Range ${range}: ${what}`),
        make("span.quiet", `${span(age_ns / 1e9)} ago`),
        make("span.quiet", sentence(reason.text)),
      ),
    ),
  );
}
