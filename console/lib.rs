//! The console, as the three files that a browser asks for. Its source is in `src`: start reading at `main.tsx`.
//!
//! Invariant: it uses only the public HTTP API, and loads nothing from elsewhere.

pub const PAGE: &str = include_str!("src/index.html");
pub const SCRIPT: &str = include_str!(concat!(env!("OUT_DIR"), "/console.js"));
pub const STYLE: &str = include_str!(concat!(env!("OUT_DIR"), "/console.css"));
