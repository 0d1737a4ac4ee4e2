// Keeps small texts for as long as the tab is open, even if the page is loaded again.

/** Stores `text`, or without one forgets it. Returns false if there is no room, and then no older text is left either. */
export function keep(key: string, text?: string): boolean {
  sessionStorage.removeItem(key);
  try {
    if (text !== undefined) sessionStorage.setItem(key, text);
    return true;
  } catch {
    return false;
  }
}
