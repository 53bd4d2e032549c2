// Asks the member that served the page once a second, and moves to another when that one stops answering.

import { pollDev } from "./buttons.js";
import { drawCharts } from "./charts.js";
import { byID, fetchJSON } from "./dom.js";
import { drawMembers } from "./members.js";
import { drawPlanning } from "./planning.js";
import { drawRacks } from "./racks.js";
import "./search.js";
import { drawSilence, drawVerdict } from "./verdict.js";

const keptSeconds = 600;
const main = document.querySelector("main");

// Times in history are Unix seconds by the browser's clock. The member's own are since its boot.
const history = { moments: [], heat: [], status: {}, dev: "" };
let after = 0, bootTime, scene;

async function pollHistory() {
  const excerpt = await fetchJSON(`api/history?after=${after}`, { signal: AbortSignal.timeout(1500) });
  if (excerpt.now < after) location.reload(); // Its machine has rebooted.
  after = excerpt.now;
  bootTime ??= Date.now() / 1000 - excerpt.now;
  const extend = (old, latest) => [...old, ...latest.map(item => ({ ...item, at: bootTime + item.at }))]
    .filter(item => item.at > bootTime + after - keptSeconds);
  Object.assign(history, excerpt, { moments: extend(history.moments, excerpt.moments), heat: extend(history.heat, excerpt.heat) });
  byID("served").textContent = `served by member ${history.status.name}${history.dev && " · under meridian dev: kill something"}`;
  main.classList.remove("stale");
  draw();
}

async function moveOn() {
  main.classList.add("stale");
  drawSilence(history.status.name);
  draw();
  const others = (history.status.members ?? []).filter(member => member.name !== history.status.name);
  const origin = await Promise.any(others.map(async ({ addr }) => {
    const origin = `${location.protocol}//${addr}`;
    await fetch(`${origin}/healthz`, { mode: "no-cors", credentials: "include", signal: AbortSignal.timeout(1000) });
    return origin;
  }));
  location.replace(`${origin}/${location.hash}`);
}

async function pollOverview() {
  drawVerdict(await fetchJSON("api/overview"), history, scene);
}

async function pollScene() {
  scene = await fetchJSON("api/scene");
  main.classList.remove("unled");
  main.classList.toggle("timeless", scene.nodes.length === 0);
  drawRacks(scene.nodes);
  drawPlanning(scene, history.moments);
}

function draw() {
  drawCharts(history);
  drawMembers(history);
}

// A page that nobody sees asks nothing, and a slow answer is never overtaken by the next question.
async function repeat(poll, onFailure = () => {}) {
  for (;; await new Promise(wake => setTimeout(wake, 1000))) {
    if (!document.hidden) await poll().catch(onFailure).catch(() => {});
  }
}

addEventListener("themed", draw);
await pollHistory().catch(() => {});
await pollDev(history.dev).catch(() => {});
repeat(pollHistory, moveOn);
repeat(() => pollDev(history.dev));
repeat(pollScene, () => main.classList.add("unled"));
repeat(pollOverview);
