//! A libvirt domain, which is looked up once.
//!
//! virsh tries a word as an id and as a UUID before it tries it as a name, and a name can pass to another
//! domain. So every later call gives the UUID.

use crate::error::Error;
use crate::qemu::Monitor;
use crate::tool::VIRSH;

pub struct Domain {
    uuid: String,
    /// With none, the environment says which libvirt.
    uri: Option<String>,
}

impl Domain {
    /// `given` is a name, or else a UUID.
    pub async fn find(given: &str, uri: Option<String>) -> Result<Self, Error> {
        let mut domain = Self { uuid: String::new(), uri };
        let list = domain.ask_libvirt(&["list", "--all", "--uuid", "--name"]).await?;
        let all = || list.lines().filter_map(|it| it.split_once(' '));
        let found = all()
            .find(|(_, name)| name.trim() == given)
            .or_else(|| all().find(|(uuid, _)| uuid.eq_ignore_ascii_case(given)));
        let missing = || VIRSH.failed(format!("failed to get domain: none is named {given:?}"));
        domain.uuid = found.ok_or_else(missing)?.0.into();
        Ok(domain)
    }

    pub fn uuid(&self) -> &str {
        &self.uuid
    }

    pub fn monitor(&self) -> Monitor {
        Monitor::Libvirt { domain: self.uuid.clone(), uri: self.uri.clone() }
    }

    pub async fn is_active(&self) -> Result<bool, Error> {
        Ok(self.virsh("domid", &[]).await?.trim() != "-")
    }

    pub async fn is_persistent(&self) -> Result<bool, Error> {
        let said = self.virsh("dominfo", &[]).await?;
        Ok(said.lines().any(|it| it.split_whitespace().eq(["Persistent:", "yes"])))
    }

    pub async fn virsh(&self, verb: &str, options: &[&str]) -> Result<String, Error> {
        self.ask_libvirt(&[&[verb, "--domain", &self.uuid], options].concat()).await
    }

    /// For calls that take no domain. virsh gets a process group of its own, so that Ctrl-C cuts no step in half.
    pub async fn ask_libvirt(&self, words: &[&str]) -> Result<String, Error> {
        let connect = self.uri.iter().flat_map(|uri| ["--connect", uri]);
        let said = VIRSH.run(|it| it.env("LC_ALL", "C").process_group(0).args(connect).args(words));
        Ok(String::from_utf8_lossy(&said.await?).into())
    }
}
