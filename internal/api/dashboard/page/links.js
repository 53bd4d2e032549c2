// Every frontend's round trip and loss to each member, and why leadership last moved.

import { byID, make, millis, percent, short, span } from "./dom.js";
import { sentence } from "./verdict.js";

function linkCell(frontend, member) {
  if (frontend.name === member) return make("td.quiet", "itself");
  const link = frontend.links.find(link => link.member === member);
  if (!link || link.state === "unknown") return make("td.quiet", "unknown");
  if (link.state === "silent") return make("td.bad", "no answer");
  const roundTrip = millis(Math.round(link.round_trip_ms * 100) / 100);
  const cell = make(
    link.state === "ok" ? "td" : "td.warn",
    roundTrip,
    make("small", `${percent(link.loss)} lost`),
  );
  if (link.state !== "ok") cell.append(make("b", link.state));
  cell.title = `${millis(link.usual_round_trip_ms)} at best`;
  return cell;
}

function note(frontend, seenBy) {
  if (!frontend.reporting) {
    return make("td.bad", `no report to ${seenBy} for ${span(frontend.heard_ago_ms / 1000)}`);
  }
  return make("td.quiet", frontend.via ? `also polls through ${frontend.via}` : "");
}

function explainLeadership({ last_leader_change: change, preferred_leader: preferred, seen_by }) {
  const sentences = [
    change
      ? `${change.to} took over from ${change.from} ${span(change.ago_s)} ago: ${change.reason}.`
      : `Member ${seen_by} has seen no change of leader since it started.`,
  ];
  if (preferred) sentences.push(`The preferred leader is ${preferred}.`);
  return sentences.join(" ");
}

export function drawLinks({ network, members, leader }) {
  const names = members.map(member => member.name);
  const headings = [
    "frontend",
    "timestamps/s",
    ...names.map(name => `to ${name}${name === leader ? ", which leads" : ""}`),
    "",
  ];
  const rows = network.frontends.map(frontend =>
    make(
      "tr",
      make("th", frontend.name, make("small", frontend.role)),
      frontend.reporting
        ? make("td", short(frontend.timestamps_per_s))
        : make("td.quiet", "unknown"),
      ...names.map(name => linkCell(frontend, name)),
      note(frontend, network.seen_by),
    ),
  );
  byID("links").replaceChildren(
    make("thead", make("tr", ...headings.map(heading => make("th.quiet", heading)))),
    make("tbody", ...rows),
  );
  byID("findings").replaceChildren(
    ...network.findings.map(finding => make("li", `${sentence(finding.text)}.`)),
  );
  byID("handover").textContent = explainLeadership(network);
}

// Old figures must not stay on the page as if they were current.
export function clearLinks() {
  byID("links").replaceChildren(make("caption.quiet", "The links are not known."));
  byID("findings").replaceChildren();
  byID("handover").textContent = "";
}
