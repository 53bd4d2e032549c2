// The map of zones, racks and storage nodes.

import { buttonsFor } from "./buttons.js";
import { byID, bytes, facts, fetchJSON, keep, make, percent, plural, short, whole } from "./dom.js";
import { rangeLink } from "./rangelink.js";
import { heatColour } from "./theme.js";

// With more nodes than this, tiles have no text. Clicking one shows its details below the map.
const mostLabelled = 18;

let nodes = [];
// zones are those of the latest verdict.
let zones = [];
// chosen is the node whose details are shown, and marked are those of the range that was found.
let chosen;
let marked = [];

const fullness = node => node.used_bytes / Math.max(1, node.capacity_bytes);

function toneOf(node) {
  if (node.silent) return "bad";
  return node.trouble ? "warn" : "";
}

export function markNodes(ids) {
  marked = ids;
  drawRacks(nodes);
}

function nodeTile({ id }) {
  const [buttons, setTargets] = buttonsFor(`node ${id}`);
  const size = make("span.quiet");
  const state = make("span.quiet.state");
  const tile = make("div", make("b", `node ${id}`), size, state, buttons);
  tile.tabIndex = 0;
  tile.onclick = () => {
    chosen = chosen === id ? undefined : id;
    drawRacks(nodes);
  };
  tile.onkeydown = event => event.key === "Enter" && event.target === tile && tile.click();
  return [
    tile,
    node => {
      const isChosen = chosen === id || marked.includes(id);
      tile.className = `node ${toneOf(node)} ${isChosen ? "chosen" : ""}`;
      const activity = node.trouble ?? `${short(node.keys_per_s)} keys/s`;
      tile.title = `node ${id}: ${percent(fullness(node))} full, ${activity}`;
      tile.style.setProperty("--full", percent(fullness(node)));
      tile.style.setProperty("--heat", heatColour(node.heat));
      if (nodes.length > mostLabelled) return;
      size.replaceChildren(
        `${percent(fullness(node))} full`,
        make("br"),
        plural(node.replicas, "replica"),
      );
      state.textContent =
        node.trouble ??
        (node.copies_in ? `${node.copies_in} copying in` : `leads ${whole(node.leaders)}`);
      setTargets([node.addr]);
    },
  ];
}

// groupedBy returns pairs of a label's value and its nodes, in order.
const groupedBy = (label, some) =>
  [...Map.groupBy(some, node => node[label] ?? "")].sort(([a], [b]) =>
    a.localeCompare(b, "en", { numeric: true }),
  );

function rackBox([name, [{ zone }]]) {
  const [buttons, setTargets] = buttonsFor(zone ? `rack ${zone}/${name}` : `rack ${name}`);
  const tiles = make("div.nodes");
  return [
    make("div.rack", make("div.row", make("b", name || "no rack"), buttons), tiles),
    ([, held]) => {
      keep(tiles, held, node => node.id, nodeTile);
      setTargets(held.map(node => node.addr));
    },
  ];
}

const lossWords = {
  survivable: "can be lost",
  unsurvivable: "cannot be lost: ",
  unknown: "not known whether it can be lost: ",
};

function describeZone(zone) {
  if (!zone) return "";
  const loss = lossWords[zone.loss] + (zone.why ?? "");
  return [
    zone.members && `${zone.members.length > 1 ? "members" : "member"} ${zone.members.join(", ")}`,
    `leads ${plural(zone.leaders, "range")}`,
    zone.silent ? "silent" : loss,
  ]
    .filter(Boolean)
    .join(" · ");
}

function zoneBox([name]) {
  const [buttons, setTargets] = buttonsFor(`the nodes of zone ${name}`);
  const state = make("span.quiet");
  const heading = make("div.row", make("b", name ? `zone ${name}` : "no zone"), state, buttons);
  const racks = make("div.racks");
  return [
    make("div.zone", heading, racks),
    ([, held]) => {
      heading.hidden = !name && held.length === nodes.length;
      state.textContent = describeZone(zones.find(zone => zone.name === name));
      keep(racks, groupedBy("rack", held), ([rack]) => rack, rackBox);
      setTargets(held.map(node => node.addr));
    },
  ];
}

// setZones takes effect when the racks are next drawn.
export function setZones(latest = []) {
  zones = latest;
}

const [chosenButtons, setChosenTargets] = buttonsFor("the chosen node");
const chosenFacts = make("dl");
const chosenWhy = make("p.quiet");
const chosenRanges = make("p.links");
byID("node").append(chosenFacts, chosenButtons, chosenWhy, chosenRanges);

function introduceRanges({ silent, replicas }, named) {
  if (replicas === 0) {
    return silent ? "Its repair is done: no range has a replica on it." : "It holds no range.";
  }
  const which = silent ? "Ranges that are short of its replica" : "Its ranges";
  return named < replicas ? `${which}, ${named} of ${whole(replicas)}:` : `${which}:`;
}

async function drawRangesOf(node) {
  const { some_ranges = [] } = await fetchJSON(`api/nodes/${node.id}`).catch(() => ({}));
  if (chosen !== node.id) return;
  chosenWhy.textContent = introduceRanges(node, some_ranges.length);
  keep(chosenRanges, some_ranges, String, id => [rangeLink(id), () => {}]);
}

function drawChosen(node) {
  byID("node").hidden = !node;
  if (!node) return;
  chosenFacts.replaceChildren(
    ...facts({
      [`node ${node.id}`]: node.addr,
      state: node.trouble ?? "up",
      disk: `${bytes(node.used_bytes)} of ${bytes(node.capacity_bytes)}`,
      replicas: whole(node.replicas),
      leads: whole(node.leaders),
      "keys/s": short(node.keys_per_s),
      "copies in, out": `${node.copies_in}, ${node.copies_out}`,
    }),
  );
  setChosenTargets([node.addr]);
  drawRangesOf(node);
}

export function drawRacks(latest) {
  nodes = latest;
  // Heat is relative to the mean load. An evenly loaded cluster is in the middle of the scale, and
  // a node with three times the mean is at the top.
  const mean = nodes.reduce((sum, node) => sum + node.keys_per_s, 0) / nodes.length;
  for (const node of nodes) node.heat = 0.15 + (0.85 * node.keys_per_s) / Math.max(1, 3 * mean);
  byID("racks").classList.toggle("many", nodes.length > mostLabelled);
  byID("racks").style.setProperty(
    "--tile",
    nodes.length > 400 ? "9px" : nodes.length > 80 ? "14px" : "26px",
  );
  keep(byID("racks"), groupedBy("zone", nodes), ([name]) => name, zoneBox);
  drawChosen(nodes.find(node => node.id === chosen));
}

addEventListener("themed", () => drawRacks(nodes));
