// What the reader has chosen is kept in the URL's fragment, such as #dark&key=k1. Local storage
// would not do: it belongs to one origin, and the page may move to another member.

export const choices = () => new URLSearchParams(location.hash.slice(1));

// fragmentWith returns the fragment after some changes. A value of undefined removes its name.
export function fragmentWith(changes) {
  const next = choices();
  for (const [name, value] of Object.entries(changes)) {
    if (value === undefined) next.delete(name);
    else next.set(name, value);
  }
  return `#${next}`.replaceAll(/(?<=^#|&)(dark|light)=/g, "$1");
}

export const choose = changes => location.replace(fragmentWith(changes));
