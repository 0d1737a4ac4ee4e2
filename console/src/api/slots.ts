// Shares a browser's connections among its tabs. Over HTTP/1.1 it opens at most six to one address, and a subscription
// keeps one for good, so six of them would hold up every other request.
//
// Each slot is a lease in `localStorage`, since the Web Locks API is missing over plain HTTP. Two tabs that take a slot
// at the same moment find out at the next renewal.

import { useEffect, useState } from "preact/hooks";

/** These leave three connections for requests that end, and for the demo's pages, which always subscribe. */
const SLOTS = ["subscription 1", "subscription 2", "subscription 3"];
const RENEW_MS = 1000;
/** A lease outlasts its tab only if that has crashed or been put to sleep. */
const LEASE_MS = 10_000;

type Lease = { holder: number; until: number };

/** Whether the component may keep a subscription open. It is undefined at first, and false while the tab is hidden. */
export function useSubscriptionSlot(): boolean | undefined {
  const [hasSlot, setHasSlot] = useState<boolean>();
  useEffect(() => {
    const holder = Math.random();
    const leaseOf = (slot: string): Lease | null => JSON.parse(localStorage.getItem(slot) ?? "null");
    const held = () => SLOTS.find((slot) => leaseOf(slot)?.holder === holder);
    const release = () => localStorage.removeItem(held() ?? "");
    const renew = () => {
      const slot = held() ?? SLOTS.find((each) => (leaseOf(each)?.until ?? 0) < Date.now());
      const isTaken = slot !== undefined && !document.hidden;
      if (isTaken) localStorage.setItem(slot, JSON.stringify({ holder, until: Date.now() + LEASE_MS }));
      else release();
      setHasSlot(isTaken);
    };
    renew();
    const timer = setInterval(renew, RENEW_MS);
    addEventListener("pagehide", release);
    return () => {
      clearInterval(timer);
      removeEventListener("pagehide", release);
      release();
    };
  }, []);
  return hasSlot;
}
