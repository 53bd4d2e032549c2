// A range's number, which shows the range when it is clicked.

import { fragmentWith } from "./address.js";
import { make } from "./dom.js";

export const fragmentOfRange = id => fragmentWith({ range: id, key: undefined });

export function rangeLink(id, text = String(id)) {
  const link = make("a", text);
  link.href = `#range=${id}`;
  // The other choices may have changed since the link was made.
  link.onclick = () => void (link.href = fragmentOfRange(id));
  return link;
}
