//! Reads the containers that the chart and the Compose file describe, and creates their volumes.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::Command;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use deltaflow_tests::tools;
use serde_json::Value;

use super::containers::{Container, Mount, Probe};
use super::release::{IMAGE, Image, artifact, output_of};

const NAMESPACE: &str = "parcels";

/// The objects that the release's chart yields.
pub(super) struct RenderedChart {
    pub(super) objects: Vec<Value>,
}

impl RenderedChart {
    /// Renders the chart into `folder`, and validates it for the oldest Kubernetes that it allows and for a recent one.
    pub(super) fn new(values: &Value, folder: &Path) -> Self {
        let file = folder.join("rendered.yaml");
        fs::write(&file, output_of(&mut Self::helm("template", values, folder))).unwrap();
        output_of(&mut Self::helm("lint", values, folder));
        let mut validate = Command::new(tool("kubernetes-validate"));
        let verdicts = output_of(validate.args(["--strict", "-k", "1.30", "-k", "1.37"]).arg(&file));
        let objects = read_yaml(&file);
        assert_eq!(verdicts.matches(" passed ").count(), 2 * objects.len(), "{verdicts}");
        Self { objects }
    }

    /// Renders the chart with other values, and keeps its Secrets, as `helm upgrade` does.
    pub(super) fn upgraded(&self, values: &Value, folder: &Path) -> Self {
        let is_secret = |object: &Value| object["kind"] == "Secret";
        let others = Self::new(values, folder).objects.into_iter().filter(|object| !is_secret(object));
        Self { objects: self.objects.iter().filter(|object| is_secret(object)).cloned().chain(others).collect() }
    }

    pub(super) fn helm(verb: &str, values: &Value, folder: &Path) -> Command {
        fs::write(folder.join("values.json"), values.to_string()).unwrap();
        let mut helm = Command::new("helm");
        helm.arg(verb)
            .arg(artifact(".tgz"))
            .args(["--namespace", NAMESPACE, "--values"])
            .arg(folder.join("values.json"));
        helm
    }

    /// The container of each pod, by the name of its node. Volumes that exist in `folder` are brought up to date.
    pub(super) fn containers(&self, folder: &Path) -> BTreeMap<String, Container> {
        let sets = self.objects.iter().filter(|object| object["kind"] == "StatefulSet");
        let pods = sets.flat_map(|set| (0..set["spec"]["replicas"].as_u64().unwrap()).map(move |it| (set, it)));
        let containers = pods.map(|(set, ordinal)| self.container(set, ordinal, folder));
        containers.map(|container| (container.environment["DELTAFLOW_NODE"].clone(), container)).collect()
    }

    fn container(&self, set: &Value, ordinal: u64, folder: &Path) -> Container {
        let name = format!("{}-{ordinal}", text(&set["metadata"]["name"]));
        let container = &set["spec"]["template"]["spec"]["containers"][0];
        assert_eq!(container["image"], Image::name());
        let service = &set["spec"]["serviceName"];
        assert_eq!(self.object("Service", service)["spec"]["publishNotReadyAddresses"], true);

        let secrets = list(&container["envFrom"]).map(|source| self.secret(&source["secretRef"]["name"]));
        let mut environment = BTreeMap::from_iter(secrets.flatten());
        for variable in list(&container["env"]) {
            let value = if let Some(field) = variable["valueFrom"]["fieldRef"]["fieldPath"].as_str() {
                assert_eq!(field, "metadata.labels['apps.kubernetes.io/pod-index']");
                ordinal.to_string()
            } else {
                let expand = |text: String, (name, value): (_, &String)| text.replace(&format!("$({name})"), value);
                environment.iter().fold(text(&variable["value"]), expand)
            };
            environment.insert(text(&variable["name"]), value);
        }
        let mount = |mount: &Value| Mount {
            source: self.volume(set, &mount["name"], folder.join(&name).join(text(&mount["name"]))),
            target: text(&mount["mountPath"]),
            is_read_only: mount["readOnly"] == true,
        };
        let probe = |probe: &Value| match &probe["httpGet"] {
            Value::Null => Probe::Exec(list(&probe["exec"]["command"]).map(text).collect()),
            get => {
                let port = list(&container["ports"]).find(|port| port["name"] == get["port"]).unwrap();
                let port = port["containerPort"].as_u64().unwrap();
                Probe::Get { scheme: text(&get["scheme"]), port, path: text(&get["path"]) }
            }
        };
        Container {
            host: format!("{name}.{}.{NAMESPACE}.svc.cluster.local", text(service)),
            arguments: list(&container["args"]).map(text).collect(),
            environment,
            mounts: list(&container["volumeMounts"]).map(mount).collect(),
            readiness: Some(probe(&container["readinessProbe"])),
            liveness: Some(probe(&container["livenessProbe"])),
        }
    }

    /// Fills `folder` with a pod's volume, which belongs to root and to the pod's `fsGroup`.
    fn volume(&self, set: &Value, name: &Value, folder: PathBuf) -> PathBuf {
        let pod = &set["spec"]["template"]["spec"];
        fs::create_dir_all(&folder).unwrap();
        chown(&folder, Some(0), pod["securityContext"]["fsGroup"].as_u64().map(|group| group as u32)).unwrap();
        fs::set_permissions(&folder, Permissions::from_mode(0o2775)).unwrap();
        let Some(volume) = list(&pod["volumes"]).find(|volume| volume["name"] == *name) else {
            assert!(list(&set["spec"]["volumeClaimTemplates"]).any(|claim| claim["metadata"]["name"] == *name));
            return folder;
        };
        let mut files = BTreeMap::new();
        if let Some(source) = volume.get("configMap") {
            files = texts(&self.object("ConfigMap", &source["name"])["data"]);
        } else if let Some(source) = volume.get("secret") {
            files = self.secret(&source["secretName"]);
            if let Some(items) = source.get("items") {
                files = list(items).map(|item| (text(&item["path"]), files[&text(&item["key"])].clone())).collect();
            }
        }
        for (name, content) in files {
            let draft = folder.join("draft");
            fs::write(&draft, content).and_then(|()| fs::rename(draft, folder.join(name))).unwrap();
        }
        folder
    }

    fn secret(&self, name: &Value) -> BTreeMap<String, String> {
        let secret = self.object("Secret", name);
        let decode = |(key, value)| (key, String::from_utf8(BASE64_STANDARD.decode(value).unwrap()).unwrap());
        texts(&secret["data"]).into_iter().map(decode).chain(texts(&secret["stringData"])).collect()
    }

    fn object(&self, kind: &str, name: &Value) -> &Value {
        let found = self.objects.iter().find(|object| object["kind"] == kind && object["metadata"]["name"] == *name);
        found.unwrap_or_else(|| panic!("there is no {kind} named {name}"))
    }
}

/// Unpacks the release's Compose file into `folder`, validates it, and returns the container of each service.
pub(super) fn compose(variables: &[(&str, &str)], folder: &Path) -> BTreeMap<String, Container> {
    output_of(Command::new("tar").arg("-xf").arg(artifact("-compose.tar.gz")).current_dir(folder));
    let project = folder.join("deltaflow-compose");
    check_schema("vendor.compose-spec", &project.join("compose.yaml"));
    let mut compose = Command::new(tool("podman-compose"));
    let resolved = output_of(compose.args(["--dry-run", "config"]).envs(variables.to_vec()).current_dir(&project));
    fs::write(folder.join("resolved.yaml"), resolved).unwrap();

    let mount = |volume: String| {
        let parts = Vec::from_iter(volume.split(':'));
        let source =
            if volume.starts_with("./") { project.join(parts[0]) } else { named_volume(folder, parts[0], parts[1]) };
        Mount { source, target: parts[1].into(), is_read_only: parts.get(2).is_some_and(|it| it.starts_with("ro")) }
    };
    let container = |(name, service): (&String, &Value)| {
        assert_eq!(service["image"], Image::name());
        let temporary = list(&service["tmpfs"]).map(|target| format!("{name}-tmpfs:{}", text(target)));
        let container = Container {
            host: name.clone(),
            arguments: list(&service["command"]).map(text).collect(),
            environment: texts(&service["environment"]),
            mounts: list(&service["volumes"]).map(text).chain(temporary).map(mount).collect(),
            readiness: service.get("healthcheck").map(|it| Probe::Exec(list(&it["test"]).skip(1).map(text).collect())),
            liveness: None,
        };
        (name.clone(), container)
    };
    read_yaml(&folder.join("resolved.yaml"))[0]["services"].as_object().unwrap().iter().map(container).collect()
}

/// Creates a volume as Docker does, with the owner of the image's folder that it is to be mounted on.
pub(super) fn named_volume(folder: &Path, name: &str, target: &str) -> PathBuf {
    let volume = folder.join(name);
    let covered = IMAGE.root.join(target.trim_start_matches('/')).metadata().unwrap();
    fs::create_dir_all(&volume).unwrap();
    chown(&volume, Some(covered.uid()), Some(covered.gid())).unwrap();
    volume
}

/// Validates a YAML file against one of the published schemas that `check-jsonschema` carries.
pub(super) fn check_schema(schema: &str, file: &Path) {
    output_of(Command::new(tool("check-jsonschema")).args(["--builtin-schema", schema]).arg(file));
}

fn read_yaml(file: &Path) -> Vec<Value> {
    let script =
        "import json, sys, yaml; json.dump([it for it in yaml.safe_load_all(open(sys.argv[1])) if it], sys.stdout)";
    serde_json::from_str(&output_of(Command::new(tool("python")).args(["-c", script]).arg(file))).unwrap()
}

fn tool(name: &str) -> PathBuf {
    tools::folder().join("manifests/bin").join(name)
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is not a string")).into()
}

fn texts(value: &Value) -> BTreeMap<String, String> {
    value.as_object().into_iter().flatten().map(|(key, value)| (key.clone(), text(value))).collect()
}
