export { asFailure, Client, Failure } from "./client.js";
export type { Answer, ClientOptions, Column, Committed, Problem, Row, SignedToken } from "./client.js";
export { Copy, LiveQuery } from "./live.js";
export { Producer } from "./producer.js";
export type { Receipt } from "./producer.js";
export { follow } from "./subscription.js";
export type { Changes, Progress, Target } from "./subscription.js";
