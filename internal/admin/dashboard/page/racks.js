// The map of racks and storage nodes.

import { buttonsFor } from "./buttons.js";
import { byID, bytes, facts, keep, make, percent, plural, short, whole } from "./dom.js";
import { heatColour } from "./theme.js";

const mostLabelled = 18; // With more nodes than this, each is a bare tile, and says the rest when chosen.

let nodes = [], chosen = new Set();

const fullness = node => node.used_bytes / Math.max(1, node.capacity_bytes);
const toneOf = node => node.silent ? "bad" : node.trouble ? "warn" : "";

export function choose(ids) {
  chosen = new Set(ids);
  drawRacks(nodes);
}

function nodeTile({ id }) {
  const [buttons, aim] = buttonsFor(`node ${id}`), size = make("span.quiet"), state = make("span.quiet.state");
  const tile = make("div", make("b", `node ${id}`), size, state, buttons);
  tile.tabIndex = 0;
  tile.onclick = () => choose(chosen.size === 1 && chosen.has(id) ? [] : [id]);
  tile.onkeydown = event => event.key === "Enter" && event.target === tile && tile.click();
  return [tile, node => {
    tile.className = `node ${toneOf(node)} ${chosen.has(id) ? "chosen" : ""}`;
    tile.title = `node ${id}: ${percent(fullness(node))} full, ${node.trouble ?? `${short(node.keys_per_s)} keys/s`}`;
    tile.style.setProperty("--full", percent(fullness(node)));
    tile.style.setProperty("--heat", heatColour(node.heat));
    if (nodes.length > mostLabelled) return;
    size.replaceChildren(`${percent(fullness(node))} full`, make("br"), plural(node.replicas, "replica"));
    state.textContent = node.trouble ?? (node.copies_in ? `${node.copies_in} copying in` : `leads ${whole(node.leaders)}`);
    aim([node.addr]);
  }];
}

function rackBox([name]) {
  const [buttons, aim] = buttonsFor(`rack ${name}`), tiles = make("div.nodes");
  return [make("div.rack", make("div.row", make("b", name || "no rack"), buttons), tiles), ([, held]) => {
    keep(tiles, held, node => node.id, nodeTile);
    aim(held.map(node => node.addr));
  }];
}

const [chosenButtons, aimChosen] = buttonsFor("the chosen node"), chosenFacts = make("dl");
byID("node").append(chosenFacts, chosenButtons);

function drawChosen(node) {
  byID("node").hidden = !node;
  if (!node) return;
  chosenFacts.replaceChildren(...facts({
    [`node ${node.id}`]: node.addr, state: node.trouble ?? "up", disk: `${bytes(node.used_bytes)} of ${bytes(node.capacity_bytes)}`,
    replicas: whole(node.replicas), leads: whole(node.leaders), "keys/s": short(node.keys_per_s), "copies in, out": `${node.copies_in}, ${node.copies_out}`,
  }));
  aimChosen([node.addr]);
}

export function drawRacks(latest) {
  nodes = latest;
  // An even cluster is lukewarm, and a node at three times the mean is as hot as can be shown.
  const mean = nodes.reduce((sum, node) => sum + node.keys_per_s, 0) / nodes.length;
  for (const node of nodes) node.heat = 0.15 + 0.85 * node.keys_per_s / Math.max(1, 3 * mean);
  const racks = [...Map.groupBy(nodes, node => node.rack)].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  byID("racks").classList.toggle("many", nodes.length > mostLabelled);
  byID("racks").style.setProperty("--tile", nodes.length > 400 ? "9px" : nodes.length > 80 ? "14px" : "26px");
  keep(byID("racks"), racks, ([name]) => name, rackBox);
  drawChosen(chosen.size === 1 && nodes.find(node => chosen.has(node.id)));
}

addEventListener("themed", () => drawRacks(nodes));
