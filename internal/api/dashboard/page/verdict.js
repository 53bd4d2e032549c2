// The answer to "is my data safe?", in the words of `meridian status`.

import { byID, bytes, facts, make, millis, plural, short, span, whole } from "./dom.js";
import { setZones } from "./racks.js";

const tones = {
  healthy: "good",
  degraded: "warn",
  unknown: "bad",
  impaired: "bad",
  unavailable: "bad",
};

export const sentence = text => text.charAt(0).toUpperCase() + text.slice(1);

const withCode = text => text.split("`").map((part, i) => (i % 2 ? make("code", part) : part));

function say(tone, headline, detail, warnings = []) {
  byID("verdict").className = `card all ${tone}`;
  // Screen readers announce every write, so write the headline only if it has changed.
  if (byID("headline").textContent !== headline) byID("headline").textContent = headline;
  byID("survives").textContent = detail;
  const texts = warnings.map(warning => warning.text).join("; ");
  byID("warned").replaceChildren(
    ...withCode(
      warnings.length === 0
        ? "No warnings."
        : `${plural(warnings.length, "warning")}: ${texts}.`,
    ),
  );
  byID("warnings").replaceChildren(
    ...warnings.map(({ text, remedy }) =>
      make(
        "li",
        ...withCode(`${sentence(text)}.`),
        make("span.quiet", ...withCode(`${sentence(remedy)}.`)),
      ),
    ),
  );
}

// Members and storage nodes fail independently. A spare member says nothing about storage, so the
// headline names both.
function survivable({ survives, keys, census }) {
  const members = survives.members > 0 ? plural(survives.members, "member") : "";
  const stores = survives.stores > 0 ? plural(survives.stores, "storage node") : "";
  if (keys === "unavailable")
    return `${plural(census.unavailable, "range")} cannot be read or written`;
  if (census?.stores === 0) return members ? `can lose ${members}` : "cannot lose a member";
  if (keys === "unknown") return "no evidence that all keys are served";
  if (!survives.stores_known) return "not yet known what it can lose";
  if (members && stores) return `can lose ${members} and ${stores}`;
  if (members) return `cannot lose a storage node, but can lose ${members}`;
  return stores ? `cannot lose a member, but can lose ${stores}` : "can lose nothing more";
}

function details({ summary, survives, census, zones = [] }) {
  const sentences = [`${sentence(summary)}.`];
  const needed = zones.filter(zone => zone.loss === "unsurvivable").map(zone => zone.name);
  if (survives.zone) sentences.push("It can lose any one zone.");
  if (needed.length > 0) sentences.push(`It cannot lose zone ${needed.join(" or ")}.`);
  if (survives.rack) {
    sentences.push(
      `It can lose any rack that holds at most ${plural(survives.members, "member")}.`,
    );
  }
  if (census?.ranges) {
    sentences.push(`The evidence is up to about ${span(census.evidence_age_ms / 1000)} old.`);
  }
  return sentences.join(" ");
}

// Frontends time only the requests that they answer, so they cannot know the waits of an outage.
function slowestWait({ slowest_ms, quiet_ms }) {
  if (slowest_ms != null) return millis(slowest_ms);
  return quiet_ms ? `unknown: no answer for ${span(quiet_ms / 1000)}` : "unknown";
}

export function drawVerdict(overview, { moments }, scene) {
  const headline = sentence(overview.verdict) + (overview.leader && `: ${survivable(overview)}`);
  say(tones[overview.verdict], headline, details(overview), overview.warnings ?? []);
  setZones(overview.zones);
  const now = moments.at(-1) ?? {};
  const isRateKnown = moments.length > 0 && overview.timestamps !== "unknown";
  const figures = {
    "timestamps/s": isRateKnown ? short(now.timestamps_per_s) : "unknown",
    "slowest wait in a frontend": slowestWait(now),
    leader: overview.leader || (overview.timestamps === "unknown" ? "unknown" : "none"),
  };
  const { census } = overview;
  const heard = scene?.nodes.filter(node => !node.silent);
  if (census && scene?.nodes.length)
    Object.assign(figures, {
      "storage nodes heard": `${whole(heard.length)} of ${whole(scene.nodes.length)}`,
      "ranges served": `${whole(census.served)} of ${whole(census.ranges)}`,
      data: bytes(scene.bytes),
    });
  byID("figures").replaceChildren(...facts(figures));
}

// An old verdict must not stay on the page as if it were current.
function sayUnknown(headline, detail) {
  say("bad", headline, detail);
  setZones();
  byID("warned").textContent = "The warnings are not known.";
  byID("figures").replaceChildren();
}

export function drawMemberSilent(name = "") {
  sayUnknown(
    `Member ${name} is not answering`,
    "This page moves to another member as soon as it reaches one.",
  );
}

export function drawNoVerdict() {
  sayUnknown("Unknown", "The member that serves this page gave no verdict in time.");
}
