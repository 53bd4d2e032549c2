// Finds the range that holds a key, says why it is where it is, and marks its nodes on the map.

import { byID, bytes, facts, fetchJSON, make, short } from "./dom.js";
import { choose } from "./racks.js";
import { sentence } from "./verdict.js";

const box = byID("search").elements.key;

// sought is the key whose range is shown, or undefined.
let sought;
let chosen = "";

// show leaves alone what has not changed, so that a selection outlasts the next poll.
function show(parts, nodes = []) {
  const found = byID("found");
  found.hidden = parts.length === 0;
  if (found.textContent !== parts.map(part => part.textContent).join(""))
    found.replaceChildren(...parts);
  if (chosen !== String(nodes)) choose(nodes);
  chosen = String(nodes);
}

function roleOf(range, replica) {
  // The roles are from the range's last report, and a range without a leader sends none.
  const state = range.homes[replica.node]?.state;
  if (["silent", "lost", "removed"].includes(state)) return state;
  const isServed = range.availability === "served";
  if (replica.node === range.leader) return isServed ? "leader" : "last known leader";
  if (replica.down_seconds) return "away";
  if (replica.learner) return isServed ? "copying" : "last known to be copying";
  return isServed ? "follower" : "last known follower";
}

function describe(range, replica) {
  const rack = range.homes[replica.node]?.labels?.rack;
  return [`node ${replica.node}${rack ? ` in ${rack}` : ""}`, roleOf(range, replica)];
}

async function find(key) {
  const [{ id }] = await fetchJSON(`api/ranges?limit=1&key=${encodeURIComponent(key)}`).then(
    found =>
      found.length ? found : Promise.reject(new Error("no range is known to hold that key")),
  );
  const range = await fetchJSON(`api/ranges/${id}`);
  return [
    [
      make(
        "dl",
        ...facts({
          range: String(id),
          from: make("code", range.start || "(start)"),
          "up to": make("code", range.end || "(end)"),
          availability: range.availability,
          size: bytes(range.bytes),
          "keys/s":
            range.availability === "served"
              ? short(range.load.read_keys + range.load.write_keys)
              : "unknown",
          ...Object.fromEntries(range.replicas.map(replica => describe(range, replica))),
        }),
      ),
      make("p.quiet", range.reasons.map(reason => `${sentence(reason.text)}.`).join(" ")),
    ],
    range.replicas.map(replica => replica.node),
  ];
}

// pollSearch looks the key up again, so that an old answer does not stay on the page.
export async function pollSearch() {
  const key = sought;
  if (key === undefined) return;
  const answer = await find(key).catch(failure => [
    [make("p", `Nothing is known of that key now: ${failure.message}.`)],
  ]);
  if (key === sought) show(...answer);
}

byID("search").onsubmit = event => {
  event.preventDefault();
  sought = box.value;
  chosen = "";
  pollSearch();
};
box.oninput = () => {
  if (box.value) return;
  sought = undefined;
  show([]);
};
