// The answer to "is my data safe?", in the words of `meridian status`.

import { byID, bytes, facts, make, millis, plural, short, whole } from "./dom.js";

const tones = { healthy: "good", degraded: "warn", impaired: "bad", unavailable: "bad" };

export const sentence = text => text.charAt(0).toUpperCase() + text.slice(1);

const withCode = text => text.split("`").map((part, i) => i % 2 ? make("code", part) : part);

function say(tone, headline, detail, warnings = []) {
  byID("verdict").className = `card all ${tone}`;
  // Screen readers speak each change, so leave alone what has not changed.
  if (byID("headline").textContent !== headline) byID("headline").textContent = headline;
  byID("survives").textContent = detail;
  byID("warned").replaceChildren(...withCode(warnings.length === 0 ? "No warnings." :
    `${plural(warnings.length, "warning")}: ${warnings.map(warning => warning.text).join("; ")}.`));
  byID("warnings").replaceChildren(...warnings.map(({ text, remedy }) =>
    make("li", ...withCode(`${sentence(text)}.`), make("span.quiet", ...withCode(`${sentence(remedy)}.`)))));
}

function survivable({ members, stores, rack }) {
  const losses = [members > 0 && plural(members, "member"), rack ? "any rack" : stores > 0 && plural(stores, "storage node")].filter(Boolean);
  return losses.length ? `can lose ${losses.join(" and ")}` : "can lose nothing more";
}

export function drawVerdict(overview, { moments }, scene) {
  const headline = sentence(overview.verdict) + (overview.leader && `: ${survivable(overview.survives)}`);
  say(tones[overview.verdict], headline, `${sentence(overview.summary)}.`, overview.warnings ?? []);
  const now = moments.at(-1) ?? { timestamps_per_s: 0, slowest_ms: 0 };
  const figures = { "timestamps/s": short(now.timestamps_per_s), "slowest wait": millis(now.slowest_ms), leader: overview.leader || "none" };
  if (scene?.nodes.length) Object.assign(figures, {
    "storage nodes up": `${whole(scene.nodes.filter(node => !node.silent).length)} of ${whole(scene.nodes.length)}`,
    ranges: whole(scene.ranges), data: bytes(scene.bytes),
  });
  byID("figures").replaceChildren(...facts(figures));
}

export function drawSilence(name = "") {
  say("bad", `Member ${name} is not answering`, "This page moves to another member as soon as it reaches one.");
}
