// Leadership over time: a lane for each member.

import { buttonsFor, stateOf } from "./buttons.js";
import { shown } from "./charts.js";
import { byID, keep, make } from "./dom.js";

function roleIn(moment, name) {
  if (moment.isBlank) return "unknown";
  if (moment.leader === name) return "leads";
  if (!moment.up?.includes(name)) return "away";
  return moment.leader ? "follows" : "leaderless";
}

// segments returns one bar for each period in which a member kept its role.
function segments(moments, name) {
  const along = at => (100 * (at - shown.from)) / (shown.to - shown.from);
  const starts = moments.filter(
    (moment, i) => i === 0 || roleIn(moment, name) !== roleIn(moments[i - 1], name),
  );
  return starts.map((moment, i) => {
    const segment = make(`i.${roleIn(moment, name)}`);
    segment.style.left = `${along(moment.at)}%`;
    segment.style.right = `${100 - along(starts[i + 1]?.at ?? shown.to)}%`;
    return segment;
  });
}

function describe(member, status, isStale) {
  const fate = { frozen: "frozen", dead: "killed" }[stateOf(member.addr)];
  if (isStale) return fate ?? (member.name === status.name ? "not answering" : "unknown");
  if (!member.up) return fate ?? "not answering";
  if (member.name === status.leader) return `leads term ${status.term}`;
  if (member.sick) return "its writes fail or are slow";
  // The JSON key "standing" is the member's disk state, and "current" means verified.
  if (member.standing !== "current") return "catching up, and does not vote";
  if (member.learner) return "has no vote";
  return status.leader ? "follows" : "answers";
}

function memberRow({ name }) {
  const [buttons, setTargets] = buttonsFor(`member ${name}`);
  const state = make("span.quiet");
  const lane = make("div.lane");
  return [
    make("div", make("div.row", make("b", name), state, buttons), lane),
    member => {
      state.textContent = member.doing;
      state.title = member.addr;
      lane.replaceChildren(...member.segments);
      setTargets([member.addr]);
    },
  ];
}

export function drawMembers({ status, moments, isStale }) {
  const members = (status.members ?? []).map(member => ({
    ...member,
    doing: describe(member, status, isStale),
    segments: segments(moments, member.name),
  }));
  keep(byID("members"), members, member => member.name, memberRow);
}
