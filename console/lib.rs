//! The console, as the three files that a browser asks for. Its source is in `src`: start reading at `main.tsx`.
//!
//! Invariant: it uses only the public HTTP API, and loads nothing from elsewhere.

/// The console's one HTML page.
pub const PAGE: &str = include_str!("src/index.html");
/// The bundled JavaScript. If the build had no npm, it only shows a message that says so.
pub const SCRIPT: &str = include_str!(concat!(env!("OUT_DIR"), "/console.js"));
/// The bundled style sheet.
pub const STYLE: &str = include_str!(concat!(env!("OUT_DIR"), "/console.css"));
