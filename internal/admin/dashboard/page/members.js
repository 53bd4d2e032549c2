// Leadership over time: a lane for each member.

import { buttonsFor, stateOf } from "./buttons.js";
import { shown } from "./charts.js";
import { byID, keep, make, span } from "./dom.js";

const roleIn = (moment, name) => moment.leader === name ? "leads" : moment.up.includes(name) ? "follows" : "away";

function spells(moments, name) {
  const along = at => 100 * (at - shown.from) / (shown.to - shown.from);
  const starts = moments.filter((moment, i) => i === 0 || roleIn(moment, name) !== roleIn(moments[i - 1], name));
  return starts.map((moment, i) => {
    const spell = make(`i.${roleIn(moment, name)}`);
    spell.style.left = `${along(moment.at)}%`;
    spell.style.right = `${100 - along(starts[i + 1]?.at ?? shown.to)}%`;
    return spell;
  });
}

function describe(member, status) {
  if (!member.up) return { frozen: "frozen", dead: "killed" }[stateOf(member.addr)] ?? "not answering";
  if (member.name === status.leader) return `leads term ${status.term}`;
  return member.sick ? "its disk is sick" : member.standing === "current" ? "follows" : member.standing;
}

function memberRow({ name }) {
  const [buttons, aim] = buttonsFor(`member ${name}`), state = make("span.quiet"), lane = make("div.lane");
  return [make("div", make("div.row", make("b", name), state, buttons), lane), member => {
    state.textContent = member.doing;
    state.title = member.addr;
    lane.replaceChildren(...member.spells);
    aim([member.addr]);
  }];
}

export function drawMembers({ status, moments }) {
  const members = (status.members ?? []).map(member => ({ ...member, doing: describe(member, status), spells: spells(moments, member.name) }));
  keep(byID("members"), members, member => member.name, memberRow);
  const led = moments.filter(moment => moment.leader);
  const last = led.findLastIndex((moment, i) => i > 0 && moment.leader !== led[i - 1].leader);
  byID("handover").textContent = last < 0 ? "No change of leader in this time." :
    `${led[last].leader} took over from ${led[last - 1].leader} ${span(shown.to - led[last].at)} ago.`;
}
