mod stores;
mod support;
mod ticks;
