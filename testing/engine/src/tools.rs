//! Where `scripts/setup.sh` puts the programs and libraries that the system has no package for.

use std::env;
use std::path::PathBuf;

pub fn folder() -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".cache")));
    cache.expect("there is a home folder").join("deltaflow/tools")
}

pub fn python() -> PathBuf {
    folder().join("python/bin/python")
}
