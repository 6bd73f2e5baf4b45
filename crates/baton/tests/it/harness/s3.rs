//! A real S3 server, on loopback, with static keys.

use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::{env, fs};

use tempfile::TempDir;

use super::{Background, Ran, fetch, temporary_folder, wait_until};

const KEY_ID: &str = "baton-tests";
const SECRET: &str = "only-for-baton-tests";

pub struct S3 {
    server: Option<Background>,
    address: String,
    dir: TempDir,
}

impl S3 {
    pub fn start() -> Self {
        // An address of its own, so that nobody takes its port while it is down.
        let [a, b]: [u8; 2] = rand::random();
        let free = TcpListener::bind(format!("127.254.{a}.{b}:0")).unwrap().local_addr().unwrap();
        let mut s3 = Self { server: None, address: free.to_string(), dir: temporary_folder() };
        fs::create_dir_all(s3.dir.path().join("data/bucket")).unwrap();
        s3.revive();
        s3
    }

    pub fn kill(&mut self) {
        self.server = None;
    }

    pub fn revive(&mut self) {
        let program = crate::guest::kernel_folder().with_file_name("s3-server/bin/minio");
        assert!(program.exists(), "{program:?} is missing; run `make setup`");
        let (program, dir) = (program.display(), self.dir.path().display());
        let words = format!("{program} server --quiet --address {} {dir}/data", self.address);
        let mut command = Background::command(&words);
        command.env_clear().env("PATH", env::var_os("PATH").unwrap()).env("HOME", self.dir.path());
        command.env("MINIO_ROOT_USER", KEY_ID).env("MINIO_ROOT_PASSWORD", SECRET);
        command
            .envs(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"].map(|it| (it, "off")));
        self.server = Some(Background::spawn(command.stdout(Stdio::null())));
        let health = format!("http://{}/minio/health/cluster", self.address);
        wait_until("the S3 server was ready", || fetch(&health).is_some());
    }

    pub fn enable_versioning(&self) {
        let body = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        let mut curl = Command::new("curl");
        curl.args(["-sSf", "--noproxy", "*", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3"]);
        curl.args(["-u", &format!("{KEY_ID}:{SECRET}"), "--data-binary", body]);
        curl.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        Ran::from(curl.arg(format!("http://{}/bucket?versioning=", self.address))).ok();
    }

    /// Gives a command a repository here.
    pub fn lend_to(&self, command: &mut Command) {
        for (name, _) in env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
            command.env_remove(name);
        }
        command.env("AWS_ENDPOINT_URL", format!("http://{}", self.address)).env("NO_PROXY", "*");
        command.env("AWS_ACCESS_KEY_ID", KEY_ID).env("AWS_SECRET_ACCESS_KEY", SECRET);
        command.env("BATON_REPOSITORY", format!("s3://bucket/{}", self.prefix()));
    }

    /// The folders in which the server keeps a VM's pages and packs, one in each.
    pub fn objects(&self, vm: &str) -> Vec<PathBuf> {
        let folder = self.dir.path().join(format!("data/bucket/{}/vms/{vm}/data", self.prefix()));
        let all = fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
        all.filter(|it| it.extension().is_none_or(|it| it != "parity")).collect()
    }

    fn prefix(&self) -> String {
        self.address.replace(':', "-")
    }
}
