// The theme follows the system until it is switched. The choice is kept in the URL's fragment.
// Local storage would not do: it belongs to one origin, and the page may move to another member.

import { byID } from "./dom.js";

const systemDark = matchMedia("(prefers-color-scheme: dark)");
const root = document.documentElement;
const palette = {};
let ramp = [];

export const colour = name =>
  (palette[name] ??= getComputedStyle(root).getPropertyValue(`--${name}`).trim());

// heatColour takes 0 for cold to 1 for hot.
export const heatColour = heat => ramp[Math.round(Math.min(1, heat) * (ramp.length - 1))];

function apply() {
  root.dataset.theme = location.hash.slice(1) || (systemDark.matches ? "dark" : "light");
  for (const name in palette) delete palette[name];
  // Let the browser interpolate the heat scale: draw it as a gradient, and read the pixels back.
  const canvas = new OffscreenCanvas(64, 1).getContext("2d");
  canvas.fillStyle = canvas.createLinearGradient(0, 0, 64, 0);
  for (const stop of [0, 1, 2, 3, 4])
    canvas.fillStyle.addColorStop(stop / 4, colour(`heat${stop}`));
  canvas.fillRect(0, 0, 64, 1);
  const pixels = canvas.getImageData(0, 0, 64, 1).data;
  ramp = Array.from({ length: 64 }, (_, i) => `rgb(${pixels.slice(4 * i, 4 * i + 3).join(" ")})`);
  dispatchEvent(new Event("themed"));
}

byID("theme").onclick = () => location.replace(root.dataset.theme === "dark" ? "#light" : "#dark");
addEventListener("hashchange", apply);
systemDark.addEventListener("change", apply);
apply();
