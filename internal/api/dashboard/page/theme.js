// The theme follows the system until it is switched.

import { choices, choose } from "./address.js";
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
  const isDark = choices().has("dark") || (!choices().has("light") && systemDark.matches);
  root.dataset.theme = isDark ? "dark" : "light";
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

byID("theme").onclick = () =>
  choose(
    root.dataset.theme === "dark" ? { dark: undefined, light: "" } : { light: undefined, dark: "" },
  );
addEventListener("hashchange", apply);
systemDark.addEventListener("change", apply);
apply();
