// The page polls the member that served it once a second. When that member stops answering, the
// page loads itself again from another.

import { choices, choose, fragmentWith } from "./address.js";
import { pollDev } from "./buttons.js";
import { drawCharts } from "./charts.js";
import { byID, fetchJSON } from "./dom.js";
import { drawGateways } from "./gateways.js";
import { clearLinks, drawLinks } from "./links.js";
import { drawMembers } from "./members.js";
import { drawPlanning } from "./planning.js";
import { drawRacks } from "./racks.js";
import { pollSearch } from "./search.js";
import { drawNoVerdict, drawMemberSilent, drawVerdict } from "./verdict.js";

const keptSeconds = 600;
// Moments are a second apart, and a busy member may be a little late with one.
const gapSeconds = 2;
const main = document.querySelector("main");

// Times in history are Unix seconds, by the browser's clock. The member sends seconds since its
// boot, and adding bootTime converts them. after is the member's time at the last poll.
// isStale says that the member did not answer the last poll.
const history = { moments: [], heat: [], status: {}, dev: "", isStale: false };
let after = 0;
let bootTime;
let scene;

async function pollHistory() {
  const excerpt = await fetchJSON(`api/history?after=${after}`, {
    signal: AbortSignal.timeout(1500),
  });
  // If the member's clock went back, its machine has rebooted, and bootTime is wrong.
  if (excerpt.now < after) location.reload();
  after = excerpt.now;
  bootTime ??= Date.now() / 1000 - excerpt.now;
  const extend = (old, latest) =>
    [...old, ...latest.map(item => ({ ...item, at: bootTime + item.at }))].filter(
      item => item.at > bootTime + after - keptSeconds,
    );
  Object.assign(history, excerpt, {
    moments: extend(history.moments, excerpt.moments),
    heat: extend(history.heat, excerpt.heat),
    isStale: false,
  });
  const hint = history.dev && " · a meridian-lab dev cluster: try killing something";
  byID("served").textContent = `served by member ${history.status.name}${hint}`;
  main.classList.remove("stale");
  draw();
}

async function moveToAnotherMember() {
  history.isStale = true;
  main.classList.add("stale");
  drawMemberSilent(history.status.name);
  draw();
  const others = (history.status.members ?? []).filter(
    member => member.name !== history.status.name,
  );
  const origin = await Promise.any(
    others.map(async ({ addr }) => {
      const origin = `${location.protocol}//${addr}`;
      await fetch(`${origin}/healthz`, {
        mode: "no-cors",
        credentials: "include",
        signal: AbortSignal.timeout(1000),
      });
      return origin;
    }),
  );
  location.replace(`${origin}/${fragmentWith({ from: history.status.name })}`);
}

async function pollOverview() {
  const overview = await fetchJSON("api/overview");
  drawVerdict(overview, history, scene);
  drawLinks(overview);
  drawGateways(overview.gateways);
}

async function pollScene() {
  scene = await fetchJSON("api/scene");
  main.classList.remove("no-leader");
  byID("unled").hidden = true;
  main.classList.toggle("no-storage", scene.nodes.length === 0);
  drawRacks(scene.nodes);
  drawPlanning(scene, history.moments);
}

function drawNoScene(failure) {
  main.classList.add("no-leader");
  main.classList.toggle("no-storage", !scene?.nodes.length);
  byID("unled").hidden = false;
  byID("unled").textContent =
    `Only the leader knows the storage nodes, and it gave no answer: ${failure.message}. ` +
    (scene?.nodes.length ? "The cards below show what it said last." : "");
}

function noteMove() {
  const from = choices().get("from");
  if (from === null) return;
  byID("moved").hidden = false;
  byID("moved").textContent = `This page has moved here, because member ${from} stopped answering.`;
  choose({ from: undefined });
}

// A member records nothing while it is dead or frozen. withGaps begins each such time with a blank
// moment, so that nothing is drawn as if it had lasted.
function withGaps({ moments, isStale }) {
  const blank = at => ({ at, isBlank: true });
  const all = isStale ? [...moments, blank(Date.now() / 1000)] : moments;
  return all.flatMap((moment, i) =>
    all[i + 1]?.at > moment.at + gapSeconds ? [moment, blank(moment.at + 1)] : [moment],
  );
}

function draw() {
  const moments = withGaps(history);
  drawCharts({ ...history, moments });
  drawMembers({ ...history, moments });
}

// repeat polls once a second, except while the page is hidden. It waits for each poll to end, so
// answers cannot arrive out of order.
async function repeat(poll, onFailure = () => {}) {
  for (; ; await new Promise(wake => setTimeout(wake, 1000))) {
    if (!document.hidden)
      await poll()
        .catch(onFailure)
        .catch(() => {});
  }
}

addEventListener("themed", draw);
noteMove();
await pollHistory().catch(() => {});
await pollDev(history.dev).catch(() => {});
repeat(pollHistory, moveToAnotherMember);
repeat(() => pollDev(history.dev));
repeat(pollScene, drawNoScene);
repeat(pollSearch);
repeat(pollOverview, () => {
  clearLinks();
  drawGateways();
  if (!main.classList.contains("stale")) drawNoVerdict();
});
