// The kill, freeze and revive buttons. They call the `meridian-lab dev` process, which started the
// nodes and outlives them. Any other cluster has no such process, so its buttons stay hidden.

import { fetchJSON, make } from "./dom.js";

let devURL = "";
// states maps each address to the state of its process: "running", "frozen" or "dead".
let states = {};

export const stateOf = addr => states[addr];

export async function pollDev(url) {
  devURL = url;
  if (url) states = await fetchJSON(`${url}/nodes`);
}

// buttonsFor returns a row of buttons, and a function that sets the addresses on which they act.
export function buttonsFor(what) {
  let addrs = [];
  const buttons = ["kill", "freeze", "revive"].map(action => {
    const button = make(`button.${action}`, action);
    button.setAttribute("aria-label", `${action} ${what}`);
    button.onclick = async event => {
      event.stopPropagation();
      states = await fetchJSON(`${devURL}/${action}`, {
        method: "POST",
        body: JSON.stringify(addrs),
      });
      update(addrs);
    };
    return button;
  });
  function update(latest) {
    addrs = latest;
    const [kill, freeze, revive] = buttons;
    kill.hidden = !addrs.some(addr => states[addr] === "running");
    freeze.hidden = kill.hidden;
    revive.hidden = !addrs.some(addr => states[addr] && states[addr] !== "running");
  }
  return [make("span.buttons", ...buttons), update];
}
