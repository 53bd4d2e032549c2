// Helpers for building elements and formatting numbers. Keys, labels and reasons come from other
// processes and may be hostile, so no text is ever parsed as HTML.

export const byID = id => document.getElementById(id);

// make("b.quiet", "text", child) builds an element.
export function make(tagAndClasses, ...children) {
  const [tag, ...classes] = tagAndClasses.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children);
  return element;
}

// keep gives parent one child for each item. It reuses the child with the same key from the last
// call (keyed reconciliation), so that a button is not replaced just as it is clicked. build(item)
// returns a new element, and a function that updates it from an item.
export function keep(parent, items, keyOf, build) {
  const old = parent.kept ?? new Map();
  parent.kept = new Map(items.map(item => [keyOf(item), old.get(keyOf(item)) ?? build(item)]));
  const elements = [...parent.kept.values()].map(([element]) => element);
  if (
    elements.length !== parent.children.length ||
    elements.some((element, i) => parent.children[i] !== element)
  ) {
    parent.replaceChildren(...elements);
  }
  for (const item of items) parent.kept.get(keyOf(item))[1](item);
}

// facts turns an object into the entries of a <dl>.
export function facts(pairs) {
  return Object.entries(pairs).map(([name, value]) =>
    make("div", make("dt", name), make("dd", value)),
  );
}

export async function fetchJSON(url, options) {
  const response = await fetch(url, { signal: AbortSignal.timeout(4000), ...options }).catch(() => {
    throw new Error("the member that serves this page does not answer");
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

const numbers = options => new Intl.NumberFormat("en", options).format;
export const whole = numbers({ maximumFractionDigits: 0 });
export const short = numbers({ notation: "compact", maximumSignificantDigits: 3 });
export const percent = numbers({ style: "percent" });
export const plural = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
export const millis = ms => (ms >= 1000 ? `${short(ms / 1000)} s` : `${short(ms)} ms`);

export function bytes(n) {
  const unit = Math.min(5, Math.floor(Math.log10(Math.max(1, n)) / 3));
  return `${short(n / 1000 ** unit)} ${["B", "kB", "MB", "GB", "TB", "PB"][unit]}`;
}

export function span(seconds) {
  if (seconds < 100) return `${whole(seconds)} s`;
  return seconds < 6000 ? `${whole(seconds / 60)} min` : `${whole(seconds / 3600)} h`;
}
