//! A release of the program under test, made once by `./release`, and its image as a container engine unpacks it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use serde::Deserialize;
use serde_json::Value;

pub(super) const VERSION: &str = env!("CARGO_PKG_VERSION");

static FOLDER: LazyLock<PathBuf> = LazyLock::new(|| {
    let folder = emptied("release");
    let mut release = Command::new(repository().join("release"));
    output_of(release.args(["--program", env!("CARGO_BIN_EXE_deltaflow"), "--out"]).arg(&folder));
    output_of(Command::new("sha256sum").args(["--check", "SHA256SUMS"]).current_dir(&folder));
    folder
});

pub(super) static IMAGE: LazyLock<Image> = LazyLock::new(|| {
    let store = emptied("images");
    let buildah = |arguments: &[&str]| {
        let mut buildah = Command::new("buildah");
        buildah.arg("--root").arg(store.join("store")).arg("--runroot").arg(store.join("run"));
        output_of(buildah.args(["--storage-driver", "vfs"]).args(arguments)).trim().to_owned()
    };
    let container = buildah(&["from", "--quiet", &format!("docker-archive:{}", artifact("-image.tar").display())]);
    let description: Value = serde_json::from_str(&buildah(&["inspect", "--type", "image", &Image::name()])).unwrap();
    let config = serde_json::from_value(description["OCIv1"]["config"].clone()).unwrap();
    Image { root: buildah(&["mount", &container]).into(), config }
});

pub(super) struct Image {
    pub(super) root: PathBuf,
    pub(super) config: ImageConfig,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct ImageConfig {
    pub(super) user: String,
    pub(super) env: Vec<String>,
    pub(super) entrypoint: Vec<String>,
    pub(super) cmd: Vec<String>,
}

impl Image {
    pub(super) fn name() -> String {
        format!("deltaflow:{VERSION}")
    }
}

/// The release's file whose name ends with `suffix`.
pub(super) fn artifact(suffix: &str) -> PathBuf {
    let mut files = fs::read_dir(&*FOLDER).unwrap().map(|entry| entry.unwrap().path());
    files.find(|file| file.to_str().unwrap().ends_with(suffix)).expect("the release has such a file")
}

pub(super) fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Runs a command that must succeed, and returns what it printed.
pub(super) fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}; ./test installs it"));
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{command:?}\n{printed}{}", String::from_utf8_lossy(&output.stderr));
    printed
}

fn emptied(name: &str) -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    fs::remove_dir_all(&folder).ok();
    folder
}
