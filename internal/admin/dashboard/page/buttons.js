// The buttons call `meridian dev` itself, which outlives every node. No other cluster has anything to call.

import { fetchJSON, make } from "./dom.js";

let devURL = "";
// states says of each address whether its process is "running", "frozen" or "dead".
let states = {};

export const stateOf = addr => states[addr];

export async function pollDev(url) {
  devURL = url;
  if (url) states = await fetchJSON(`${url}/nodes`);
}

// buttonsFor returns buttons that act on some nodes, and a function that takes those nodes' addresses.
export function buttonsFor(what) {
  let addrs = [];
  const buttons = ["kill", "freeze", "revive"].map(action => {
    const button = make(`button.${action}`, action);
    button.setAttribute("aria-label", `${action} ${what}`);
    button.onclick = async event => {
      event.stopPropagation();
      states = await fetchJSON(`${devURL}/${action}`, { method: "POST", body: JSON.stringify(addrs) });
      update(addrs);
    };
    return button;
  });
  function update(latest) {
    addrs = latest;
    const [kill, freeze, revive] = buttons;
    kill.hidden = freeze.hidden = !addrs.some(addr => states[addr] === "running");
    revive.hidden = !addrs.some(addr => states[addr] && states[addr] !== "running");
  }
  return [make("span.buttons", ...buttons), update];
}
