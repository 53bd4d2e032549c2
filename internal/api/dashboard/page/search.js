// Finds a range by a key or by its number, says why it is where it is, and marks its nodes.

import { choices, choose } from "./address.js";
import { byID, bytes, facts, fetchJSON, make, short } from "./dom.js";
import { markNodes } from "./racks.js";
import { sentence } from "./verdict.js";

const box = byID("search").elements.key;

const sought = () => ({ key: choices().get("key"), id: choices().get("range") });

// show leaves alone what has not changed, so that a selection outlasts the next poll.
function show(parts, nodes = []) {
  const found = byID("found");
  found.hidden = parts.length === 0;
  if (found.textContent !== parts.map(part => part.textContent).join(""))
    found.replaceChildren(...parts);
  markNodes(nodes);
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

async function idOf(key) {
  const [found] = await fetchJSON(`api/ranges?limit=1&key=${encodeURIComponent(key)}`);
  if (!found) throw new Error("no range is known to hold that key");
  return found.id;
}

async function find({ key, id }) {
  const range = await fetchJSON(`api/ranges/${encodeURIComponent(id ?? (await idOf(key)))}`);
  return [
    [
      make(
        "dl",
        ...facts({
          range: String(range.id),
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

// pollSearch looks the range up again, so that an old answer does not stay on the page.
export async function pollSearch() {
  const asked = sought();
  if (asked.key === null && asked.id === null) return show([]);
  const what = asked.id === null ? "that key" : `range ${asked.id}`;
  const answer = await find(asked).catch(failure => [
    [make("p", `Nothing is known of ${what} now: ${failure.message}.`)],
  ]);
  if (JSON.stringify(asked) === JSON.stringify(sought())) show(...answer);
}

async function followAddress() {
  box.value = sought().key ?? "";
  await pollSearch();
  byID("found").scrollIntoView({ block: "nearest" });
}

byID("search").onsubmit = event => {
  event.preventDefault();
  choose({ key: box.value, range: undefined });
};
box.oninput = () => box.value || choose({ key: undefined, range: undefined });
box.value = sought().key ?? "";
addEventListener("hashchange", followAddress);
