// Repair progress, and the planner's decisions in its own words.

import { byID, bytes, make, plural, span, whole } from "./dom.js";
import { sentence } from "./verdict.js";

function headline(progress) {
  if (progress.no_majority) return `${plural(progress.no_majority, "range")} without a majority`;
  const left = progress.copies ? `, ${span(progress.time_left_ns / 1e9)} left` : "";
  if (progress.degraded && progress.bytes_left && progress.moves) return `${plural(progress.degraded, "range")} to repair${left}`;
  if (progress.degraded) return `${plural(progress.degraded, "range")} short of a replica`;
  return progress.moves ? `${plural(progress.moves, "move")} under way` : "Nothing needs to move";
}

export function drawPlanning({ progress, why, decisions }, moments) {
  byID("repair").textContent = headline(progress);
  byID("copying").textContent = progress.copies ?
    `${whole(progress.copies)} copying at ${bytes(progress.bytes_per_s)}/s${progress.bytes_left ? `, ${bytes(progress.bytes_left)} to go` : ""}.` :
    why ? `${sentence(why)}.` : "Nothing is being copied.";
  // A repair is measured against the most that there has been to do since there was last nothing.
  const since = moments.findLastIndex(moment => moment.to_repair === 0);
  const worst = Math.max(1, progress.degraded, ...moments.slice(since + 1).map(moment => moment.to_repair ?? 0));
  byID("progress").value = 1 - progress.degraded / worst;
  byID("decisions").className = "known";
  byID("decisions").replaceChildren(...decisions.map(({ range, what, reason, age_ns }) => make("li",
    make("span", `Range ${range}: ${what}`), make("span.quiet", `${span(age_ns / 1e9)} ago`), make("span.quiet", sentence(reason.text)))));
}
