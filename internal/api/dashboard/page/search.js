// Finds the range that holds a key, says why it is where it is, and marks its nodes on the map.

import { byID, bytes, facts, fetchJSON, make, short } from "./dom.js";
import { choose } from "./racks.js";
import { sentence } from "./verdict.js";

const box = byID("search").elements.key;

function show(parts, nodes = []) {
  byID("found").hidden = parts.length === 0;
  byID("found").replaceChildren(...parts);
  choose(nodes);
}

function roleOf(range, replica) {
  if (replica.node === range.leader) {
    return range.availability === "served" ? "leader" : "last known leader";
  }
  if (replica.learner) return "copying";
  return replica.down_seconds ? "away" : "follower";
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
  show(
    [
      make(
        "dl",
        ...facts({
          range: String(id),
          from: make("code", range.start || "(start)"),
          "up to": make("code", range.end || "(end)"),
          availability: range.availability,
          size: bytes(range.bytes),
          "keys/s": short(range.load.read_keys + range.load.write_keys),
          ...Object.fromEntries(range.replicas.map(replica => describe(range, replica))),
        }),
      ),
      make("p.quiet", range.reasons.map(reason => `${sentence(reason.text)}.`).join(" ")),
    ],
    range.replicas.map(replica => replica.node),
  );
}

byID("search").onsubmit = event => {
  event.preventDefault();
  find(box.value).catch(failure => show([make("p", `${sentence(failure.message)}.`)]));
};
box.oninput = () => box.value || show([]);
