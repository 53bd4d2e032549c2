// Repair progress, and the planner's decisions with its reasons.

import { byID, bytes, keep, make, plural, span, whole } from "./dom.js";
import { rangeLink } from "./rangelink.js";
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

function decisionItem({ range, what, reason }) {
  const age = make("span.quiet");
  const heading = make("span", rangeLink(range, `Range ${range}`), `: ${what}`);
  return [
    make("li", heading, age, make("span.quiet", sentence(reason.text))),
    ({ age_ns }) => (age.textContent = `${span(age_ns / 1e9)} ago`),
  ];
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
  const keyOf = ({ range, what, began_ns }) => `${range} ${what} ${began_ns}`;
  keep(byID("decisions"), decisions, keyOf, decisionItem);
}
